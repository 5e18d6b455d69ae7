package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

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

  /** Bounds the search for the fill that a bust reverses. */
  private static final int MAX_SEARCHED_EVENTS = 4096;

  private final RequestReader request = new RequestReader();
  private final OrderEvent order = new OrderEvent();
  private final OrderEvent earlierEvent = new OrderEvent();
  private final OrderBook book;
  private final OrderSelector selector;
  private final Supplier<PartitionMap> partitions;

  /** Gets each account that enters the book. */
  private final LongConsumer accountListener;

  private int partition;
  private BatchReader record = new BatchReader();
  private Reason reason = Reason.OK;

  OrderProjection(
      OrderBook book,
      OrderSelector selector,
      Supplier<PartitionMap> partitions,
      LongConsumer accountListener) {
    this.book = book;
    this.selector = selector;
    this.partitions = partitions;
    this.accountListener = accountListener;
  }

  /** Applies what an {@link OrderFilter} has selected, and stores the position after it. */
  void applyMatches(int sourcePartition, MatchCursor matches) throws IOException {
    partition = sourcePartition;
    while (matches.nextRecord()) {
      record = matches.getRecord();
      reason =
          Objects.requireNonNull(Reason.fromCode(matches.getReasonCode()), "the reason is unknown");
      book.reserveBytes(OrderEvent.MAX_ENCODED_BYTES);
      applyRecord();
    }
    book.ring.setPosition(partition, matches.getNextSequence(), matches.getPreviousDigest());
  }

  private void applyRecord() throws IOException {
    RecordType type = record.getRecordType();
    if (type.hasRequestId()) {
      request.wrap(record);
    }
    switch (type) {
      case ORDER -> applyOrder();
      case FILL, BUST -> applyTrade(type == RecordType.FILL);
      case MASS_CANCEL ->
          endOrders(new long[] {request.getAccount()}, _ -> true, reason == Reason.PENDING);
      case KILL_SWITCH -> applyKillSwitch();
      case END_OF_DAY -> applyEndOfDay();
      case CANCEL, REPLACE, VENUE_CANCEL, VENUE_REPLACE, VENUE_REJECT -> {
        if (trySelectOpenOrder(type.isVenueEvent())) {
          applyChange(type);
        }
      }
      case SPLIT_COMMITTED -> {
        if (partitions.get().getVersion() < SplitCommit.decodeRecord(record).mapVersion()) {
          throw new IOException("this gateway has not learned of the split yet");
        }
      }
      default -> {}
    }
  }

  private void applyOrder() throws IOException {
    long account = request.getAccount();
    TextField id = request.decodeId();
    if (!selector.followsOrder(request.getClientHash(), account, partition, record.getSequence())
        || isApplied(book.index.findOpenOrder(account, id))
        || isApplied(book.index.findClosedOrder(account, id, request.getEpochDay()))) {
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
    order.orderSequence = record.getSequence();
    order.orderGatewayId = Sessions.getGatewayId(record.getSessionId());
    order.quantity = request.getQuantity();
    order.price = request.getPrice();
    order.filledQuantity = BigDecimal.ZERO;
    order.filledValue = BigDecimal.ZERO;
    order.decision = reason;
    order.replaceId.useStorage(0);
    order.replaceDay = 0;
    order.isRecalled = false;
    order.isExpiring = false;
    order.previousOffset = 0;
    if (!book.index.hasAccount(account)) {
      accountListener.accept(account);
    }
    if (reason.outcome() == Outcome.ACCEPTED) {
      order.closure = OrderEvent.Closure.NONE;
    }
    appendEvent(order.isOpen() ? OrderChange.NEW : OrderChange.REJECTED);
  }

  private void applyChange(RecordType type) throws IOException {
    boolean isPending = reason == Reason.PENDING;
    switch (type) {
      case CANCEL -> {
        // After venue confirmation is disabled, a second cancel closes the order.
        OrderEvent.copyText(order.cancelId, order.detailId);
        order.supersededClientHash = order.cancelClientHash;
        OrderEvent.copyText(request.decodeId(), order.cancelId);
        order.cancelClientHash = request.getClientHash();
        if (isPending) {
          appendEvent(OrderChange.PENDING_CANCEL);
        } else {
          closeOrder(/* isExpiry= */ false);
        }
      }
      case REPLACE -> {
        OrderEvent.copyText(request.decodeId(), order.pendingReplaceId);
        order.pendingReplaceDay = request.getEpochDay();
        order.replaceClientHash = request.getClientHash();
        order.pendingQuantity = request.getQuantity();
        order.pendingPrice = request.getPrice();
        if (isPending) {
          appendEvent(OrderChange.PENDING_REPLACE);
        } else {
          resolveReplace(/* isAccepted= */ true);
        }
      }
      case VENUE_CANCEL -> closeOrder(order.isExpiring && !order.hasCancel());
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
      appendEvent(OrderChange.REJECTED);
    } else if (subject == RejectSubject.CANCEL && order.hasCancel()) {
      appendEvent(OrderChange.CANCEL_REJECTED);
    } else if (subject == RejectSubject.REPLACE && namesPendingReplace()) {
      resolveReplace(/* isAccepted= */ false);
    }
  }

  private void resolveReplace(boolean isAccepted) throws IOException {
    if (isAccepted) {
      OrderEvent.copyText(order.getCurrentId(), order.detailId);
      order.detailDay = getNameDay(order.detailId);
      OrderEvent.copyText(order.pendingReplaceId, order.replaceId);
      order.replaceDay = order.pendingReplaceDay;
      order.quantity = order.pendingQuantity;
      order.price = order.pendingPrice;
    }
    if (order.filledQuantity.signum() != 0 && order.computeOpenQuantity().signum() == 0) {
      order.closure = OrderEvent.Closure.FILLED;
    }
    appendEvent(isAccepted ? OrderChange.REPLACED : OrderChange.REPLACE_REJECTED);
  }

  private void applyTrade(boolean isFill) throws IOException {
    if (!trySelectTradedOrder()) {
      return;
    }
    if (order.isOpen() && reason == Reason.LATE_FILL) {
      // An unfinished kill switch of its client has closed it. That event gets the preceding
      // sequence number, so that this fill is still applied if the process dies between the two.
      order.closure = OrderEvent.Closure.CANCELLED;
      appendEvent(
          OrderChange.CANCELLED, RecordType.KILL_SWITCH, Reason.OK, record.getSequence() - 1);
      book.reserveBytes(OrderEvent.MAX_ENCODED_BYTES);
      if (!trySelectTradedOrder()) {
        return;
      }
    }
    OrderEvent.copyText(request.decodeId(), order.detailId);
    order.lastQuantity = request.getQuantity();
    order.lastPrice = request.getPrice();
    BigDecimal quantity = Quantities.toDecimal(order.lastQuantity);
    BigDecimal value = quantity.multiply(Prices.toDecimal(order.lastPrice));
    if (!isFill) {
      findBustedFill();
      order.filledQuantity = order.filledQuantity.subtract(quantity).max(BigDecimal.ZERO);
      order.filledValue =
          order.filledQuantity.signum() == 0
              ? BigDecimal.ZERO
              : order.filledValue.subtract(value).max(BigDecimal.ZERO);
      appendEvent(OrderChange.BUST);
      return;
    }
    order.filledQuantity = order.filledQuantity.add(quantity);
    order.filledValue = order.filledValue.add(value);
    if (order.isOpen()
        && order.computeOpenQuantity().signum() == 0
        && order.computeUnfilledQuantity(order.pendingQuantity).signum() == 0) {
      order.closure = OrderEvent.Closure.FILLED;
    }
    appendEvent(OrderChange.FILL);
  }

  /** A trade with another symbol or direction than the order that it names changes no order. */
  private boolean trySelectTradedOrder() {
    boolean isSelected =
        trySelectOpenOrder(/* isVenueEvent= */ true)
            || trySelectOrder(
                book.index.findClosedOrder(
                    request.getAccount(), request.decodeOrderId(), request.getOrderEpochDay()))
            || trySelectByFormerName(/* isOpen= */ false);
    int buyCode = Side.BUY.value();
    return isSelected
        && order.decision.outcome() == Outcome.ACCEPTED
        && (request.getSymbolLength() == 0 || isEqual(request.getSymbol(), order.symbol))
        && (request.getSideCode() == 0
            || (request.getSideCode() == buyCode) == (order.sideCode == buyCode));
  }

  /** A cancel or a replace was accepted, so the open order with its name has the right day. */
  private boolean trySelectOpenOrder(boolean isVenueEvent) {
    TextField name = request.decodeOrderId();
    return (trySelectOrder(book.index.findOpenOrder(request.getAccount(), name))
            && (!isVenueEvent || getNameDay(name) == request.getOrderEpochDay()))
        || (isVenueEvent
            && reason != Reason.LATE_FILL
            && trySelectByFormerName(/* isOpen= */ true));
  }

  private boolean trySelectByFormerName(boolean isOpen) {
    long account = request.getAccount();
    long offset =
        book.index.findFormerName(account, request.decodeOrderId(), request.getOrderEpochDay());
    if (offset == OrderIndex.ABSENT) {
      return false;
    }
    book.readEvent(offset, earlierEvent);
    return trySelectOrder(
            isOpen
                ? book.index.findOpenOrder(account, earlierEvent.id)
                : book.index.findClosedOrder(account, earlierEvent.id, earlierEvent.day))
        && order.orderSequence == earlierEvent.orderSequence;
  }

  private int getNameDay(TextField name) {
    if (isEqual(name, order.id)) {
      return order.day;
    }
    return isEqual(name, order.replaceId) ? order.replaceDay : order.pendingReplaceDay;
  }

  /** Finds the latest stored fill with the bust's values that no other bust has reversed. */
  private void findBustedFill() {
    int bustCount = 0;
    long offset = order.previousOffset;
    for (int count = 0; count < MAX_SEARCHED_EVENTS && book.ring.isStored(offset); count++) {
      book.readEvent(offset, earlierEvent);
      if (earlierEvent.lastQuantity == order.lastQuantity
          && earlierEvent.lastPrice == order.lastPrice) {
        bustCount += earlierEvent.change == OrderChange.BUST ? 1 : -1;
      }
      if (bustCount < 0) {
        order.bustedPartition = earlierEvent.partition;
        order.bustedSequence = earlierEvent.sequence;
        return;
      }
      offset = earlierEvent.previousOffset;
    }
  }

  /** The steps of a client's kill switch do not name their orders, so the last one ends all. */
  private void applyKillSwitch() throws IOException {
    KillSwitchDecoder command =
        new KillSwitchDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                KillSwitchDecoder.BLOCK_LENGTH,
                KillSwitchDecoder.SCHEMA_VERSION);
    if (command.cancelsOrders() == 0 || reason == Reason.PENDING) {
      return;
    }
    boolean isRecall = reason == Reason.RECALLED;
    switch (command.scope()) {
      case ACCOUNT -> endOrders(new long[] {command.target()}, _ -> true, isRecall);
      case FIRM -> endOrders(listOwnedAccounts(), _ -> true, isRecall);
      case CLIENT -> {
        long hash =
            KillSwitchClient.hashName(record.getBuffer(), KillSwitchClient.getNameOffset(record));
        endOrders(listOwnedAccounts(), candidate -> candidate.clientHash == hash, isRecall);
      }
      default -> {}
    }
  }

  private void applyEndOfDay() throws IOException {
    int day =
        new EndOfDayDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                EndOfDayDecoder.BLOCK_LENGTH,
                EndOfDayDecoder.SCHEMA_VERSION)
            .tradingDay();
    endOrders(
        listOwnedAccounts(),
        candidate -> candidate.timeInForce != TimeInForce.GTC && candidate.day <= day,
        reason == Reason.RECALLED);
  }

  /** Returns the accounts that the partition had at this record, whatever splits have followed. */
  private long[] listOwnedAccounts() {
    PartitionMap map = partitions.get();
    return LongStream.of(book.index.listAccounts())
        .filter(
            account ->
                map.getLoggingPartition(map.getPartition(account), record.getSequence())
                    == partition)
        .toArray();
  }

  private void endOrders(long[] accounts, Predicate<OrderEvent> condition, boolean isRecall)
      throws IOException {
    boolean isExpiry = record.getRecordType() == RecordType.END_OF_DAY;
    for (long key : book.index.listOpenKeys(accounts)) {
      book.reserveBytes(OrderEvent.MAX_ENCODED_BYTES);
      if (!trySelectOrder(book.index.findOffset(key)) || !condition.test(order)) {
        continue;
      }
      if (!isRecall) {
        closeOrder(isExpiry);
      } else if (!order.isRecalled) {
        order.isRecalled = true;
        order.isExpiring = isExpiry;
        appendEvent(order.hasCancel() ? OrderChange.NONE : OrderChange.PENDING_CANCEL);
      }
    }
  }

  private void closeOrder(boolean isExpiry) throws IOException {
    order.closure = isExpiry ? OrderEvent.Closure.EXPIRED : OrderEvent.Closure.CANCELLED;
    appendEvent(isExpiry ? OrderChange.EXPIRED : OrderChange.CANCELLED);
  }

  private boolean namesPendingReplace() {
    return isEqual(request.decodeOrderId(), order.pendingReplaceId);
  }

  /** Loads {@code order} from {@code offset}, unless that is absent or has this record's effect. */
  private boolean trySelectOrder(long offset) {
    if (offset == OrderIndex.ABSENT || isApplied(offset)) {
      return false;
    }
    order.clearEvent();
    order.previousOffset = offset;
    return true;
  }

  /** Overwrites {@code order}. A child partition continues its parent's sequence numbers. */
  private boolean isApplied(long offset) {
    if (offset == OrderIndex.ABSENT) {
      return false;
    }
    book.readEvent(offset, order);
    return order.sequence >= record.getSequence();
  }

  private void appendEvent(OrderChange change) throws IOException {
    appendEvent(change, record.getRecordType(), reason, record.getSequence());
  }

  private void appendEvent(OrderChange change, RecordType cause, Reason causeReason, long sequence)
      throws IOException {
    order.change = change;
    order.cause = cause;
    order.reason = causeReason;
    order.partition = partition;
    order.sequence = sequence;
    order.timeMicros = record.getTimestampMicros();
    order.gatewayId = Sessions.getGatewayId(record.getSessionId());
    order.requestDay = order.cause.hasRequestId() ? request.getEpochDay() : 0;
    book.appendEvent(order);
  }

  private static boolean isEqual(TextField first, TextField second) {
    return Arrays.equals(
        first.getBuffer().byteArray(),
        first.getOffset(),
        first.getOffset() + first.getLength(),
        second.getBuffer().byteArray(),
        second.getOffset(),
        second.getOffset() + second.getLength());
  }
}
