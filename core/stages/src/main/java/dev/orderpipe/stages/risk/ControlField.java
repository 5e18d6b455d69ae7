package dev.orderpipe.stages.risk;

import dev.orderpipe.stages.table.RowCursor;

/**
 * A control's column in a row of {@link Controls}, or its bits in one. 0 means that it is not set.
 */
enum ControlField {
  KILL_SWITCH(2, 0, 1),
  VENUE_CONFIRMATION(2, 1, 1),
  COLLAR_BASIS_POINTS(2, 2, 15),
  MAX_DUPLICATES(2, 17, 15),
  MAX_PRICE_AGE_MILLIS(2, 32, 31),
  MAX_QUANTITY(3, 0, Long.SIZE),
  MAX_VALUE(4, 0, Long.SIZE),

  /** The limit plus 1, which may wrap around, because 0 is a valid limit. */
  MAX_EXPOSURE(5, 0, Long.SIZE);

  static final int FIRST_COLUMN = 2;
  static final int END_COLUMN = 6;

  private final int column;
  private final int shift;
  private final long mask;

  ControlField(int column, int shift, int bitCount) {
    this.column = column;
    this.shift = shift;
    mask = -1L >>> (Long.SIZE - bitCount);
  }

  long read(RowCursor row) {
    return (row.getValue(column) >>> shift) & mask;
  }

  void write(RowCursor row, long value) {
    row.addToValue(column, (value - read(row)) << shift);
  }
}
