package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderExpiry.EARLY;
import static dev.orderpipe.stages.risk.OrderExpiry.GTC;
import static dev.orderpipe.stages.risk.OrderExpiry.LIFETIME_COUNT;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.stages.table.LongTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Recomputes every aggregate of the risk stage from the rows, and compares it with the stored one.
 * It takes time in proportion to all rows, and changes no state.
 */
final class RiskInvariants {
  private enum Aggregate {
    OPEN_VALUE,
    OPEN_COUNT,
    ORDERS_OF_LIFETIME,
    STALE_ORDERS,
    REPLACES,
    CLAIM,
    POSITION_ORDERS,
    LISTED_POSITIONS,
    COLLATERAL,
    SYMBOL_REFERENCES,
    LISTED_SYMBOLS,
    GROUP_EXPOSURE
  }

  private record Key(Aggregate aggregate, int row, int lifetime) {}

  private final Map<Key, Long> sums = new HashMap<>();
  private final RiskState state;
  private final Positions position;

  private RiskInvariants(RiskState state) {
    this.state = state;
    position = state.createPositionCursor();
  }

  /** Each pass adds to the sums that the later ones compare. */
  static void checkState(RiskState state) {
    RiskInvariants check = new RiskInvariants(state);
    check.checkOrders();
    check.checkPositions();
    check.checkInstruments();
    check.checkAccounts();
    check.checkGroups();
    if (!check.sums.isEmpty()) {
      throw new IllegalStateException("rows refer to absent ones: " + check.sums);
    }
  }

  private void checkOrders() {
    OpenOrders order = state.orders;
    for (int ordinal = 0; ordinal < order.getRowCount(); ordinal++) {
      if (order.moveToOrdinal(ordinal)) {
        Invariants.check(
            order.moveToPreviousRow(order.getAccountRow(), ordinal, ordinal + 1) == ordinal,
            "an order's tag is that of its account");
        addOrderReferences(order);
        if (order.isStale()) {
          addToSum(Aggregate.STALE_ORDERS, 0, 0, 1);
        } else {
          addOpenOrder(order);
        }
      }
    }
    compareSum(Aggregate.STALE_ORDERS, 0, 0, state.settings.staleOrderCount.get());
    compareSum(Aggregate.ORDERS_OF_LIFETIME, 0, EARLY, state.settings.earlyOrderCount.get());
    compareSum(Aggregate.ORDERS_OF_LIFETIME, 0, GTC, state.settings.gtcOrderCount.get());
    compareSum(Aggregate.REPLACES, 0, 0, state.replaces.getCount());
  }

  private void addOrderReferences(OpenOrders order) {
    if (order.getPositionRow() != ABSENT) {
      addToSum(Aggregate.POSITION_ORDERS, order.getPositionRow(), 0, 1);
    } else if (order.getSymbolCode() < 0) {
      addToSum(Aggregate.SYMBOL_REFERENCES, (int) order.getSymbolCode(), 0, 1);
    }
    Replaces replace = state.replaces;
    for (int row = order.getReplaceRow(); row != ABSENT; row = replace.getPreviousRow()) {
      Invariants.check(
          replace.selectRow(row).getOrderRowKey() == order.getRowKey(),
          "a replace names its order");
      addToSum(Aggregate.REPLACES, 0, 0, 1);
    }
  }

  private void addOpenOrder(OpenOrders order) {
    int lifetime = order.getLifetime();
    addToSum(Aggregate.OPEN_VALUE, order.getAccountRow(), lifetime, order.computeReservedValue());
    addToSum(Aggregate.OPEN_COUNT, order.getAccountRow(), lifetime, 1);
    addToSum(Aggregate.CLAIM, order.getPositionRow(), lifetime, order.computeClaim());
    addToSum(Aggregate.ORDERS_OF_LIFETIME, 0, lifetime, lifetime == OrderExpiry.DAY ? 0 : 1);
  }

  private void checkPositions() {
    LongTable table = state.tables.positions();
    for (int ordinal = table.findOccupiedOrdinal(0);
        ordinal != ABSENT;
        ordinal = table.findOccupiedOrdinal(ordinal + 1)) {
      int row = position.moveTo(ordinal).getRow();
      Invariants.check(
          (position.getQuantity() > 0
                  || (position.getOrderCount() > 0 && position.getCollateral() == 0))
              && (position.isShort() || position.getCollateral() == 0),
          "a position's row is in use, and only a short quantity has collateral");
      compareSum(Aggregate.POSITION_ORDERS, row, 0, position.getOrderCount());
      for (int lifetime = 0; lifetime < LIFETIME_COUNT; lifetime++) {
        compareSum(Aggregate.CLAIM, row, lifetime, position.computeClaim(lifetime));
      }
      int accountRow = position.getAccountRow();
      addToSum(Aggregate.COLLATERAL, accountRow, 0, position.getCollateral());
      addToSum(Aggregate.LISTED_POSITIONS, accountRow, 0, Long.signum(position.getQuantity()));
      addToSum(Aggregate.SYMBOL_REFERENCES, position.getInstrumentRow(), 0, 1);
    }
  }

  private void checkInstruments() {
    Instruments symbol = state.instruments;
    for (int ordinal = 0; ordinal < symbol.getRowCount(); ordinal++) {
      symbol.moveTo(ordinal);
      compareSum(Aggregate.SYMBOL_REFERENCES, symbol.getRow(), 0, symbol.getReferenceCount());
      addToSum(Aggregate.LISTED_SYMBOLS, 0, 0, symbol.isListed() ? 1 : 0);
    }
    compareSum(Aggregate.LISTED_SYMBOLS, 0, 0, state.settings.listedCount.get());
  }

  private void checkAccounts() {
    Accounts account = state.accounts;
    long firmExposure = 0;
    for (int ordinal = 0; ordinal < account.getRowCount(); ordinal++) {
      if (!account.moveToOccupiedRow(ordinal)) {
        continue;
      }
      int row = account.getRow();
      for (int lifetime = 0; lifetime < LIFETIME_COUNT; lifetime++) {
        compareSum(Aggregate.OPEN_VALUE, row, lifetime, account.computeOpenValue(lifetime));
        compareSum(Aggregate.OPEN_COUNT, row, lifetime, account.computeOpenOrderCount(lifetime));
      }
      compareSum(Aggregate.COLLATERAL, row, 0, account.isCash() ? account.getFilledExposure() : 0);
      compareSum(Aggregate.LISTED_POSITIONS, row, 0, countListedPositions(account));
      long exposure = account.computeExposure();
      addToSum(
          Aggregate.GROUP_EXPOSURE, account.getGroupRow(), 0, account.hasGroup() ? exposure : 0);
      firmExposure += Math.min(exposure, Long.MAX_VALUE - firmExposure);
    }
    Invariants.check(
        firmExposure == state.firm.getTotal(),
        "the firm's exposure is that of the accounts",
        firmExposure,
        state.firm.getTotal());
  }

  private int countListedPositions(Accounts account) {
    int count = 0;
    int previous = ABSENT;
    for (int row = account.getFirstPositionRow(); row != ABSENT; row = position.getNextRow()) {
      Invariants.check(
          position.isListedRow(row) && position.getPreviousRow() == previous,
          "an account's list links its positions in both directions");
      previous = row;
      count++;
    }
    return count;
  }

  private void checkGroups() {
    for (int row = 0; row < state.tables.groups().getRowCount(); row++) {
      boolean isOccupied = state.groups.moveTo(row).getValue(0) != 0;
      compareSum(
          Aggregate.GROUP_EXPOSURE, row, 0, isOccupied ? state.groups.computeExposure(row) : 0);
    }
  }

  private void addToSum(Aggregate aggregate, int row, int lifetime, long value) {
    if (value != 0) {
      sums.merge(new Key(aggregate, row, lifetime), value, Long::sum);
    }
  }

  private void compareSum(Aggregate aggregate, int row, int lifetime, long stored) {
    Key key = new Key(aggregate, row, lifetime);
    long recomputed = Objects.requireNonNullElse(sums.remove(key), 0L);
    if (stored != recomputed) {
      throw new IllegalStateException(key + " is " + stored + ", but its rows have " + recomputed);
    }
  }
}
