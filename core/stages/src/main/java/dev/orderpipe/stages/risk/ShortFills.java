package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.stages.table.LongTable;

/**
 * The recent fills that changed a short position, with the magnitudes of that change and of the
 * collateral's, which their busts reverse. Equal fills share a row. The getters return 0 if the
 * selected fill has no row.
 */
final class ShortFills extends RecentRows {
  // Column 0 is the key: a hash of the values that a bust repeats.
  private static final int MILLIONTHS = 1;
  private static final int COLLATERAL = 2;
  static final int COLUMN_COUNT = 3;

  private long selectedKey;

  ShortFills(LongTable table, RiskSettings settings) {
    super(table, settings.shortFillOrdinal);
  }

  /**
   * @param event a fill or its bust
   * @param symbolKey is from {@link Instruments#toRowKey}
   */
  void selectFill(PlannedRequest event, long symbolKey, boolean isBuy) {
    long valueHash = DuplicateWindows.hashValues(event, symbolKey, isBuy ? 1 : 0);
    selectedKey =
        BatchDigest.HASHER.hashLongLongLongToLong(
                valueHash, event.getKeyHigh(), event.getEpochDay())
            | 1;
    moveTo(table.findRow(selectedKey));
  }

  long getMillionths() {
    return getValue(MILLIONTHS);
  }

  /** {@code millionths} is at most {@link #getMillionths}. */
  long computeCollateralShare(long millionths) {
    return millionths == 0
        ? 0
        : Decimals.scaleDown(getValue(COLLATERAL), millionths, getMillionths());
  }

  /** If a sum overflows, the row keeps only this fill. */
  void addFill(long millionths, long collateral) {
    boolean keepsSums =
        !isAbsent() && ((getMillionths() + millionths) | (getValue(COLLATERAL) + collateral)) >= 0;
    if (isAbsent()) {
      acquireRow(selectedKey);
    }
    setValue(MILLIONTHS, millionths + (keepsSums ? getMillionths() : 0));
    setValue(COLLATERAL, collateral + (keepsSums ? getValue(COLLATERAL) : 0));
  }

  /** {@code millionths} is positive, and at most {@link #getMillionths}. */
  void subtractBust(long millionths) {
    addToValue(COLLATERAL, -computeCollateralShare(millionths));
    addToValue(MILLIONTHS, -millionths);
  }
}
