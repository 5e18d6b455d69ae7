package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ControlStateDecoder;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import java.util.Objects;

/** Decodes the record that a reply carries beside its reason. */
final class ReplyDetails {
  private static final int VERSION = AccountStateDecoder.SCHEMA_VERSION;

  private final AccountStateDecoder account = new AccountStateDecoder();
  private final OrderStateDecoder order = new OrderStateDecoder();
  private final ControlStateDecoder control = new ControlStateDecoder();

  /** Copies the fields of the framed record at {@code recordOffset} to {@code result}. */
  void readDetail(Buffer buffer, int recordOffset, Result result) {
    int offset = recordOffset + BatchLayout.RECORD_HEADER_BYTES;
    int length =
        BatchLayout.getRecordLength(buffer, recordOffset) - BatchLayout.RECORD_HEADER_BYTES;
    RecordType type = RecordType.fromCode(BatchLayout.getRecordType(buffer, recordOffset));
    switch (type) {
      case DECISION -> {
        result.setOrderDay(
            TradingDays.fromEpochDay(CancelDecisions.getOrderEpochDay(buffer, offset)));
        result.setFillTotals(
            CancelDecisions.getFilledQuantity(buffer, offset),
            CancelDecisions.getFilledValue(buffer, offset));
      }
      case ACCOUNT_STATE -> {
        account.wrap(buffer, offset, length, VERSION);
        result.setAccountState(
            account.balance(),
            account.exposure(),
            account.openOrderCount(),
            account.filledExposure());
      }
      case ORDER_STATE -> {
        order.wrap(buffer, offset, OrderStateDecoder.BLOCK_LENGTH, VERSION);
        result.setOrderState(decodeOrderState());
      }
      case CONTROL_STATE -> {
        control.wrap(buffer, offset, ControlStateDecoder.BLOCK_LENGTH, VERSION);
        result.setControl(decodeControl());
      }
      default -> throw new IllegalStateException("a reply carries a record of type " + type);
    }
  }

  private OrderState decodeOrderState() {
    String symbol = order.symbol();
    return new OrderState(
        OrderStatus.fromCode(order.status()),
        order.sequence(),
        TradingDays.fromEpochDay(order.orderDay()),
        Objects.requireNonNull(Reason.fromCode(order.decision())),
        symbol.isEmpty() ? null : symbol,
        order.side() == Side.NULL_VAL ? null : order.side(),
        order.price(),
        order.openQuantity(),
        order.filledQuantity(),
        order.filledValue());
  }

  private Control decodeControl() {
    return new Control(
        control.nextCursor(),
        control.scope(),
        control.target(),
        control.client(),
        control.engaged() != 0,
        control.maxQuantity(),
        control.maxValue());
  }
}
