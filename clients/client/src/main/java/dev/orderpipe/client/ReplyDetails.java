package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ControlStateDecoder;
import dev.orderpipe.protocol.record.InstrumentStateDecoder;
import dev.orderpipe.protocol.record.OrderPageDecoder;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.PageEntries;
import dev.orderpipe.protocol.record.PositionPageDecoder;
import dev.orderpipe.protocol.record.PositionStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import java.util.ArrayList;
import java.util.List;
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
        result.setOrderVersion(
            CancelDecisions.getOpenQuantity(buffer, offset),
            CancelDecisions.getPrice(buffer, offset),
            CancelDecisions.isNamedByReplace(buffer, offset));
        result.setOrderUnchanged(CancelDecisions.wasUnchanged(buffer, offset));
      }
      case ACCOUNT_STATE -> {
        account.wrap(buffer, offset, length, VERSION);
        result.setAccountState(
            account.balance(),
            account.exposure(),
            account.openOrderCount(),
            account.filledExposure());
        result.setAccountKind(
            AccountType.get(account.accountType()), AccountStatus.get(account.status()));
      }
      case ORDER_STATE -> result.setOrderState(decodeOrderState(buffer, offset));
      case ORDER_PAGE -> result.setOpenOrders(decodeOrderPage(buffer, offset, length));
      case POSITION_PAGE -> result.setPositions(decodePositionPage(buffer, offset, length));
      case INSTRUMENT_STATE -> result.setInstrument(decodeInstrument(buffer, offset));
      case CONTROL_STATE -> {
        control.wrap(buffer, offset, ControlStateDecoder.BLOCK_LENGTH, VERSION);
        result.setControl(decodeControl());
      }
      default -> throw new IllegalStateException("a reply carries a record of type " + type);
    }
  }

  private Page<OrderState> decodeOrderPage(Buffer buffer, int offset, int length) {
    List<OrderState> entries = new ArrayList<>();
    for (Buffer entry : PageEntries.unpackEntries(buffer, offset, length)) {
      entries.add(decodeOrderState(entry, 0));
    }
    return new Page<>(
        entries, buffer.getLong(offset + OrderPageDecoder.nextCursorEncodingOffset()));
  }

  private static Page<Position> decodePositionPage(Buffer buffer, int offset, int length) {
    List<Position> entries = new ArrayList<>();
    PositionStateDecoder position = new PositionStateDecoder();
    for (Buffer entry : PageEntries.unpackEntries(buffer, offset, length)) {
      position.wrap(entry, 0, PositionStateDecoder.BLOCK_LENGTH, VERSION);
      entries.add(
          new Position(
              position.symbol(),
              position.isShort() != 0,
              Quantities.toDecimal(position.quantity()),
              Quantities.toDecimal(position.claimedQuantity()),
              position.collateral()));
    }
    return new Page<>(
        entries, buffer.getLong(offset + PositionPageDecoder.nextCursorEncodingOffset()));
  }

  private static Instrument decodeInstrument(Buffer buffer, int offset) {
    InstrumentStateDecoder state =
        new InstrumentStateDecoder()
            .wrap(buffer, offset, InstrumentStateDecoder.BLOCK_LENGTH, VERSION);
    return new Instrument(
        state.isListed() != 0,
        state.status(),
        state.multiplier(),
        state.isShortable() != 0,
        state.referencePrice() == 0 ? null : Prices.toDecimal(state.referencePrice()),
        state.priceTimeMicros(),
        state.isFresh() != 0);
  }

  private OrderState decodeOrderState(Buffer buffer, int offset) {
    order.wrap(buffer, offset, OrderStateDecoder.BLOCK_LENGTH, VERSION);
    String symbol = order.symbol();
    OrderStatus status = OrderStatus.fromCode(order.status());
    return new OrderState(
        status,
        order.sequence(),
        TradingDays.fromEpochDay(order.orderDay()),
        Objects.requireNonNull(Reason.fromCode(order.decision())),
        symbol.isEmpty() ? null : symbol,
        order.side() == Side.NULL_VAL ? null : order.side(),
        order.price(),
        order.openQuantity(),
        order.filledQuantity(),
        order.filledValue(),
        status.isOpen() ? RequestVariants.getOrderType(order.variant()) : null,
        status.isOpen() ? RequestVariants.getTimeInForce(order.variant()) : null,
        order.isNamedByReplace() != 0,
        order.pendingOpenQuantity(),
        order.pendingPrice());
  }

  private Control decodeControl() {
    return new Control(
        control.nextCursor(),
        control.scope(),
        control.target(),
        control.client(),
        control.engaged() != 0,
        control.maxQuantity(),
        control.maxValue(),
        control.collarBasisPoints(),
        control.maxDuplicates(),
        control.maxExposure(),
        control.exposure(),
        control.ordersPerSecond(),
        control.venueConfirmation() != 0,
        control.maxPriceAgeMillis());
  }
}
