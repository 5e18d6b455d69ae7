package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RequestVariants;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Turns decided records into the events of a book's orders, by "An order's life" in
 * docs/reference/trading.md. It decides nothing: every record has its decision. A record changes
 * only an order whose last event precedes it, so applying records again has no effect. Not
 * thread-safe.
 */
final class OrderProjection {
  /** Decides which new orders enter the book. */
  @FunctionalInterface
  interface OrderSelector {
    boolean followsOrder(long clientHash, long account, int partition, long sequence);
  }

  private final OrderEditor editor;
  private final TradeProjection trades;
  private final BulkProjection bulkRecords;
  private final RequestReader request;
  private final OrderEvent order;
  private final OrderBook book;
  private final OrderSelector selector;
  private final Supplier<PartitionMap> partitions;

  /** Gets each account that enters the book. */
  private final LongConsumer accountListener;

  OrderProjection(
      OrderBook book,
      OrderSelector selector,
      Supplier<PartitionMap> partitions,
      LongConsumer accountListener) {
    this.book = book;
    this.selector = selector;
    this.partitions = partitions;
    this.accountListener = accountListener;
    editor = new OrderEditor(book);
    trades = new TradeProjection(editor);
    bulkRecords = new BulkProjection(editor, partitions);
    request = editor.request;
    order = editor.order;
  }

  /** Applies what an {@link OrderFilter} has selected, and stores the position after it. */
  void applyMatches(int partition, MatchCursor matches) throws IOException {
    while (matches.nextRecord()) {
      Reason decision = Reason.fromCode(matches.getReasonCode());
      editor.setRecord(
          partition,
          matches.getRecord(),
          Objects.requireNonNull(decision, "the reason is unknown"));
      book.reserveBytes(OrderEvent.MAX_ENCODED_BYTES);
      applyRecord();
    }
    book.ring.setPosition(partition, matches.getNextSequence(), matches.getPreviousDigest());
  }

  private void applyRecord() throws IOException {
    RecordType type = editor.record.getRecordType();
    switch (type) {
      case ORDER -> applyOrder();
      case FILL, BUST -> trades.applyTrade(type == RecordType.FILL);
      case MASS_CANCEL -> bulkRecords.applyMassCancel();
      case KILL_SWITCH -> bulkRecords.applyKillSwitch();
      case END_OF_DAY -> bulkRecords.applyEndOfDay();
      case CANCEL, REPLACE, VENUE_CANCEL, VENUE_REPLACE, VENUE_REJECT -> {
        if (editor.trySelectOpenOrder(type.isVenueEvent())) {
          applyChange(type);
        }
      }
      case SPLIT_COMMITTED -> {
        if (partitions.get().getVersion() < SplitCommit.decodeRecord(editor.record).mapVersion()) {
          throw new IOException("this gateway has not learned of the split yet");
        }
      }
      default -> {}
    }
  }

  private void applyOrder() throws IOException {
    long account = request.getAccount();
    TextField id = request.decodeId();
    if (!selector.followsOrder(
            request.getClientHash(), account, editor.partition, editor.record.getSequence())
        || editor.isApplied(book.index.findOpenOrder(account, id))
        || editor.isApplied(book.index.findClosedOrder(account, id, request.getEpochDay()))) {
      return;
    }
    // A closed order keeps no pending request.
    order.closure = OrderEvent.Closure.REJECTED;
    order.clearEvent();
    order.account = account;
    OrderEvent.copyText(id, order.id);
    order.day = request.getEpochDay();
    OrderEvent.copyText(request.getClientField(), order.client);
    order.clientHash = request.getClientHash();
    OrderEvent.copyText(request.getSymbol(), order.symbol);
    order.sideCode = request.getSideCode();
    order.timeInForce = RequestVariants.getTimeInForce(request.getVariant());
    order.orderSequence = editor.record.getSequence();
    order.orderGatewayId = Sessions.getGatewayId(editor.record.getSessionId());
    order.quantity = request.getQuantity();
    order.price = request.getPrice();
    order.filledQuantity = BigDecimal.ZERO;
    order.filledValue = BigDecimal.ZERO;
    order.decision = editor.reason;
    order.replaceId.useStorage(0);
    order.replaceDay = 0;
    order.isRecalled = false;
    order.isExpiring = false;
    order.previousOffset = 0;
    if (!book.index.hasAccount(account)) {
      accountListener.accept(account);
    }
    if (editor.reason.outcome() == Outcome.ACCEPTED) {
      order.closure = OrderEvent.Closure.NONE;
    }
    editor.appendEvent(order.isOpen() ? OrderChange.NEW : OrderChange.REJECTED);
  }

  private void applyChange(RecordType type) throws IOException {
    boolean isPending = editor.reason == Reason.PENDING;
    switch (type) {
      case CANCEL -> {
        // After venue confirmation is disabled, a second cancel closes the order.
        OrderEvent.copyText(order.cancelId, order.detailId);
        order.supersededClientHash = order.cancelClientHash;
        OrderEvent.copyText(request.decodeId(), order.cancelId);
        order.cancelClientHash = request.getClientHash();
        if (isPending) {
          editor.appendEvent(OrderChange.PENDING_CANCEL);
        } else {
          editor.closeOrder(/* isExpiry= */ false);
        }
      }
      case REPLACE -> {
        OrderEvent.copyText(request.decodeId(), order.pendingReplaceId);
        order.pendingReplaceDay = request.getEpochDay();
        order.replaceClientHash = request.getClientHash();
        order.pendingQuantity = request.getQuantity();
        order.pendingPrice = request.getPrice();
        if (isPending) {
          editor.appendEvent(OrderChange.PENDING_REPLACE);
        } else {
          resolveReplace(/* isAccepted= */ true);
        }
      }
      case VENUE_CANCEL -> editor.closeOrder(order.isExpiring && !order.hasCancel());
      case VENUE_REPLACE -> {
        if (namesPendingReplace()) {
          resolveReplace(/* isAccepted= */ true);
        }
      }
      default -> applyVenueReject();
    }
  }

  private void applyVenueReject() throws IOException {
    boolean mayBeLive =
        order.hasCancel()
            || order.isRecalled
            || order.filledQuantity.signum() != 0
            || order.hasReplaceRequest()
            || order.replaceId.getLength() > 0;
    RejectSubject subject =
        RejectSubject.get(request.getVariant()).resolve(namesPendingReplace(), mayBeLive);
    if (subject == RejectSubject.ORDER) {
      order.closure = OrderEvent.Closure.REJECTED;
      editor.appendEvent(OrderChange.REJECTED);
    } else if (subject == RejectSubject.CANCEL && order.hasCancel()) {
      editor.appendEvent(OrderChange.CANCEL_REJECTED);
    } else if (subject == RejectSubject.REPLACE && namesPendingReplace()) {
      resolveReplace(/* isAccepted= */ false);
    }
  }

  private void resolveReplace(boolean isAccepted) throws IOException {
    if (isAccepted) {
      OrderEvent.copyText(order.getCurrentId(), order.detailId);
      order.detailDay = editor.getNameDay(order.detailId);
      OrderEvent.copyText(order.pendingReplaceId, order.replaceId);
      order.replaceDay = order.pendingReplaceDay;
      order.quantity = order.pendingQuantity;
      order.price = order.pendingPrice;
    }
    if (order.filledQuantity.signum() != 0 && order.computeOpenQuantity().signum() == 0) {
      order.closure = OrderEvent.Closure.FILLED;
    }
    editor.appendEvent(isAccepted ? OrderChange.REPLACED : OrderChange.REPLACE_REJECTED);
  }

  private boolean namesPendingReplace() {
    return OrderEditor.isEqual(request.decodeOrderId(), order.pendingReplaceId);
  }
}
