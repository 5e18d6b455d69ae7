package dev.orderpipe.stages.risk;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * The exposure of each group of accounts, with a cursor on the one that was selected last. Every
 * group has it, because setting a limit must not visit the accounts. Only a split removes a row.
 */
final class Groups extends RowCursor {
  private static final int GROUP = 0;
  private static final int FILLED_EXPOSURE = 1;
  private static final int UPDATE_SEQUENCE = 2;
  private static final OrderSum OPEN_VALUE = new OrderSum(3, 4, 5);
  static final int COLUMN_COUNT = 6;

  private final OrderExpiry expiry;
  private final long[] newRow = new long[COLUMN_COUNT];

  Groups(LongTable table, OrderExpiry expiry) {
    super(table);
    this.expiry = expiry;
  }

  int getCount() {
    return table.size();
  }

  int findRow(long group) {
    return table.findRow(group);
  }

  int insertRow(long group) {
    newRow[GROUP] = group;
    return table.insertRow(newRow);
  }

  Groups selectRow(int row) {
    if (moveTo(row).getValue(UPDATE_SEQUENCE) != expiry.getLatestEventSequence()) {
      updateSums();
    }
    return this;
  }

  long getGroup() {
    return getValue(GROUP);
  }

  long getExposure() {
    return getValue(FILLED_EXPOSURE) + getValue(OPEN_VALUE.totalColumn());
  }

  /** Changes no state. {@code row} may be {@link LongTable#ABSENT}. */
  long computeExposure(int row) {
    return moveTo(row).getValue(FILLED_EXPOSURE)
        + OPEN_VALUE.computeTotal(this, expiry, getValue(UPDATE_SEQUENCE));
  }

  /** {@code part} is as in {@link FirmExposure}. */
  void addToExposure(int part, long difference) {
    if (part == FirmExposure.FILLED) {
      addToValue(FILLED_EXPOSURE, difference);
    } else {
      OPEN_VALUE.add(this, part, difference);
    }
  }

  private void updateSums() {
    OPEN_VALUE.update(this, expiry, getValue(UPDATE_SEQUENCE));
    setValue(UPDATE_SEQUENCE, expiry.getLatestEventSequence());
  }
}
