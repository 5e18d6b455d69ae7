package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderRows.IS_CANCEL_PENDING;
import static dev.orderpipe.stages.risk.OrderRows.IS_IOC;
import static dev.orderpipe.stages.risk.OrderRows.IS_MARKET;
import static dev.orderpipe.stages.risk.OrderRows.IS_NOTIONAL;
import static dev.orderpipe.stages.risk.OrderRows.IS_REPLACE_PENDING;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.AccountQueryDecoder;
import dev.orderpipe.protocol.record.AccountStateEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ControlQueryDecoder;
import dev.orderpipe.protocol.record.ControlStateEncoder;
import dev.orderpipe.protocol.record.InstrumentStateEncoder;
import dev.orderpipe.protocol.record.OpenOrdersQueryDecoder;
import dev.orderpipe.protocol.record.OrderCursors;
import dev.orderpipe.protocol.record.OrderPageEncoder;
import dev.orderpipe.protocol.record.OrderQueryDecoder;
import dev.orderpipe.protocol.record.OrderStateEncoder;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.PageEntries;
import dev.orderpipe.protocol.record.PositionPageEncoder;
import dev.orderpipe.protocol.record.PositionStateEncoder;
import dev.orderpipe.protocol.record.PositionsQueryDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;

/** Answers the queries that the risk stage receives. They change no later answer. */
final class RiskQueries {
  /** A control query's cursor is an ordinal of the controls, or this plus one of the clients. */
  private static final long FIRST_CLIENT_CURSOR = Integer.MAX_VALUE;

  // The bounds of one page of open orders: the tags that it searches, and the rows that it reads.
  private static final int MAX_SEARCHED_ORDINALS = 1 << 17;
  private static final int MAX_READ_ROWS = 256;

  private final OrderQueryDecoder query = new OrderQueryDecoder();
  private final AccountStateEncoder accountState = new AccountStateEncoder();
  private final OrderStateEncoder orderState = new OrderStateEncoder();
  private final ControlStateEncoder controlState = new ControlStateEncoder();
  private final PositionStateEncoder positionState = new PositionStateEncoder();
  private final InstrumentStateEncoder instrumentState = new InstrumentStateEncoder();
  private final TextField queriedSymbol = new TextField();
  private final Buffer symbol = new Buffer(Limits.MAX_SYMBOL_LENGTH);
  private final Buffer entry = new Buffer(PageEntries.MAX_ENTRY_BYTES);
  private final Buffer packedEntry = new Buffer(PageEntries.MAX_ENTRY_BYTES);
  private final RiskState state;
  private final Positions position;

  RiskQueries(RiskState state) {
    this.state = state;
    position = state.createPositionCursor();
  }

  /** Answers the three queries that start with an account. */
  void answerAccountQuery(BatchReader input, BatchWriter output) {
    long account = readField(input, AccountQueryDecoder.accountEncodingOffset());
    if (!state.accounts.selectAccount(account, ABSENT)) {
      output.appendDecision(Reason.UNKNOWN_ACCOUNT);
      return;
    }
    switch (input.getRecordType()) {
      case OPEN_ORDERS_QUERY ->
          appendOrderPage(readField(input, OpenOrdersQueryDecoder.cursorEncodingOffset()), output);
      case POSITIONS_QUERY ->
          appendPositionPage(
              readField(input, PositionsQueryDecoder.cursorEncodingOffset()), output);
      default -> appendAccountState(output);
    }
  }

  void answerControlQuery(BatchReader input, BatchWriter output) {
    long cursor = Math.max(0, readField(input, ControlQueryDecoder.cursorEncodingOffset()));
    int ordinal = state.controls.findOccupiedOrdinal(Math.clamp(cursor, 0, Integer.MAX_VALUE));
    state.controls.encodeControl(
        ordinal, controlState.wrap(output.getBuffer(), output.getBodyOffset()));
    if (ordinal != ABSENT) {
      controlState.nextCursor(ordinal + 1L).putClient(symbol.byteArray(), 0, 0);
    } else {
      ordinal =
          state.clients.findOccupiedOrdinal(
              Math.clamp(cursor - FIRST_CLIENT_CURSOR, 0, Integer.MAX_VALUE));
      if (ordinal == ABSENT) {
        output.appendDecision(Reason.NOT_FOUND);
        return;
      }
      state.clients.encodeClient(
          ordinal, controlState.nextCursor(FIRST_CLIENT_CURSOR + ordinal + 1));
    }
    output.endRecord(ControlStateEncoder.TEMPLATE_ID, controlState.encodedLength());
  }

  void answerInstrumentQuery(BatchReader input, BatchWriter output) {
    Instruments instrument = state.instruments;
    instrument.selectSymbol(
        queriedSymbol.wrap(
            input.getBuffer(), input.getBodyOffset() + 1, input.getBodyLength() - 1));
    if (!instrument.isListed() && instrument.getPrice() == 0) {
      output.appendDecision(Reason.NOT_FOUND);
      return;
    }
    long maxAgeMicros = state.controls.getMaxPriceAgeMicros();
    instrumentState
        .wrap(output.getBuffer(), output.getBodyOffset())
        .referencePrice(instrument.getPrice())
        .priceTimeMicros(instrument.getPriceMicros())
        .multiplier((int) instrument.getMultiplier())
        .status(instrument.getStatus())
        .isListed(Flags.encode(instrument.isListed()))
        .isShortable(Flags.encode(instrument.isShortable()))
        .isFresh(Flags.encode(instrument.hasFreshPrice(input.getTimestampMicros(), maxAgeMicros)));
    output.endRecord(RecordType.INSTRUMENT_STATE);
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
            && (query.queryDay() == 0 || query.queryDay() == state.orders.getNameDay());
    if (!isOpen && query.entrySequence() == 0) {
      output.appendDecisionByte(query.absentReason());
      return;
    }
    orderState.wrap(output.getBuffer(), output.getBodyOffset());
    if (isOpen) {
      encodeOpenOrder();
    } else if (!encodeClosedOrder()) {
      output.appendDecision(Reason.NOT_FOUND);
      return;
    }
    output.endRecord(OrderStateEncoder.TEMPLATE_ID, orderState.encodedLength());
  }

  private void appendAccountState(BatchWriter output) {
    Accounts accounts = state.accounts;
    accountState
        .wrap(output.getBuffer(), output.getBodyOffset())
        .balance(accounts.getBalance())
        .exposure(accounts.getExposure())
        .filledExposure(accounts.getFilledExposure())
        .openOrderCount((int) accounts.getOpenOrderCount())
        .accountType(accounts.getType().value())
        .status(accounts.getStatus().value());
    output.endRecord(RecordType.ACCOUNT_STATE);
  }

  /**
   * See {@link OrderCursors}. The ordinal descends, because a table that shrinks moves rows to
   * lower ordinals.
   */
  private void appendOrderPage(long cursor, BatchWriter output) {
    OpenOrders orders = state.orders;
    int rowCount = state.accounts.getOpenOrderCount() == 0 ? 0 : orders.getRowCount();
    int cursorOrdinal = OrderCursors.getOrdinal(cursor);
    int end = cursorOrdinal == 0 ? rowCount : Math.min(cursorOrdinal, rowCount);
    int start = Math.max(0, end - MAX_SEARCHED_ORDINALS);
    int offset = output.getBodyOffset() + OrderPageEncoder.BLOCK_LENGTH;
    for (int i = 0; i < MAX_READ_ROWS && end > start; i++) {
      int ordinal = orders.moveToPreviousRow(state.accounts.getRow(), start, end);
      if (ordinal != ABSENT && !orders.isStale()) {
        orders.selectCurrentRow();
        orderState.wrap(entry, 0);
        encodeOpenOrder();
        int nextOffset = appendEntry(orderState.limit(), output, offset);
        if (nextOffset == offset) {
          break;
        }
        offset = nextOffset;
      }
      end = ordinal == ABSENT ? start : ordinal;
    }
    endPage(
        output,
        RecordType.ORDER_PAGE,
        OrderCursors.encode(end, state.settings.droppedRowCount.get()),
        offset);
  }

  /** The cursor is a row plus 1. If that has left the account's list, the list starts again. */
  private void appendPositionPage(long cursor, BatchWriter output) {
    int row = Math.clamp(cursor, 0, Integer.MAX_VALUE) - 1;
    if (!position.isListedRow(row)) {
      row = state.accounts.getFirstPositionRow();
    }
    int offset = output.getBodyOffset() + PositionPageEncoder.BLOCK_LENGTH;
    for (; row != ABSENT; row = position.getNextRow()) {
      position.selectRow(row);
      state.instruments.moveTo(position.getInstrumentRow());
      positionState
          .wrap(entry, 0)
          .quantity(Quantities.fromMillionths(position.getQuantity()))
          .claimedQuantity(Quantities.fromMillionths(position.getClaim()))
          .collateral(position.getCollateral())
          .isShort(Flags.encode(position.isShort()))
          .putSymbol(symbol.byteArray(), 0, state.instruments.copySymbol(symbol));
      int nextOffset = appendEntry(positionState.limit(), output, offset);
      if (nextOffset == offset) {
        break;
      }
      offset = nextOffset;
    }
    endPage(output, RecordType.POSITION_PAGE, row + 1L, offset);
  }

  /** Returns the offset after {@link #entry} in the page, or {@code offset} if it does not fit. */
  private int appendEntry(int length, BatchWriter output, int offset) {
    int packedLength = PageEntries.packEntry(entry, length, packedEntry);
    if (offset + packedLength > output.getBodyOffset() + BatchLayout.MAX_BODY_BYTES) {
      return offset;
    }
    output.getBuffer().putBytes(offset, packedEntry, 0, packedLength);
    return offset + packedLength;
  }

  /** Both types of pages start with the cursor. */
  private static void endPage(BatchWriter output, RecordType type, long nextCursor, int endOffset) {
    output.getBuffer().putLong(output.getBodyOffset(), nextCursor);
    output.endRecord(type.getCode(), endOffset - output.getBodyOffset());
  }

  private void encodeOpenOrder() {
    OpenOrders orders = state.orders;
    boolean isNotional = orders.hasFlag(IS_NOTIONAL);
    OrderType orderType = orders.hasFlag(IS_MARKET) ? OrderType.MARKET : OrderType.LIMIT;
    orders.selectSymbol();
    encodeTotals(orders.getFilledQuantity(), orders.getFilledValue());
    orderState
        .sequence(orders.getSequence())
        .orderDay(orders.getEpochDay())
        .status(getOpenStatus().code())
        .side(isNotional ? Side.NULL_VAL : Side.get((short) orders.getSideCode()))
        .price(isNotional ? 0 : orders.getLimitPrice())
        .openQuantity(isNotional ? 0 : orders.getOpenQuantity())
        .variant((short) RequestVariants.encodeOrder(orderType, getTimeInForce()))
        .isNamedByReplace(Flags.encode(orders.isNamedByReplace()))
        .pendingOpenQuantity(orders.getPendingQuantity())
        .pendingPrice(orders.getPendingPrice())
        .putSymbol(symbol.byteArray(), 0, state.instruments.copySymbol(symbol));
  }

  private OrderStatus getOpenStatus() {
    OpenOrders orders = state.orders;
    if (orders.hasFlag(IS_CANCEL_PENDING) || orders.isRecalled()) {
      return OrderStatus.PENDING_CANCEL;
    } else if (orders.hasFlag(IS_REPLACE_PENDING)) {
      return OrderStatus.PENDING_REPLACE;
    }
    return orders.getFilledQuantity() == 0 ? OrderStatus.OPEN : OrderStatus.PARTIALLY_FILLED;
  }

  private TimeInForce getTimeInForce() {
    if (state.orders.getInitialLifetime() == OrderExpiry.GTC) {
      return TimeInForce.GTC;
    }
    return state.orders.hasFlag(IS_IOC) ? TimeInForce.IOC : TimeInForce.DAY;
  }

  /**
   * Returns false for the ID of a replace that ceased to be a name before its order closed. The
   * reply stage corrects the answer if the request was rejected, or is not an order.
   */
  private boolean encodeClosedOrder() {
    FillTotals fills = state.fills;
    long sequence = query.entrySequence();
    fills.selectOrder(OrderRows.toRowKey(query.keyHigh()), query.keyLow(), query.entryDay());
    boolean hasTotals = fills.isComplete(sequence);
    OrderStatus status = OrderStatus.CLOSED;
    if (hasTotals && fills.hasOrigin(FillTotals.Origin.FILLED_ORDER)) {
      status = OrderStatus.FILLED;
    } else if (hasTotals && !state.expiry.hasEndOfDayAfter(sequence)) {
      status = OrderStatus.CANCELLED;
    }
    encodeTotals(hasTotals ? fills.getQuantity() : FillTotals.UNKNOWN, fills.getValue());
    orderState
        .sequence(sequence)
        .orderDay(query.entryDay())
        .status(status.code())
        .side(Side.NULL_VAL)
        .price(0)
        .openQuantity(0)
        .variant((short) 0)
        .isNamedByReplace(Flags.encode(fills.isReplaceName()))
        .pendingOpenQuantity(0)
        .pendingPrice(0)
        .putSymbol(symbol.byteArray(), 0, 0);
    return !fills.hasOrigin(FillTotals.Origin.FORMER_NAME);
  }

  private void encodeTotals(long quantity, long value) {
    long reportedQuantity = FillTotals.reportQuantity(quantity, value);
    orderState
        .decision(Reason.OK.code())
        .filledQuantity(reportedQuantity)
        .filledValue(reportedQuantity == CancelDecisions.NOT_STORED ? 0 : value);
  }

  private static long readField(BatchReader input, int fieldOffset) {
    return input.getBuffer().getLong(input.getBodyOffset() + fieldOffset);
  }
}
