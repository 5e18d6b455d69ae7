package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestType;
import java.io.IOException;
import java.util.List;

/** Checks the cells of a request file against the field rules. */
final class RowParser {
  private static final long MAX_TIME_MICROS = 30L * 24 * 3600 * 1_000_000;
  private static final List<RequestType> TYPES = List.of(RequestType.values());
  private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

  private final CsvTable table;
  private final CellParser cells;
  private final int gatewayCount;
  private long rowCount;

  RowParser(CsvTable table, int gatewayCount) {
    this.table = table;
    cells = new CellParser(table);
    this.gatewayCount = gatewayCount;
  }

  /** Returns false at the end of the file. */
  boolean parseNextRow(RequestRow row) throws IOException {
    if (!table.moveToNextRow()) {
      return false;
    }
    row.rowNumber = ++rowCount;
    row.timeMicros = cells.parseInteger(Column.TIME_US, 0, MAX_TIME_MICROS);
    row.gatewayId = (int) cells.parseInteger(Column.GATEWAY, 1, gatewayCount);
    row.type = cells.parseKeyword(Column.TYPE, TYPES, "order, cancel or deposit");
    row.account = cells.parseInteger(Column.ACCOUNT, Long.MIN_VALUE, Long.MAX_VALUE);
    row.id = cells.parseId(Column.ID);
    row.tradingDay =
        cells.isBlank(Column.TRADING_DAY)
            ? Request.CURRENT_TRADING_DAY
            : (int) cells.parseInteger(Column.TRADING_DAY, 1, Integer.MAX_VALUE);
    switch (row.type) {
      case ORDER -> parseOrder(row);
      case CANCEL -> parseCancel(row);
      case DEPOSIT -> parseDeposit(row);
    }
    return true;
  }

  private void parseOrder(RequestRow row) throws MalformedFileException {
    String symbol = cells.getText(Column.SYMBOL);
    if (!FieldRules.isValidSymbol(symbol)) {
      throw cells.createError(Column.SYMBOL, FieldRules.SYMBOL_RULE);
    }
    row.subject = symbol;
    row.side = cells.parseKeyword(Column.SIDE, SIDES, "buy or sell");
    row.quantity = cells.parseInteger(Column.QUANTITY, 1, Long.MAX_VALUE);
    row.money = cells.parseMoney(Column.PRICE);
    requireEmpty(row.type, Column.AMOUNT, Column.ORDER_ID);
  }

  /** As in FIX, a cancel may repeat its order's symbol, side, quantity and price. */
  private void parseCancel(RequestRow row) throws MalformedFileException {
    row.subject = cells.parseId(Column.ORDER_ID);
    requireEmpty(row.type, Column.AMOUNT);
  }

  private void parseDeposit(RequestRow row) throws MalformedFileException {
    row.subject = "";
    row.money = cells.parseMoney(Column.AMOUNT);
    requireEmpty(
        row.type, Column.SYMBOL, Column.SIDE, Column.QUANTITY, Column.PRICE, Column.ORDER_ID);
  }

  /** A stray value usually means that an unquoted comma has shifted the cells. */
  private void requireEmpty(RequestType type, Column... columns) throws MalformedFileException {
    for (Column column : columns) {
      if (!cells.isBlank(column)) {
        throw cells.createError(column, "empty for type " + type);
      }
    }
  }
}
