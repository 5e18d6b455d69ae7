package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountQueryDecoder;
import dev.orderpipe.protocol.record.AccountStateEncoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ControlQueryDecoder;
import dev.orderpipe.protocol.record.ControlStateEncoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.OrderQueryDecoder;
import dev.orderpipe.protocol.record.OrderStateEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;

/** Answers the queries that the risk stage receives. They change no later answer. */
final class RiskQueries {
  private final OrderQueryDecoder query = new OrderQueryDecoder();
  private final AccountStateEncoder accountState = new AccountStateEncoder();
  private final OrderStateEncoder orderState = new OrderStateEncoder();
  private final ControlStateEncoder controlState = new ControlStateEncoder();
  private final Buffer symbol = new Buffer(Limits.MAX_SYMBOL_LENGTH);
  private final RiskState state;

  RiskQueries(RiskState state) {
    this.state = state;
  }

  /** Converts an order's totals to the filled quantity of an answer. */
  static long reportFilledQuantity(long quantity, long value) {
    return quantity == FillTotals.UNKNOWN || value == FillTotals.UNKNOWN
        ? CancelDecisions.NOT_STORED
        : quantity;
  }

  void answerAccountQuery(BatchReader input, BatchWriter output) {
    Accounts accounts = state.accounts;
    if (!accounts.selectAccount(
        readField(input, AccountQueryDecoder.accountEncodingOffset()), ABSENT)) {
      output.appendDecision(Reason.UNKNOWN_ACCOUNT);
      return;
    }
    accountState
        .wrap(output.getBuffer(), output.getBodyOffset())
        .balance(accounts.getBalance())
        .exposure(accounts.getExposure())
        .filledExposure(accounts.getFilledExposure())
        .openOrderCount((int) accounts.getOpenOrderCount());
    output.endRecord(RecordType.ACCOUNT_STATE);
  }

  void answerControlQuery(BatchReader input, BatchWriter output) {
    long cursor = readField(input, ControlQueryDecoder.cursorEncodingOffset());
    controlState.wrap(output.getBuffer(), output.getBodyOffset());
    if (state.controls.encodeNextControl(cursor, controlState)) {
      output.endRecord(ControlStateEncoder.TEMPLATE_ID, controlState.encodedLength());
    } else {
      output.appendDecision(Reason.NOT_FOUND);
    }
  }

  void answerOrderQuery(BatchReader input, BatchWriter output) {
    query.wrap(
        input.getBuffer(),
        input.getBodyOffset(),
        OrderQueryDecoder.BLOCK_LENGTH,
        OrderQueryDecoder.SCHEMA_VERSION);
    boolean isOpen =
        state.accounts.selectAccount(query.account(), ABSENT)
            && state.orders.selectOrder(query.keyHigh(), query.keyLow(), input.getSequence())
            && (query.queryDay() == 0 || query.queryDay() == state.orders.getEpochDay());
    if (!isOpen && query.entrySequence() == 0) {
      output.appendDecisionByte(query.absentReason());
      return;
    }
    orderState.wrap(output.getBuffer(), output.getBodyOffset()).decision(Reason.OK.code());
    if (isOpen) {
      encodeOpenOrder();
    } else {
      encodeClosedOrder();
    }
    output.endRecord(OrderStateEncoder.TEMPLATE_ID, orderState.encodedLength());
  }

  private void encodeOpenOrder() {
    OpenOrders orders = state.orders;
    boolean isNotional = orders.isNotional();
    OrderStatus status =
        orders.getFilledQuantity() == 0 ? OrderStatus.OPEN : OrderStatus.PARTIALLY_FILLED;
    encodeTotals(orders.getFilledQuantity(), orders.getFilledValue());
    orderState
        .sequence(orders.getSequence())
        .orderDay(orders.getEpochDay())
        .status(status.code())
        .side(isNotional ? Side.NULL_VAL : Side.get((short) orders.getSideCode()))
        .price(isNotional ? 0 : orders.getPrice())
        .openQuantity(isNotional ? 0 : orders.getOpenQuantity());
    encodeSymbol(orders.getSymbolCode());
  }

  /** The reply stage corrects the answer if the request was rejected, or is not an order. */
  private void encodeClosedOrder() {
    FillTotals fills = state.fills;
    long sequence = query.entrySequence();
    fills.selectOrder(OpenOrders.toRowKey(query.keyHigh()), query.keyLow(), query.entryDay());
    boolean hasTotals = fills.isComplete(sequence);
    OrderStatus status = OrderStatus.CLOSED;
    if (hasTotals && fills.isFilled()) {
      status = OrderStatus.FILLED;
    } else if (hasTotals && !state.expiry.hasExpiredAfter(sequence, /* isEarly= */ false)) {
      status = OrderStatus.CANCELLED;
    }
    encodeTotals(hasTotals ? fills.getQuantity() : FillTotals.UNKNOWN, fills.getValue());
    orderState
        .sequence(sequence)
        .orderDay(query.entryDay())
        .status(status.code())
        .side(Side.NULL_VAL)
        .price(0)
        .openQuantity(0);
    encodeSymbol(Symbols.NONE);
  }

  private void encodeTotals(long quantity, long value) {
    long reportedQuantity = reportFilledQuantity(quantity, value);
    orderState
        .filledQuantity(reportedQuantity)
        .filledValue(reportedQuantity == CancelDecisions.NOT_STORED ? 0 : value);
  }

  private void encodeSymbol(long code) {
    int length = 0;
    for (int i = 0; i < ForwardedRequest.SYMBOL_WORD_COUNT; i++) {
      long word = state.symbols.getWord(code, i);
      symbol.putLong(i * Long.BYTES, word);
      length += Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
    }
    orderState.putSymbol(symbol.byteArray(), 0, length);
  }

  private static long readField(BatchReader input, int fieldOffset) {
    return input.getBuffer().getLong(input.getBodyOffset() + fieldOffset);
  }
}
