package dev.orderpipe.workload.replay;

import java.io.IOException;
import java.util.List;

/** Reads the rows of a request file. */
final class RowParser {
  static final List<Column> REQUIRED_COLUMNS =
      List.of(Column.TIME_US, Column.GATEWAY, Column.TYPE, Column.ACCOUNT, Column.ID);

  private static final List<Column> NUMERIC_COLUMNS =
      List.of(Column.TIME_US, Column.ACCOUNT, Column.QUANTITY, Column.PRICE, Column.AMOUNT);
  private static final long MAX_TIME_MICROS = 30L * 24 * 3600 * 1_000_000;

  private final CsvTable table;
  private final CellParser cells;
  private final RequestParser requests;
  private final int gatewayCount;
  private final SplitNumberCheck splitNumberCheck;
  private final RequestRow scratchRow = new RequestRow();

  RowParser(CsvTable table, int gatewayCount, boolean hasExactIds) {
    this.table = table;
    cells = new CellParser(table, hasExactIds);
    requests = new RequestParser(cells);
    this.gatewayCount = gatewayCount;
    splitNumberCheck = new SplitNumberCheck(table, NUMERIC_COLUMNS, this::isValidRow);
  }

  /** Returns false at the end of the file. */
  boolean parseNextRow(RequestRow row) throws IOException {
    if (!table.moveToNextRow()) {
      return false;
    }

    parseCells(row);
    scratchRow.type = row.type;
    splitNumberCheck.checkRow();
    return true;
  }

  /** Tests another reading of the row that was parsed last. */
  private boolean isValidRow() {
    // Most orders have a quantity and a price that can be joined, and an exception is slow.
    if (requests.lacksPrice(scratchRow.type)) {
      return false;
    }
    try {
      parseCells(scratchRow);
      if (!cells.isBlank(Column.PRICE)) {
        // That of a cancel is otherwise not parsed.
        requests.parsePrice();
      }
      // A whole quantity and the price after it would often pass for one fractional quantity.
      return scratchRow.quantity >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  private void parseCells(RequestRow row) throws IOException {
    row.timeMicros = cells.parseInteger(Column.TIME_US, 0, MAX_TIME_MICROS);
    row.gatewayId = (int) cells.parseInteger(Column.GATEWAY, 1, gatewayCount);
    requests.parseFields(row);
  }
}
