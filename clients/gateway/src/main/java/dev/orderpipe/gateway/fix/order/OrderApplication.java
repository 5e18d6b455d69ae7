package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.session.Application;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Submits one session's requests, and reports them in their order within each partition. */
public final class OrderApplication implements Application {
  /** Per partition. */
  private static final int MAX_UNANSWERED_REQUESTS = 16_384;

  private static final int MAX_IDLE_EXCHANGES = 1024;

  private final Queue<Exchange> idleExchanges = new ArrayDeque<>();
  private final List<Queue<Exchange>> searchesByPartition;
  private final int[] unansweredCounts;
  private final Pipeline pipeline;
  private final FieldPolicy policy;
  private final Clock clock;
  private final SessionOutput output;
  private final ReportWriter reports;

  public OrderApplication(
      Pipeline pipeline, FieldPolicy policy, Clock clock, SessionOutput output) {
    this.pipeline = pipeline;
    this.policy = policy;
    this.clock = clock;
    this.output = output;
    reports = new ReportWriter(output, pipeline.getClusterId());
    unansweredCounts = new int[pipeline.getPartitionCount()];
    searchesByPartition =
        Stream.<Queue<Exchange>>generate(ArrayDeque::new).limit(unansweredCounts.length).toList();
  }

  /** With several partitions a pause would delay them all, so a full one refuses instead. */
  @Override
  public boolean hasCapacity() {
    return unansweredCounts.length > 1 || unansweredCounts[0] < MAX_UNANSWERED_REQUESTS;
  }

  @Override
  public void onMessage(InboundMessage message, Client client) {
    RequestType type = RequestType.findType(message.getType());
    if (type == null) {
      reports.sendUnsupportedType(message);
      return;
    }
    Exchange exchange =
        idleExchanges.isEmpty()
            ? new Exchange(pipeline, this::onSearchComplete)
            : idleExchanges.remove();
    exchange.answer.reset();
    exchange.request.copyFields(type, message);
    try {
      exchange.request.parseContent(message, client, policy);
    } catch (IllegalArgumentException | PermissionException e) {
      exchange.answer.error = e;
    }
    startExchange(exchange);
  }

  private void startExchange(Exchange exchange) {
    exchange.partition = pipeline.getPartition(exchange.request.account);
    boolean isValid = exchange.answer.error == null;
    if (++unansweredCounts[exchange.partition] > MAX_UNANSWERED_REQUESTS) {
      exchange.answer.setUndecided(Reason.OVERLOADED);
      finishExchange(exchange);
    } else if (isValid && exchange.request.type == RequestType.STATUS_QUERY) {
      queryOrderStatus(exchange);
    } else if (isValid) {
      exchange.isSearchComplete = false;
      searchesByPartition.get(exchange.partition).add(exchange);
      exchange.search.startSearch(clock.getEpochMicros() / 1000);
    } else {
      reportAnswer(exchange);
    }
  }

  private void onSearchComplete(Exchange exchange) {
    exchange.isSearchComplete = true;
    Queue<Exchange> searches = searchesByPartition.get(exchange.partition);
    while (!searches.isEmpty() && searches.element().isSearchComplete) {
      reportAnswer(searches.remove());
    }
  }

  /** Later reports overtake one that needs a status query, so that a rejection delays no other. */
  private void reportAnswer(Exchange exchange) {
    if (exchange.needsOrderStatus() && !output.isClosed()) {
      queryOrderStatus(exchange);
    } else {
      finishExchange(exchange);
    }
  }

  private void queryOrderStatus(Exchange exchange) {
    Reason refusal =
        pipeline.submitRequest(
            exchange.createStatusQuery(pipeline.getCalendar(exchange.partition)),
            result -> {
              exchange.applyStatus(result);
              finishExchange(exchange);
            });
    if (refusal != null) {
      exchange.applyStatusFailure(refusal);
      finishExchange(exchange);
    }
  }

  private void finishExchange(Exchange exchange) {
    reports.sendReport(exchange.request, exchange.answer);
    if (!hasCapacity()) {
      output.resumeInput();
    }
    unansweredCounts[exchange.partition]--;
    if (idleExchanges.size() < MAX_IDLE_EXCHANGES) {
      idleExchanges.add(exchange);
    }
  }
}
