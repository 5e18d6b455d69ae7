package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestType;
import java.io.IOException;
import java.util.List;

/** Checks the cells of a request file against the field rules. */
final class RowParser {
  private static final long MAX_TIME_MICROS = 30L * 24 * 3600 * 1_000_000;
  private static final List<RequestType> TYPES = List.of(RequestType.values());
  private static final String TYPE_RULE = "one of " + TYPES;
  private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

  private final CsvTable table;
  private final CellParser cells;
  private final int gatewayCount;
  private final SplitNumberCheck splitNumberCheck;
  private final RequestRow scratchRow = new RequestRow();
  private long rowCount;

  RowParser(CsvTable table, int gatewayCount, boolean hasExactIds) {
    this.table = table;
    cells = new CellParser(table, hasExactIds);
    this.gatewayCount = gatewayCount;
    splitNumberCheck = new SplitNumberCheck(table, this::isValidRow);
  }

  /** Returns false at the end of the file. */
  boolean parseNextRow(RequestRow row) throws IOException {
    if (!table.moveToNextRow()) {
      return false;
    }
    row.rowNumber = ++rowCount;
    parseCells(row);
    scratchRow.type = row.type;
    splitNumberCheck.checkRow();
    return true;
  }

  /** Tests another reading of the row that was parsed last. */
  private boolean isValidRow() {
    // Most orders have a quantity and a price that can be joined, and an exception is slow.
    if (Column.PRICE.isRequiredFor(scratchRow.type) && cells.isBlank(Column.PRICE)) {
      return false;
    }
    try {
      parseCells(scratchRow);
      if (!cells.isBlank(Column.PRICE)) {
        // That of a cancel is otherwise not parsed.
        cells.parseMoney(Column.PRICE);
      }
      return true;
    } catch (MalformedFileException _) {
      return false;
    }
  }

  private void parseCells(RequestRow row) throws MalformedFileException {
    row.timeMicros = cells.parseInteger(Column.TIME_US, 0, MAX_TIME_MICROS);
    row.gatewayId = (int) cells.parseInteger(Column.GATEWAY, 1, gatewayCount);
    row.type = cells.parseKeyword(Column.TYPE, TYPES, TYPE_RULE);
    row.account = cells.parseInteger(Column.ACCOUNT, Long.MIN_VALUE, Long.MAX_VALUE);
    row.id = cells.parseId(Column.ID);
    row.tradingDay =
        cells.isBlank(Column.TRADING_DAY) ? Request.UNDATED : parseDay(Column.TRADING_DAY);
    parseTypeSpecificCells(row, row.type);
  }

  private void parseTypeSpecificCells(RequestRow row, RequestType type)
      throws MalformedFileException {
    row.symbol = hasValue(type, Column.SYMBOL) ? parseSymbol() : "";
    row.side =
        hasValue(type, Column.SIDE)
            ? cells.parseKeyword(Column.SIDE, SIDES, "buy or sell")
            : Side.NULL_VAL;
    // As in FIX, a cancel may repeat its order's quantity and price for information.
    boolean isCancel = type == RequestType.CANCEL;
    row.quantity =
        !isCancel && hasValue(type, Column.QUANTITY)
            ? cells.parseInteger(Column.QUANTITY, 1, Long.MAX_VALUE)
            : 0;
    long price = !isCancel && hasValue(type, Column.PRICE) ? cells.parseMoney(Column.PRICE) : 0;
    row.money = hasValue(type, Column.AMOUNT) ? cells.parseMoney(Column.AMOUNT) : price;
    row.orderId = hasValue(type, Column.ORDER_ID) ? cells.parseId(Column.ORDER_ID) : "";
    row.orderDay = hasValue(type, Column.ORDER_DAY) ? parseDay(Column.ORDER_DAY) : Request.UNDATED;
  }

  /** Rejects a stray value, which usually means that an unquoted comma has shifted the cells. */
  private boolean hasValue(RequestType type, Column column) throws MalformedFileException {
    if (column.isRequiredFor(type)) {
      return true;
    }
    if (cells.isBlank(column)) {
      return false;
    }
    if (!column.isOptionalFor(type)) {
      throw cells.createError(column, "empty for type " + type);
    }
    return true;
  }

  private String parseSymbol() throws MalformedFileException {
    String symbol = cells.getText(Column.SYMBOL);
    if (!FieldRules.isValidSymbol(symbol)) {
      throw cells.createError(Column.SYMBOL, FieldRules.SYMBOL_RULE);
    }
    return symbol;
  }

  private int parseDay(Column column) throws MalformedFileException {
    long day = cells.parseInteger(column, Long.MIN_VALUE, Long.MAX_VALUE);
    if (day != Request.UNDATED && !TradingDays.isDate(day)) {
      throw cells.createError(column, TradingDays.OPTIONAL_RULE);
    }
    return (int) day;
  }
}
