package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.stages.table.LoadQueue;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * The sums of the fills of the orders that are no longer open, by the key and date of each name. An
 * order without fills or replaces has no row. The rows of one order form a circular list. The sums
 * are only reported, so a full table evicts its oldest row, which affects no decision. It has a
 * cursor on the order that was selected last.
 */
final class FillTotals extends RowCursor {
  /** A total that has overflowed, or that was not stored before an upgrade. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW_AND_DAY = 1;
  static final int KEY_COLUMN_COUNT = 2;
  private static final int QUANTITY = 2;
  private static final int VALUE = 3;

  /** The sequence number at which the row was created. */
  private static final int SEQUENCE = 4;

  /**
   * From the lowest bit: the code of an {@link Origin}, a flag, the result of {@link
   * #encodeInstrumentTag}, and the next row of the list plus 1, or 0 without one.
   */
  private static final int ORIGIN = 5;

  static final int COLUMN_COUNT = 6;

  /** Is added to the origin if the key is that of a replace. */
  static final int IS_REPLACE_NAME = 4;

  private static final int ORIGIN_MASK = IS_REPLACE_NAME - 1;
  private static final int IS_BUY = 1 << 3;
  private static final int IS_SELL = 1 << 4;
  private static final int DIRECTION_MASK = IS_BUY | IS_SELL;
  private static final int SYMBOL_MASK = 0x7fff_ffe0;
  private static final int MAX_NAME_COUNT = 3;

  /** What has created a row. The codes are part of the snapshot format. */
  enum Origin {
    /** A fill of an order that was not open. An evicted row may have had earlier fills. */
    LATE_FILL(0),
    CANCELLED_OR_EXPIRED_ORDER(1),
    FILLED_ORDER(2),
    /** The ID of a replace that was dropped or superseded. It names no order. */
    FORMER_NAME(3);

    private final int code;

    Origin(int code) {
      this.code = code;
    }
  }

  private final RiskSettings settings;

  // The selected key.
  private long selectedKey;
  private long selectedSecondKey;
  private int selectedHash;

  FillTotals(LongTable table, RiskSettings settings) {
    super(table);
    this.settings = settings;
  }

  static long addQuantity(long total, long quantity) {
    return total == UNKNOWN ? UNKNOWN : toTotal(Decimals.addQuantities(total, quantity));
  }

  static long subtractQuantity(long total, long quantity) {
    return total == UNKNOWN ? UNKNOWN : toTotal(Decimals.subtractQuantities(total, quantity));
  }

  /** A total of values has the form of a price and no multiplier, so that it gives the average. */
  static long addValue(long total, PlannedRequest fill) {
    long value = computeValue(fill);
    return total == UNKNOWN || value == UNKNOWN
        ? UNKNOWN
        : toTotal(Decimals.addPrices(total, value));
  }

  static long subtractValue(long total, PlannedRequest bust) {
    long value = computeValue(bust);
    return total == UNKNOWN || value == UNKNOWN
        ? UNKNOWN
        : toTotal(Decimals.subtractPrices(total, value));
  }

  /** Converts an order's totals to the filled quantity of an answer. */
  static long reportQuantity(long quantity, long value) {
    return quantity == UNKNOWN || value == UNKNOWN ? CancelDecisions.NOT_STORED : quantity;
  }

  /**
   * Returns the direction and 25 bits of a hash of the symbol. The part of an argument of 0 is 0,
   * and matches any other.
   *
   * @param symbolKey is from {@link Instruments#toRowKey}
   */
  static int encodeInstrumentTag(long symbolKey, int sideCode) {
    int hash =
        (int) ((symbolKey * 0x9E37_79B9_7F4A_7C15L) >>> 33) | Integer.lowestOneBit(SYMBOL_MASK);
    int direction = OpenOrders.isBuy(sideCode) ? IS_BUY : IS_SELL;
    return (symbolKey == 0 ? 0 : hash & SYMBOL_MASK) | (sideCode == 0 ? 0 : direction);
  }

  /** Returns false if {@code event} has another symbol or direction than the selected order. */
  boolean matchesInstrument(PlannedRequest event) {
    int stored = (int) getValue(ORIGIN);
    int tag = encodeInstrumentTag(Instruments.toRowKey(event), event.getSideCode());
    return matchesPart(stored & SYMBOL_MASK, tag & SYMBOL_MASK)
        && matchesPart(stored & DIRECTION_MASK, tag & DIRECTION_MASK);
  }

  /** {@code rowKey} is from {@link OrderRows#toRowKey}. */
  void selectOrder(long rowKey, int keyLow, int epochDay) {
    selectedKey = rowKey;
    selectedSecondKey = (Integer.toUnsignedLong(keyLow) << Short.SIZE) | epochDay;
    selectedHash = table.hashKey(rowKey);
    moveTo(table.findHashedRow(selectedHash, rowKey, selectedSecondKey));
  }

  /** Adds the groups from which the next {@code count} new rows would evict a key. */
  void addOldestGroups(LoadQueue loads, int count) {
    if (table.size() >= settings.getMaxFillTotals()) {
      loads.addGroupsOfRows(table, (int) settings.evictionOrdinal.get(), count);
    }
  }

  /**
   * Replaces any totals of the selected order, which can only be of fills that preceded it.
   *
   * @param flags may have {@link #IS_REPLACE_NAME} and a result of {@link #encodeInstrumentTag}
   */
  void storeTotals(Origin origin, int flags, long quantity, long value, long sequence) {
    if (!isAbsent()) {
      beginChange();
    } else if (table.size() < settings.getMaxFillTotals()) {
      beginInsertion(selectedHash);
    } else {
      moveToOldestRow();
      beginKeyChange(selectedHash);
    }
    endChange(
        writeValue(KEY_HIGH, selectedKey)
            + writeValue(KEY_LOW_AND_DAY, selectedSecondKey)
            + writeValue(QUANTITY, quantity)
            + writeValue(VALUE, value)
            + writeValue(SEQUENCE, sequence)
            + writeValue(ORIGIN, origin.code | flags));
    settings.dayFillTotalCount.add(1);
  }

  void addLateFill(PlannedRequest fill, long sequence) {
    if (isAbsent()) {
      storeTotals(Origin.LATE_FILL, 0, 0, 0, sequence);
    }
    setValue(QUANTITY, addQuantity(getQuantity(), fill.getQuantity()));
    setValue(VALUE, addValue(getValue(), fill));
    copyToOtherNames();
  }

  void subtractBust(PlannedRequest bust) {
    if (!isAbsent()) {
      setValue(QUANTITY, subtractQuantity(getQuantity(), bust.getQuantity()));
      setValue(VALUE, getQuantity() == 0 ? 0 : subtractValue(getValue(), bust));
      copyToOtherNames();
    }
  }

  /** Returns whether the getters cover exactly the fills of the order at {@code orderSequence}. */
  boolean isComplete(long orderSequence) {
    if (!isAbsent() && getValue(SEQUENCE) < orderSequence) {
      return false;
    }
    return !hasOrigin(Origin.LATE_FILL) || orderSequence > settings.evictedSequence.get();
  }

  boolean hasOrigin(Origin origin) {
    return (getValue(ORIGIN) & ORIGIN_MASK) == origin.code;
  }

  boolean isReplaceName() {
    return (getValue(ORIGIN) & IS_REPLACE_NAME) != 0;
  }

  /**
   * Follows {@link #storeTotals}, adds its row to the list of {@code otherRow}, and returns it.
   *
   * @param otherRow is that of another name of the order, or {@link LongTable#ABSENT}
   */
  int linkName(int otherRow) {
    int row = getRow();
    if (otherRow != ABSENT) {
      int nextRow = getNextRow(otherRow);
      setNextRow(otherRow, row);
      setNextRow(row, nextRow);
    }
    return row;
  }

  long getQuantity() {
    return getValue(QUANTITY);
  }

  long getValue() {
    return getValue(VALUE);
  }

  /** Does nothing if a row of the list was reused, since the list then does not return. */
  private void copyToOtherNames() {
    int firstRow = getRow();
    int row = getNextRow(firstRow);
    for (int i = 1; i < MAX_NAME_COUNT && row != firstRow; i++) {
      row = getNextRow(row);
    }
    if (row == firstRow) {
      long quantity = getQuantity();
      long value = getValue();
      while (moveTo(getNextRow(getRow())).getRow() != firstRow) {
        setValue(QUANTITY, quantity);
        setValue(VALUE, value);
      }
    }
  }

  private int getNextRow(int row) {
    int link = (int) (table.getValue(row, ORIGIN) >>> Integer.SIZE);
    return link == 0 ? row : link - 1;
  }

  private void setNextRow(int row, int nextRow) {
    int origin = (int) moveTo(row).getValue(ORIGIN);
    setValue(ORIGIN, ((nextRow + 1L) << Integer.SIZE) | origin);
  }

  private static boolean matchesPart(int first, int second) {
    return first == 0 || second == 0 || first == second;
  }

  private static long computeValue(PlannedRequest event) {
    return toTotal(Decimals.multiplyPrice(event.getPriceOrAmount(), event.getQuantity()));
  }

  private static long toTotal(long result) {
    return result == Decimals.INVALID ? UNKNOWN : result;
  }

  /** Records the eviction of that row. No row is vacant. */
  private void moveToOldestRow() {
    int ordinal = (int) settings.evictionOrdinal.get();
    moveTo(ordinal < table.getRowCount() ? ordinal : 0);
    settings.evictedSequence.set(Math.max(settings.evictedSequence.get(), getValue(SEQUENCE)));
    settings.evictionOrdinal.set(getRow() + 1L);
  }
}
