package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.ScratchAccounts;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CancelDecoder;
import dev.orderpipe.protocol.record.DepositDecoder;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.OrderDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.ResizeDecoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts one partition's log records to events. For orderpipe's own tools; not thread-safe. */
public final class EventDecoder {
  private static final int VERSION = OrderDecoder.SCHEMA_VERSION;

  private final RecordValidator validator = new RecordValidator();
  private final long clusterId;
  private final int partition;

  public EventDecoder(long clusterId, int partition) {
    this.clusterId = clusterId;
    this.partition = partition;
  }

  /** Returns null for queries, the cluster's own records and warm-up traffic. */
  public @Nullable FeedEvent decodeEvent(
      BatchReader record, byte reasonCode, long originalSequence) {
    Reason reason = Objects.requireNonNull(Reason.fromCode(reasonCode), "the reason is unknown");
    FeedEvent event =
        new FeedEvent(
            new FeedPosition(clusterId, partition, record.getSequence()), reason, originalSequence);
    event.timestampMicros = record.getTimestampMicros();
    event.gatewayId = Sessions.getPrincipal(record.getSessionId());
    if (validator.validate(record) != Reason.OK) {
      return event;
    }
    decodeFields(record.getType(), record.getBuffer(), record.getBodyOffset(), event);
    return event.type == EventType.INVALID || ScratchAccounts.contains(event.account)
        ? null
        : event;
  }

  private static void decodeFields(int type, Buffer buffer, int offset, FeedEvent event) {
    switch (type) {
      case OrderDecoder.TEMPLATE_ID ->
          putOrder(
              new OrderDecoder().wrap(buffer, offset, OrderDecoder.BLOCK_LENGTH, VERSION), event);
      case CancelDecoder.TEMPLATE_ID ->
          putCancel(
              new CancelDecoder().wrap(buffer, offset, CancelDecoder.BLOCK_LENGTH, VERSION), event);
      case DepositDecoder.TEMPLATE_ID ->
          putDeposit(
              new DepositDecoder().wrap(buffer, offset, DepositDecoder.BLOCK_LENGTH, VERSION),
              event);
      case EndOfDayDecoder.TEMPLATE_ID -> CommandFields.putEndOfDay(buffer, offset, event);
      case KillSwitchDecoder.TEMPLATE_ID -> CommandFields.putKillSwitch(buffer, offset, event);
      case OrderLimitDecoder.TEMPLATE_ID -> CommandFields.putOrderLimit(buffer, offset, event);
      case ResizeDecoder.TEMPLATE_ID -> CommandFields.putResize(buffer, offset, event);
      default -> {}
    }
  }

  private static void putOrder(OrderDecoder order, FeedEvent event) {
    putIdentity(EventType.ORDER, order.tradingDay(), order.account(), order.id(), event);
    event.symbol = FieldRules.decodeSymbol(order.symbol());
    event.side = order.side();
    event.quantity = order.quantity();
    event.price = order.price();
  }

  private static void putCancel(CancelDecoder cancel, FeedEvent event) {
    putIdentity(EventType.CANCEL, cancel.tradingDay(), cancel.account(), cancel.id(), event);
    event.orderId = cancel.orderId();
  }

  private static void putDeposit(DepositDecoder deposit, FeedEvent event) {
    putIdentity(EventType.DEPOSIT, deposit.tradingDay(), deposit.account(), deposit.id(), event);
    event.amount = deposit.amount();
  }

  private static void putIdentity(
      EventType type, int tradingDay, long account, String id, FeedEvent event) {
    event.type = type;
    event.tradingDay = tradingDay;
    event.account = account;
    event.id = id;
  }
}
