package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.stages.table.LongTable;

/**
 * Removes the accounts that a split has moved to another partition, with their orders, positions,
 * groups and controls. No request names them any more. Its steps depend on the sequence numbers,
 * and not on the batches. See journal/split-sweep.md.
 */
final class SplitSweeper {
  // A step's work. Reading a row that stays costs 1.
  private static final int STEP_COST = 512;
  private static final int REMOVAL_COST = 16;

  private static final int BURST_COST = 8 * STEP_COST;

  /** The work at the split's own record, which completes the sweep of a small partition. */
  private static final int FIRST_STEP_COST = 32 * STEP_COST;

  /**
   * Each phase visits one table from its last row down, because a table that shrinks moves rows to
   * lower ones. The ordinals are part of the snapshot format.
   */
  private enum Phase {
    IDLE,
    EXPOSURES,
    ORDERS,
    ACCOUNTS,
    GROUPS,
    CONTROLS
  }

  private static final Phase[] PHASES = Phase.values();

  private final RiskState state;
  private final RiskSettings settings;
  private final Accounts accounts;
  private final BudgetDivision division;
  private final Positions position;

  SplitSweeper(RiskState state) {
    this.state = state;
    settings = state.settings;
    accounts = state.accounts;
    division = state.division;
    position = state.createPositionCursor();
  }

  /** Starts any unfinished sweep again. */
  void beginSweep(SplitCommit split, long sequence) {
    settings.setRange(split.getOwnedRange());
    long budget = state.controls.getFirmBudget();
    if (budget >= 0) {
      division.beginDivision(budget, state.firm.getTotal(), split.isChild());
    }
    beginPhase(Phase.EXPOSURES);
    sweepRows(FIRST_STEP_COST, sequence);
  }

  /** Follows {@link OrderSweeper#runStep}. */
  void runStep(long sequence) {
    sweepRows(STEP_COST, sequence);
  }

  /**
   * Precedes a query of the controls, with which an operator ends the sweep of an idle partition.
   */
  void runBurst(long sequence) {
    sweepRows(BURST_COST, sequence);
  }

  private void sweepRows(int maxCost, long sequence) {
    for (int cost = 0; cost < maxCost && settings.splitPhase.get() != 0; ) {
      Phase phase = PHASES[(int) settings.splitPhase.get()];
      int row = (int) Math.min(settings.splitRow.get(), getTable(phase).getRowCount());
      while (cost < maxCost && row > 0) {
        if (removePart(phase, row - 1, sequence)) {
          cost += REMOVAL_COST;
        } else {
          cost++;
          row--;
        }
      }
      settings.splitRow.set(row);
      if (row == 0) {
        endPhase(phase);
      }
    }
  }

  /** Returns false if {@code row} has nothing left that {@code phase} removes. */
  private boolean removePart(Phase phase, int row, long sequence) {
    long key = getTable(phase).getValue(row, 0);
    if (key == 0) {
      return false;
    }
    return switch (phase) {
      case EXPOSURES -> settings.hasMoved(key) && removeExposure(row, sequence);
      case ORDERS -> removeStaleOrder(row, sequence);
      case CONTROLS -> state.controls.removeMovedRow(row);
      default -> settings.hasMoved(key) && removeRow(phase, row);
    };
  }

  /** Closes the account's orders, or else removes one position, or else its filled exposure. */
  private boolean removeExposure(int row, long sequence) {
    accounts.moveTo(row);
    division.transferOpenValue(accounts);
    accounts.selectRow(row);
    long filledExposure = accounts.getFilledExposure();
    if (accounts.getOpenOrderCount() > 0) {
      state.orders.endAccountOrders(sequence, /* isRecall= */ false);
    } else if (accounts.getFirstPositionRow() != ABSENT) {
      position.selectRow(accounts.getFirstPositionRow());
      position.addToPosition(-position.getQuantity(), -position.getCollateral());
    } else if (filledExposure > 0) {
      accounts.addToFilledExposure(-filledExposure);
    } else {
      return false;
    }
    division.transferFilledExposure(filledExposure - accounts.getFilledExposure());
    return true;
  }

  private boolean removeStaleOrder(int row, long sequence) {
    OpenOrders orders = state.orders;
    orders.moveTo(row);
    boolean isStale = orders.isStale();
    if (isStale) {
      orders.removeStaleRow(row, orders.hashKey(orders.getRowKey()), sequence);
    }
    return isStale;
  }

  private boolean removeRow(Phase phase, int row) {
    if (phase == Phase.ACCOUNTS) {
      accounts.moveTo(row);
      accounts.removeSelectedRow();
    } else {
      getTable(phase).removeRow(row);
    }
    return true;
  }

  @SuppressWarnings("EnumOrdinal")
  private void endPhase(Phase phase) {
    if (division.isActive()) {
      state.controls.setFirmBudget(division.computeOwnBudget(state.controls.getFirmBudget()));
    }
    beginPhase(PHASES[(phase.ordinal() + 1) % PHASES.length]);
  }

  @SuppressWarnings("EnumOrdinal")
  private void beginPhase(Phase phase) {
    settings.splitPhase.set(phase.ordinal());
    settings.splitRow.set(getTable(phase).getRowCount());
  }

  private LongTable getTable(Phase phase) {
    return switch (phase) {
      case ORDERS -> state.tables.orders();
      case GROUPS -> state.tables.groups();
      case CONTROLS -> state.tables.controls();
      default -> state.tables.accounts();
    };
  }
}
