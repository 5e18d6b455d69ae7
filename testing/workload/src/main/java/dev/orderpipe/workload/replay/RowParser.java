package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestType;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** Checks the cells of a request file against the field rules. */
final class RowParser {
  private static final long MAX_TIME_MICROS = 30L * 24 * 3600 * 1_000_000;
  private static final List<RequestType> TYPES = List.of(RequestType.values());
  private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);
  private static final Pattern ZERO_DECIMALS = Pattern.compile("\\.0{1,2}$");
  private static final Pattern DIGIT_GROUP = Pattern.compile("[1-9][0-9]{0,2}[.,][0-9]{3}");

  private final CsvTable table;
  private final int gatewayCount;
  private long rowCount;

  RowParser(CsvTable table, int gatewayCount) {
    this.table = table;
    this.gatewayCount = gatewayCount;
  }

  /** Returns false at the end of the file. */
  boolean parseNextRow(RequestRow row) throws IOException {
    if (!table.moveToNextRow()) {
      return false;
    }
    row.rowNumber = ++rowCount;
    row.timeMicros = parseInteger(Column.TIME_US, 0, MAX_TIME_MICROS);
    row.gatewayId = (int) parseInteger(Column.GATEWAY, 1, gatewayCount);
    row.type = parseKeyword(Column.TYPE, TYPES, "order, cancel or deposit");
    row.account = parseInteger(Column.ACCOUNT, Long.MIN_VALUE, Long.MAX_VALUE);
    row.id = parseId(Column.ID);
    row.tradingDay =
        table.getCell(Column.TRADING_DAY).isBlank()
            ? Request.CURRENT_TRADING_DAY
            : (int) parseInteger(Column.TRADING_DAY, 1, Integer.MAX_VALUE);
    switch (row.type) {
      case ORDER -> parseOrder(row);
      case CANCEL -> parseCancel(row);
      case DEPOSIT -> parseDeposit(row);
    }
    return true;
  }

  private void parseOrder(RequestRow row) throws MalformedFileException {
    String symbol = getStrippedCell(Column.SYMBOL);
    if (!FieldRules.isValidSymbol(symbol)) {
      throw createError(Column.SYMBOL, FieldRules.SYMBOL_RULE);
    }
    row.subject = symbol;
    row.side = parseKeyword(Column.SIDE, SIDES, "buy or sell");
    row.quantity = parseInteger(Column.QUANTITY, 1, Long.MAX_VALUE);
    row.money = parseMoney(Column.PRICE);
    requireEmpty(row.type, Column.AMOUNT, Column.ORDER_ID);
  }

  /** As in FIX, a cancel may repeat its order's symbol, side, quantity and price. */
  private void parseCancel(RequestRow row) throws MalformedFileException {
    row.subject = parseId(Column.ORDER_ID);
    requireEmpty(row.type, Column.AMOUNT);
  }

  private void parseDeposit(RequestRow row) throws MalformedFileException {
    row.subject = "";
    row.money = parseMoney(Column.AMOUNT);
    requireEmpty(
        row.type, Column.SYMBOL, Column.SIDE, Column.QUANTITY, Column.PRICE, Column.ORDER_ID);
  }

  /** Spaces are printable, so they are part of an ID. */
  private String parseId(Column column) throws MalformedFileException {
    String id = table.getCell(column);
    if (!FieldRules.isValidId(id)) {
      throw createError(column, FieldRules.ID_RULE);
    }
    return id;
  }

  private long parseInteger(Column column, long min, long max) throws MalformedFileException {
    String text = getStrippedCell(column);
    long value;
    try {
      value =
          Long.parseLong(text.contains(".") ? ZERO_DECIMALS.matcher(text).replaceFirst("") : text);
    } catch (NumberFormatException _) {
      throw createError(column, "a 64-bit integer in plain digits");
    }
    if (value < min || value > max) {
      throw createError(column, "between " + min + " and " + max);
    }
    return value;
  }

  private long parseMoney(Column column) throws MalformedFileException {
    String text = getStrippedCell(column);
    if (table.allowsDecimalComma()) {
      if (DIGIT_GROUP.matcher(text).matches()) {
        throw table.createError(
            column,
            "'"
                + text
                + "' is ambiguous in a file with semicolons; write four decimals, or no thousands"
                + " separator");
      }
      text = text.contains(".") ? text : text.replace(',', '.');
    }
    long value;
    try {
      value = text.isEmpty() ? 0 : Money.parse(text);
    } catch (IllegalArgumentException e) {
      throw table.createError(column, String.valueOf(e.getMessage()));
    }
    if (value <= 0) {
      throw createError(column, "positive");
    }
    return value;
  }

  private <E extends Enum<E>> E parseKeyword(Column column, List<E> keywords, String rule)
      throws MalformedFileException {
    String text = getStrippedCell(column);
    for (E keyword : keywords) {
      if (keyword.name().equalsIgnoreCase(text)) {
        return keyword;
      }
    }
    throw createError(column, rule);
  }

  /** A stray value usually means that an unquoted comma has shifted the cells. */
  private void requireEmpty(RequestType type, Column... columns) throws MalformedFileException {
    for (Column column : columns) {
      if (!table.getCell(column).isBlank()) {
        throw createError(column, "empty for type " + type);
      }
    }
  }

  private String getStrippedCell(Column column) {
    return table.getCell(column).replace('\u00a0', ' ').strip();
  }

  private MalformedFileException createError(Column column, String rule) {
    return table.createError(
        column,
        table.hasColumn(column)
            ? "must be " + rule + ", but is '" + table.getCell(column) + "'"
            : "the row needs this column, but the header lacks it");
  }
}
