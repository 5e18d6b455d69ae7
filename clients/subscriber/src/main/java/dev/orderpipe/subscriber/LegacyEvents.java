package dev.orderpipe.subscriber;

import dev.orderpipe.migration.record.EndOfDayDecoder;
import dev.orderpipe.migration.record.FieldRules;
import dev.orderpipe.migration.record.KillSwitchClient;
import dev.orderpipe.migration.record.KillSwitchDecoder;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.LegacyRecordValidator;
import dev.orderpipe.migration.record.LegacyRequestReader;
import dev.orderpipe.migration.record.OrderLimitDecoder;
import dev.orderpipe.migration.record.ResizeDecoder;
import dev.orderpipe.migration.record.ScratchAccounts;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import org.jspecify.annotations.Nullable;

/** Reads the records that releases 0.1.0 to 0.3.0 logged. Not thread-safe. */
final class LegacyEvents {
  private static final int VERSION = EndOfDayDecoder.SCHEMA_VERSION;

  private final LegacyRecordValidator validator = new LegacyRecordValidator();

  /** Returns null for queries, the cluster's own records and the warm-up traffic of 0.1.0. */
  @Nullable EventType findEventType(BatchReader record) {
    if (validator.validate(record) != LegacyReason.OK) {
      return EventType.INVALID;
    }
    LegacyRecordType type = LegacyRecordType.of(record);
    if (type.hasRequestId() && ScratchAccounts.contains(validator.getRequest().getAccount())) {
      return null;
    }
    return switch (type) {
      case ORDER -> EventType.ORDER;
      case CANCEL -> EventType.CANCEL;
      case DEPOSIT -> EventType.DEPOSIT;
      case WITHDRAWAL -> EventType.WITHDRAWAL;
      case FILL -> EventType.FILL;
      case SETTLEMENT -> EventType.SETTLEMENT;
      case MASS_CANCEL -> EventType.MASS_CANCEL;
      case END_OF_DAY -> EventType.END_OF_DAY;
      case KILL_SWITCH -> EventType.KILL_SWITCH;
      case ORDER_LIMIT -> EventType.ORDER_LIMIT;
      case RESIZE -> EventType.RESIZE;
      default -> null;
    };
  }

  /** Must follow {@link #findEventType} for the same {@code record}. */
  void putFields(BatchReader record, FeedEvent event) {
    Buffer buffer = record.getBuffer();
    int offset = record.getBodyOffset();
    int length = LegacyRecordType.of(record).getBlockLength();
    switch (event.getType()) {
      case END_OF_DAY -> {
        EndOfDayDecoder command = new EndOfDayDecoder().wrap(buffer, offset, length, VERSION);
        CommandFields.putOrigin(command.operator(), command.cause(), event);
        event.legacyDayNumber = command.tradingDay();
      }
      case KILL_SWITCH -> {
        KillSwitchDecoder command = new KillSwitchDecoder().wrap(buffer, offset, length, VERSION);
        CommandFields.putOrigin(command.operator(), command.cause(), event);
        event.client = KillSwitchClient.getName(record);
        CommandFields.putSwitchSetting(
            KillScope.get(command.scopeRaw()), command.target(), command.engaged() != 0, event);
      }
      case ORDER_LIMIT -> {
        OrderLimitDecoder command = new OrderLimitDecoder().wrap(buffer, offset, length, VERSION);
        CommandFields.putOrigin(command.operator(), command.cause(), event);
        CommandFields.putLimitSetting(
            command.account(),
            command.maxQuantity(),
            command.maxValue(),
            CommandFields.UNCHANGED,
            CommandFields.UNCHANGED,
            event);
      }
      case RESIZE -> {
        ResizeDecoder command = new ResizeDecoder().wrap(buffer, offset, length, VERSION);
        CommandFields.putOrigin(command.operator(), command.cause(), event);
        CommandFields.putSizeSetting(
            command.accountCount(), command.gatewayCount(), command.maxOpenOrders(), event);
      }
      case INVALID -> {}
      default -> putRequest(validator.getRequest(), event);
    }
  }

  private static void putRequest(LegacyRequestReader request, FeedEvent event) {
    event.legacyDayNumber = request.getTradingDay();
    event.isLegacyDayAssumed = request.isUndated();
    event.account = request.getAccount();
    event.id = request.getId();
    event.client = request.getClient();
    event.side = Side.get(request.getSide().value());
    event.quantity = request.getQuantity();
    event.price = request.getPrice();
    event.amount = request.getAmount();
    event.orderId = request.getOrderId();
    event.legacyOrderDayNumber = request.getOrderDay();
    event.symbol = FieldRules.decodeSymbol(request.getSymbol());
    if (event.getType() == EventType.ORDER) {
      event.orderType = OrderType.LIMIT;
      event.timeInForce = TimeInForce.DAY;
    }
  }
}
