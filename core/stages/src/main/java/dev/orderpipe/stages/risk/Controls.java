package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.ControlField.COLLAR_BASIS_POINTS;
import static dev.orderpipe.stages.risk.ControlField.KILL_SWITCH;
import static dev.orderpipe.stages.risk.ControlField.MAX_DUPLICATES;
import static dev.orderpipe.stages.risk.ControlField.MAX_EXPOSURE;
import static dev.orderpipe.stages.risk.ControlField.MAX_PRICE_AGE_MILLIS;
import static dev.orderpipe.stages.risk.ControlField.MAX_QUANTITY;
import static dev.orderpipe.stages.risk.ControlField.MAX_VALUE;
import static dev.orderpipe.stages.risk.ControlField.VENUE_CONFIRMATION;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.ControlStateEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;
import java.util.Arrays;

/** The controls of the firm, and of each gateway, account and group that has any: one row each. */
final class Controls {
  /** The account, the group, the gateway ID, or {@link #FIRM_TARGET}. */
  private static final int TARGET = 0;

  private static final int SCOPE = 1;
  static final int KEY_COLUMN_COUNT = 2;
  static final int COLUMN_COUNT = ControlField.END_COLUMN;

  private static final long FIRM_TARGET = -1;
  private static final long DEFAULT_MAX_PRICE_AGE_MILLIS = 300_000;

  private static final int GROUP_CACHE_LENGTH = 4096;

  private final LongTable table;
  private final RowCursor cursor;
  private final RowCursor firm;

  private final Accounts accounts;
  private final Groups groups;
  private final FirmExposure firmExposure;
  private final BudgetDivision division;
  private final RiskSettings settings;

  // Derived from the table, so that an order searches only the scopes that have rows.
  private final int[] rowCountsByScope = new int[KillScope.GROUP.value() + 1];
  private int engagedSwitchCount;
  private boolean isEmpty;
  private boolean requiresConfirmation;
  private boolean hasAccountRows;
  private boolean hasGroupRows;
  private long firmBudget;

  // The order limits of the account of selectAccount, or else of the firm. 0 is not set.
  private long maxQuantity;
  private long maxValue;
  private long collarBasisPoints;
  private long maxDuplicates;

  /** By the low bits of a group's row: the row that the last search for its limit found. */
  private final int[] cachedGroupRows = new int[GROUP_CACHE_LENGTH];

  /** {@code table} has been loaded. */
  Controls(LongTable table, RiskState state) {
    this.table = table;
    cursor = table.createCursor();
    firm = table.createCursor();
    accounts = state.accounts;
    groups = state.groups;
    firmExposure = state.firm;
    division = state.division;
    settings = state.settings;
    for (int ordinal = 0; ordinal < table.getRowCount(); ordinal++) {
      if (cursor.moveTo(ordinal).getValue(TARGET) != 0) {
        countSelectedRow(1);
      }
    }
    updateDerivedValues();
  }

  /** {@code scope} is not {@code CLIENT}, and {@code target} is 0 for the firm. */
  Reason decideControl(KillScope scope, long target, ControlField field, long value) {
    Reason reason = checkTarget(scope, target, value != 0);
    if (reason == Reason.OK) {
      setField(scope, target, field, value);
    }
    return reason;
  }

  /** {@code target} is 0 for the firm. A value of {@link Limits#UNSPECIFIED} stays as it is. */
  Reason decideOrderLimit(
      long target, long maxQuantity, long maxValue, long collarBasisPoints, long maxDuplicates) {
    KillScope scope = target == 0 ? KillScope.FIRM : KillScope.ACCOUNT;
    ControlField[] fields = {MAX_QUANTITY, MAX_VALUE, COLLAR_BASIS_POINTS, MAX_DUPLICATES};
    long[] values = {maxQuantity, maxValue, collarBasisPoints, maxDuplicates};
    Reason reason = checkTarget(scope, target, Arrays.stream(values).anyMatch(value -> value > 0));
    for (int i = 0; i < fields.length && reason == Reason.OK; i++) {
      if (values[i] != Limits.UNSPECIFIED) {
        setField(scope, target, fields[i], values[i]);
      }
    }
    return reason;
  }

  /** Returns -1 if there is none. */
  long getFirmBudget() {
    return firmBudget;
  }

  /** {@code amount} is -1 for none. It is this partition's own, so it ends any division. */
  void setFirmBudget(long amount) {
    division.endDivision();
    setField(KillScope.FIRM, 0, MAX_EXPOSURE, amount + 1);
  }

  /** Returns false unless the occupied {@code row} was that of a moved account or group. */
  boolean removeMovedRow(int row) {
    if (!hasMoved(row)) {
      return false;
    }
    countSelectedRow(-1);
    table.removeRow(row);
    updateDerivedValues();
    return true;
  }

  int getCount() {
    return table.size();
  }

  int getRowCount(KillScope scope) {
    return rowCountsByScope[scope.value()];
  }

  int getEngagedSwitchCount() {
    return engagedSwitchCount;
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Returns whether any account may have a limit of duplicates. */
  boolean mayLimitDuplicates() {
    return MAX_DUPLICATES.read(firm) != 0 || getRowCount(KillScope.ACCOUNT) > 0;
  }

  boolean isFirmKilled() {
    return KILL_SWITCH.read(firm) != 0;
  }

  boolean requiresConfirmation() {
    return requiresConfirmation;
  }

  long getMaxPriceAgeMicros() {
    long millis = MAX_PRICE_AGE_MILLIS.read(firm);
    return 1000 * (millis == 0 ? DEFAULT_MAX_PRICE_AGE_MILLIS : millis);
  }

  /** Selects the limits of {@code target}, and returns whether a kill switch stops its order. */
  boolean selectAccount(long target, int sessionId) {
    boolean isAccountKilled = hasAccountRows && selectAccountRow(target);
    return engagedSwitchCount > 0
        && (isAccountKilled
            || isFirmKilled()
            || KILL_SWITCH.read(cursor.moveTo(findRow(KillScope.GATEWAY, sessionId))) != 0);
  }

  long getMaxQuantity() {
    return maxQuantity;
  }

  long getMaxValue() {
    return maxValue;
  }

  long getCollarBasisPoints() {
    return collarBasisPoints;
  }

  long getMaxDuplicates() {
    return maxDuplicates;
  }

  /** Returns whether the account in {@link Accounts} may add {@code value} to its exposure. */
  Reason checkExposure(long value) {
    if (hasGroupRows && accounts.hasGroup() && exceedsGroupLimit(value)) {
      return Reason.GROUP_LIMIT;
    }
    long budget = getFirmBudget();
    if (budget < 0) {
      return Reason.OK;
    }
    long unusedBudget = budget - firmExposure.getTotal();
    return value > unusedBudget || division.getReservedBudget() > unusedBudget - value
        ? Reason.FIRM_LIMIT
        : Reason.OK;
  }

  /** Omits the rows that a split has moved. */
  int findOccupiedOrdinal(int ordinal) {
    int row = table.findOccupiedOrdinal(ordinal);
    while (row != ABSENT && hasMoved(row)) {
      row = table.findOccupiedOrdinal(row + 1);
    }
    return row;
  }

  /** Encodes all fields except the cursor and the client. {@code ordinal} may be ABSENT. */
  void encodeControl(int ordinal, ControlStateEncoder state) {
    cursor.moveTo(ordinal);
    KillScope scope =
        ordinal == ABSENT ? KillScope.NULL_VAL : KillScope.get((short) cursor.getValue(SCOPE));
    long target = scope == KillScope.FIRM ? 0 : cursor.getValue(TARGET);
    state
        .scope(scope)
        .target(target)
        .engaged((byte) KILL_SWITCH.read(cursor))
        .maxQuantity(MAX_QUANTITY.read(cursor))
        .maxValue(MAX_VALUE.read(cursor))
        .collarBasisPoints((short) COLLAR_BASIS_POINTS.read(cursor))
        .maxDuplicates((short) MAX_DUPLICATES.read(cursor))
        .maxExposure(MAX_EXPOSURE.read(cursor) - 1)
        .exposure(
            switch (scope) {
              case FIRM -> firmExposure.getTotal();
              case GROUP -> groups.computeExposure(groups.findRow(target));
              default -> 0;
            })
        .ordersPerSecond(0)
        .venueConfirmation((byte) VENUE_CONFIRMATION.read(cursor))
        .maxPriceAgeMillis((int) MAX_PRICE_AGE_MILLIS.read(cursor));
  }

  private Reason checkTarget(KillScope scope, long target, boolean needsRow) {
    // These targets always get a row, so that a full table cannot prevent their kill switch.
    if (scope == KillScope.FIRM
        || scope == KillScope.GATEWAY
        || (scope == KillScope.ACCOUNT && accounts.hasRow(target))) {
      return Reason.OK;
    }
    if (scope == KillScope.ACCOUNT && !settings.hasNumberedAccount(target)) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    return needsRow && findRow(scope, target) == ABSENT && settings.isAtControlLimit()
        ? Reason.TOO_MANY_ACCOUNTS
        : Reason.OK;
  }

  private void setField(KillScope scope, long target, ControlField field, long value) {
    if (!cursor.moveTo(findRow(scope, target)).isAbsent()) {
      countSelectedRow(-1);
    } else if (value == 0) {
      return;
    } else {
      long[] columns = new long[COLUMN_COUNT];
      columns[TARGET] = toKey(scope, target);
      columns[SCOPE] = scope.value();
      cursor.moveTo(table.insertRow(columns));
    }
    field.write(cursor, value);
    if (hasAnyField()) {
      countSelectedRow(1);
    } else {
      table.removeRow(cursor.getRow());
    }
    updateDerivedValues();
  }

  /** Returns whether the account's kill switch is engaged. */
  private boolean selectAccountRow(long target) {
    cursor.moveTo(table.findRow(target, KillScope.ACCOUNT.value()));
    readOrderLimits();
    return KILL_SWITCH.read(cursor) != 0;
  }

  /** Each value of the row under the cursor replaces the firm's. */
  private void readOrderLimits() {
    maxQuantity = readOrderLimit(MAX_QUANTITY);
    maxValue = readOrderLimit(MAX_VALUE);
    collarBasisPoints = readOrderLimit(COLLAR_BASIS_POINTS);
    maxDuplicates = readOrderLimit(MAX_DUPLICATES);
  }

  private long readOrderLimit(ControlField field) {
    long limit = field.read(cursor);
    return limit != 0 ? limit : field.read(firm);
  }

  private boolean exceedsGroupLimit(long value) {
    Groups group = groups.selectRow(accounts.getGroupRow());
    RowCursor control = cursor;
    int index = group.getRow() & (GROUP_CACHE_LENGTH - 1);
    if (control.moveTo(cachedGroupRows[index]).getValue(TARGET) != group.getGroup()
        || control.getValue(SCOPE) != KillScope.GROUP.value()) {
      cachedGroupRows[index] = control.moveTo(findRow(KillScope.GROUP, group.getGroup())).getRow();
    }
    long limit = MAX_EXPOSURE.read(control);
    return limit != 0 && value > limit - 1 - group.getExposure();
  }

  private boolean hasMoved(int row) {
    long scope = cursor.moveTo(row).getValue(SCOPE);
    return (scope == KillScope.ACCOUNT.value() || scope == KillScope.GROUP.value())
        && settings.hasMoved(cursor.getValue(TARGET));
  }

  private boolean hasAnyField() {
    long bits = 0;
    for (int column = ControlField.FIRST_COLUMN; column < COLUMN_COUNT; column++) {
      bits |= cursor.getValue(column);
    }
    return bits != 0;
  }

  private void countSelectedRow(int difference) {
    rowCountsByScope[(int) cursor.getValue(SCOPE)] += difference;
    engagedSwitchCount += KILL_SWITCH.read(cursor) != 0 ? difference : 0;
  }

  private void updateDerivedValues() {
    firm.moveTo(findRow(KillScope.FIRM, 0));
    cursor.moveTo(ABSENT);
    readOrderLimits();
    firmBudget = MAX_EXPOSURE.read(firm) - 1;
    hasAccountRows = getRowCount(KillScope.ACCOUNT) > 0;
    hasGroupRows = getRowCount(KillScope.GROUP) > 0;
    isEmpty = table.size() == 0;
    requiresConfirmation = VENUE_CONFIRMATION.read(firm) != 0;
  }

  private int findRow(KillScope scope, long target) {
    return getRowCount(scope) == 0 ? ABSENT : table.findRow(toKey(scope, target), scope.value());
  }

  private static long toKey(KillScope scope, long target) {
    return scope == KillScope.FIRM ? FIRM_TARGET : target;
  }
}
