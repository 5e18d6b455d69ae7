package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.fix.store.RequestJournal;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unfinished exchanges of one client, as a linked list in the order of their arrival. */
final class ClientExchanges {
  final RequestJournal journal;

  /** The partitions whose outage has made an exchange wait. */
  final BitSet awaitedPartitions = new BitSet(0);

  /** The exchanges that have a pending report. */
  int pendingCount;

  private @Nullable RequestLifecycle first;
  private @Nullable RequestLifecycle last;

  ClientExchanges(RequestJournal journal) {
    this.journal = journal;
  }

  void addExchange(RequestLifecycle exchange) {
    exchange.previous = last;
    if (last == null) {
      first = exchange;
    } else {
      last.next = exchange;
    }
    last = exchange;
  }

  void removeExchange(RequestLifecycle exchange) {
    if (exchange.previous == null) {
      first = exchange.next;
    } else {
      exchange.previous.next = exchange.next;
    }
    if (exchange.next == null) {
      last = exchange.previous;
    } else {
      exchange.next.previous = exchange.previous;
    }
    exchange.previous = null;
    exchange.next = null;
  }

  /** The exchanges that an earlier process may have answered precede all others. */
  boolean hasPossiblyReported() {
    return first != null && first.mayBeReported;
  }

  List<RequestLifecycle> listExchanges() {
    List<RequestLifecycle> exchanges = new ArrayList<>();
    for (RequestLifecycle exchange = first; exchange != null; exchange = exchange.next) {
      exchanges.add(exchange);
    }
    return exchanges;
  }

  /** Returns the oldest unreported exchange that may be the request behind {@code event}. */
  @Nullable RequestLifecycle findCause(OrderEvent event) {
    return switch (event.cause) {
      case ORDER -> findRequest(RequestType.ORDER, event.id, event);
      case CANCEL -> findRequest(RequestType.CANCEL, event.cancelId, event);
      case REPLACE -> findRequest(RequestType.REPLACE, event.pendingReplaceId, event);
      default -> null;
    };
  }

  private @Nullable RequestLifecycle findRequest(RequestType type, TextField id, OrderEvent event) {
    for (RequestLifecycle exchange = first; exchange != null; exchange = exchange.next) {
      FixRequest request = exchange.request;
      if (request.account == event.account
          && request.type == type
          && exchange.reportedSequence == 0
          && request.id.contentEquals(id)
          && exchange.mayHaveCaused(event.sequence)
          // An order's report repeats its request's terms. An HTTP order can have the same key.
          && (type != RequestType.ORDER || request.hasTermsOf(event))
          && request.tradingDay == TradingDays.fromEpochDay(event.requestDay)) {
        return exchange;
      }
    }
    return null;
  }
}
