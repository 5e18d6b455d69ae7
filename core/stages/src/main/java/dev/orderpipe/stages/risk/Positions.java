package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * A cursor on a long or a short position of the account that is selected in {@link Accounts}.
 * Quantities are in millionths, and the getters return 0 if the position has no row.
 *
 * <p>A row exists while it has a quantity, or an order's row refers to it. Only those with a
 * quantity are in their account's list, so an order and its cancel change no neighbour.
 */
final class Positions extends RowCursor {
  /** See {@link #toRowKey}. */
  private static final int KEY = 0;

  private static final int QUANTITY = 1;
  private static final int TOTAL_CLAIM = 2;

  /** The claims reflect the {@link OrderExpiry} and the account's mass cancels through this. */
  private static final int UPDATE_SEQUENCE = 3;

  private static final int ORDER_COUNT = 4;
  private static final int COLLATERAL = 5;

  /** The previous row plus 1, above the next row plus 1. */
  private static final int LINKS = 6;

  private static final OrderSum CLAIM = new OrderSum(TOTAL_CLAIM, 7, 8);
  static final int COLUMN_COUNT = 9;

  private static final long NEXT_MASK = 0xffff_ffffL;

  private final Accounts accounts;
  private final Instruments instruments;
  private final OrderExpiry expiry;
  private final RiskSettings settings;
  private final RowCursor neighbour;

  Positions(LongTable table, RiskState state) {
    super(table);
    accounts = state.accounts;
    instruments = state.instruments;
    expiry = state.expiry;
    settings = state.settings;
    neighbour = table.createCursor();
  }

  static long toRowKey(int accountRow, int instrumentRow, boolean isShort) {
    return ((accountRow + 1L) << Integer.SIZE)
        | Integer.toUnsignedLong(instrumentRow << 1)
        | (isShort ? 1 : 0);
  }

  /**
   * Selects the position in the symbol that is selected in {@link Instruments}.
   *
   * @param candidateRow may be its row, or is {@link LongTable#ABSENT}
   */
  void selectPosition(boolean isShort, int candidateRow) {
    if (isShort) {
      selectShortPosition(candidateRow);
    } else {
      selectKey(toRowKey(accounts.getRow(), instruments.getRow(), false), candidateRow);
    }
  }

  /** Like {@link #selectPosition}. Returns whether the position has a row. */
  boolean selectShortPosition(int candidateRow) {
    if (accounts.hasShorted()) {
      selectKey(toRowKey(accounts.getRow(), instruments.getRow(), true), candidateRow);
    } else {
      moveTo(ABSENT);
    }
    return !isAbsent();
  }

  void selectRow(int row) {
    moveTo(row);
    updateClaimIfNeeded();
  }

  /** Returns whether the selected position and its symbol have their rows, or can get them. */
  boolean hasRoom(boolean mayUseReserve) {
    return !isAbsent()
        || (RiskSettings.hasRoom(table, settings.getMaxPositions(), mayUseReserve)
            && instruments.hasRoom(mayUseReserve));
  }

  /** Creates the selected position's row if needed. An order or a quantity must follow. */
  void ensureRow(boolean isShort) {
    if (isAbsent()) {
      int instrumentRow = instruments.ensureRow();
      instruments.addReferences(instrumentRow, 1);
      insertKey(toRowKey(accounts.getRow(), instrumentRow, isShort), 0);
      if (isShort) {
        accounts.markShorted();
      }
    }
  }

  /** Returns whether {@code row}, which may be any number, is in the selected account's list. */
  boolean isListedRow(int row) {
    return table.isRow(row)
        && moveTo(row).getValue(KEY) != 0
        && getAccountRow() == accounts.getRow()
        && getQuantity() != 0;
  }

  int getAccountRow() {
    return (int) (getValue(KEY) >>> Integer.SIZE) - 1;
  }

  int getInstrumentRow() {
    return (int) getValue(KEY) >>> 1;
  }

  boolean isShort() {
    return (getValue(KEY) & 1) != 0;
  }

  long getQuantity() {
    return getValue(QUANTITY);
  }

  long getClaim() {
    return getValue(TOTAL_CLAIM);
  }

  /** The result is negative after a load or a venue event has lowered a claimed position. */
  long getUnclaimedQuantity() {
    return getQuantity() - getClaim();
  }

  /** Changes no state, and needs only {@link #moveTo} before it. */
  long computeClaim(int lifetime) {
    long sequence = getValue(UPDATE_SEQUENCE);
    return sequence < accounts.getCloseSequence(getAccountRow())
        ? 0
        : CLAIM.computePart(this, expiry, sequence, lifetime);
  }

  long getCollateral() {
    return getValue(COLLATERAL);
  }

  /** Returns the collateral's share of {@code quantity}, or -1 if that does not fit. */
  long computeCollateralShare(long quantity) {
    return quantity == 0 ? 0 : Decimals.scaleDown(getCollateral(), quantity, getQuantity());
  }

  long getOrderCount() {
    return getValue(ORDER_COUNT);
  }

  int getNextRow() {
    return (int) getValue(LINKS) - 1;
  }

  int getPreviousRow() {
    return (int) (getValue(LINKS) >>> Integer.SIZE) - 1;
  }

  /** Follows {@link #selectRow}. */
  void addToClaim(int lifetime, long difference) {
    beginChange();
    endChange(
        writeValue(UPDATE_SEQUENCE, accounts.getLatestEventSequence())
            + writeSum(TOTAL_CLAIM, difference));
    if (lifetime != OrderExpiry.DAY) {
      CLAIM.addToPart(this, lifetime, difference);
    }
    Invariants.check(getClaim() >= 0, "a claim is not negative", getClaim(), difference);
  }

  /** Needs no selected account, and may remove the row. */
  void addToOrderCount(int difference) {
    addToValue(ORDER_COUNT, difference);
    removeIfUnused();
  }

  /** Also changes the account's exposure, and may remove the row. */
  void addToPosition(long quantityDifference, long collateralDifference) {
    boolean wasListed = getQuantity() != 0;
    addToValue(QUANTITY, quantityDifference);
    Invariants.check(getQuantity() >= 0, "a position is not negative", getQuantity(), getRow());
    if (collateralDifference != 0) {
      addToValue(COLLATERAL, collateralDifference);
      accounts.addToFilledExposure(collateralDifference);
    }
    if (!wasListed && getQuantity() != 0) {
      linkRow();
    } else if (wasListed && getQuantity() == 0) {
      unlinkRow();
    }
    removeIfUnused();
  }

  /** The key of a symbol without a row is that of no position. */
  private void selectKey(long key, int candidateRow) {
    if (moveTo(candidateRow).getValue(KEY) != key) {
      moveTo(table.findRow(key));
    }
    updateClaimIfNeeded();
  }

  private void updateClaimIfNeeded() {
    // Tests UPDATE_SEQUENCE < latestEventSequence && claim > 0 with one branch, because two would
    // be mispredicted.
    if (((getValue(UPDATE_SEQUENCE) - accounts.getLatestEventSequence()) & -getClaim()) < 0) {
      updateClaim();
    }
  }

  private void updateClaim() {
    long sequence = getValue(UPDATE_SEQUENCE);
    if (sequence < accounts.getCloseSequence()) {
      CLAIM.clear(this);
    }
    CLAIM.update(this, expiry, sequence);
    setValue(UPDATE_SEQUENCE, accounts.getLatestEventSequence());
  }

  private void removeIfUnused() {
    if ((getQuantity() | getOrderCount()) == 0) {
      removeRow();
    }
  }

  /** A row without a quantity has no links and no collateral, but may have stale claims. */
  private void removeRow() {
    int instrumentRow = getInstrumentRow();
    endChange(
        beginRemoval(table.hashKey(getValue(KEY)))
            + writeValue(TOTAL_CLAIM, 0)
            + writeValue(UPDATE_SEQUENCE, 0)
            + writeValue(CLAIM.earlyColumn(), 0)
            + writeValue(CLAIM.gtcColumn(), 0));
    instruments.addReferences(instrumentRow, -1);
  }

  private void linkRow() {
    int next = accounts.getFirstPositionRow();
    setValue(LINKS, next + 1L);
    setPreviousRow(next, getRow());
    accounts.setFirstPositionRow(getRow());
  }

  private void unlinkRow() {
    int next = getNextRow();
    int previous = getPreviousRow();
    setValue(LINKS, 0);
    setPreviousRow(next, previous);
    if (previous == ABSENT) {
      accounts.setFirstPositionRow(next);
    } else {
      neighbour.moveTo(previous);
      neighbour.setValue(LINKS, (neighbour.getValue(LINKS) & ~NEXT_MASK) | (next + 1L));
    }
  }

  private void setPreviousRow(int row, int previous) {
    if (row != ABSENT) {
      long next = neighbour.moveTo(row).getValue(LINKS) & NEXT_MASK;
      neighbour.setValue(LINKS, ((previous + 1L) << Integer.SIZE) | next);
    }
  }
}
