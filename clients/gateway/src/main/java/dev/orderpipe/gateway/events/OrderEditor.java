package dev.orderpipe.gateway.events;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import java.io.IOException;
import java.util.Arrays;

/**
 * Selects one order of a book at a time, and appends its change by the current record. A record
 * changes only an order whose last event precedes it, so applying it again has no effect.
 */
final class OrderEditor {
  final OrderBook book;

  /** The selected order, which the caller changes before {@link #appendEvent}. */
  final OrderEvent order = new OrderEvent();

  // The current record. The request is valid only if its type has a request ID.
  final RequestReader request = new RequestReader();
  BatchReader record = new BatchReader();
  Reason reason = Reason.OK;
  int partition;

  private final OrderEvent earlierEvent = new OrderEvent();

  OrderEditor(OrderBook book) {
    this.book = book;
  }

  void setRecord(int newPartition, BatchReader newRecord, Reason newReason) {
    partition = newPartition;
    record = newRecord;
    reason = newReason;
    if (record.getRecordType().hasRequestId()) {
      request.wrap(record);
    }
  }

  /** A cancel or a replace was accepted, so the open order with its name has the right day. */
  boolean trySelectOpenOrder(boolean isVenueEvent) {
    TextField name = request.decodeOrderId();
    return (trySelectOrder(book.index.findOpenOrder(request.getAccount(), name))
            && (!isVenueEvent || getNameDay(name) == request.getOrderEpochDay()))
        || (isVenueEvent
            && reason != Reason.LATE_FILL
            && trySelectByFormerName(/* isOpen= */ true));
  }

  boolean trySelectByFormerName(boolean isOpen) {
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

  int getNameDay(TextField name) {
    if (isEqual(name, order.id)) {
      return order.day;
    }
    return isEqual(name, order.replaceId) ? order.replaceDay : order.pendingReplaceDay;
  }

  void closeOrder(boolean isExpiry) throws IOException {
    order.closure = isExpiry ? OrderEvent.Closure.EXPIRED : OrderEvent.Closure.CANCELLED;
    appendEvent(isExpiry ? OrderChange.EXPIRED : OrderChange.CANCELLED);
  }

  /** Loads {@code order} from {@code offset}, unless that is absent or has this record's effect. */
  boolean trySelectOrder(long offset) {
    if (offset == OrderIndex.ABSENT || isApplied(offset)) {
      return false;
    }
    order.clearEvent();
    order.previousOffset = offset;
    return true;
  }

  /** Overwrites {@code order}. A child partition continues its parent's sequence numbers. */
  boolean isApplied(long offset) {
    if (offset == OrderIndex.ABSENT) {
      return false;
    }
    book.selectOrder(offset, order);
    return order.sequence >= record.getSequence();
  }

  void appendEvent(OrderChange change) throws IOException {
    appendEvent(change, record.getRecordType(), reason, record.getSequence());
  }

  void appendEvent(OrderChange change, RecordType cause, Reason causeReason, long sequence)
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

  static boolean isEqual(TextField first, TextField second) {
    return Arrays.equals(
        first.getBuffer().byteArray(),
        first.getOffset(),
        first.getOffset() + first.getLength(),
        second.getBuffer().byteArray(),
        second.getOffset(),
        second.getOffset() + second.getLength());
  }
}
