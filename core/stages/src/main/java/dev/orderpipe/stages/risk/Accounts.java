package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderExpiry.DAY;
import static dev.orderpipe.stages.risk.OrderExpiry.LIFETIME_COUNT;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.stages.table.LoadQueue;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;
import dev.orderpipe.stages.table.Slabs;
import dev.orderpipe.storage.block.RawMemory;

/**
 * The rows of the accounts that were opened or changed, with a cursor on the account that was
 * selected last. The getters return 0 if that has no row. Only a split removes a row. Each change
 * of an exposure also reaches the account's group and the firm.
 *
 * <p>Invariants: no part of an exposure is negative, the exposures of an account and of a group fit
 * a long, and the open value is 0 if the count of open orders is.
 */
final class Accounts extends RowCursor {
  private static final int ACCOUNT = 0;
  private static final int BALANCE = 1;

  /** In a cash account, the collateral of its short positions. */
  private static final int FILLED_EXPOSURE = 2;

  private static final int TOTAL_VALUE = 3;
  private static final int TOTAL_COUNT = 4;

  /** The latest event of the {@link OrderExpiry} that the sums reflect. */
  private static final int UPDATE_SEQUENCE = 5;

  /** The account's orders with a lower sequence number are closed. */
  private static final int CLOSE_SEQUENCE = 6;

  /** From the lowest bit: flags, the group's row plus 1, and the first position's row plus 1. */
  private static final int ATTRIBUTES = 7;

  // Most requests read none of the remaining columns.
  private static final OrderSum OPEN_VALUE = new OrderSum(TOTAL_VALUE, 8, 9);
  private static final OrderSum OPEN_COUNT = new OrderSum(TOTAL_COUNT, 10, 11);
  private static final int RECALL_SEQUENCE = 12;
  static final int COLUMN_COUNT = 13;

  private static final long STATUS_MASK = 3;
  private static final long IS_OPENED = 1 << 2;
  private static final long IS_CASH = 1 << 3;

  /** Set once the account has had a short position, so that a buy searches for one. */
  private static final long HAS_SHORTED = 1 << 4;

  /** Without it, {@link #RECALL_SEQUENCE} is 0, and its cache line is not read. */
  private static final long HAS_RECALLED = 1 << 5;

  private static final int GROUP_SHIFT = 6;
  private static final int POSITION_SHIFT = 33;
  private static final long GROUP_MASK = (1L << POSITION_SHIFT) - (1L << GROUP_SHIFT);

  private static final int CACHED_ACCOUNT_COUNT = 1 << 16;

  /**
   * The address of an int per small account number: its row plus 1. It is smaller than the index.
   */
  private final long cachedRows;

  private final RiskSettings settings;
  private final OrderExpiry expiry;
  private final Groups groups;
  private final FirmExposure firm;
  private final long[] newRow = new long[COLUMN_COUNT];

  /** Adds the loaded rows to {@code firm}. */
  Accounts(
      LongTable table,
      Slabs rowCache,
      RiskSettings settings,
      OrderExpiry expiry,
      Groups groups,
      FirmExposure firm) {
    super(table);
    cachedRows = rowCache.requireContiguousBytes(CACHED_ACCOUNT_COUNT * Integer.BYTES);
    this.settings = settings;
    this.expiry = expiry;
    this.groups = groups;
    this.firm = firm;
    for (int row = 0; row < getRowCount(); row++) {
      moveTo(row);
      cacheRow(getAccount(), getRow());
      firm.add(FirmExposure.FILLED, getFilledExposure());
      for (int lifetime = 0; getValue(TOTAL_VALUE) != 0 && lifetime < LIFETIME_COUNT; lifetime++) {
        firm.add(lifetime, computeOpenValue(lifetime));
      }
    }
  }

  int getCount() {
    return table.size();
  }

  int getRowCount() {
    return table.getRowCount();
  }

  /**
   * Returns whether {@code row} is occupied. It changes no state, so of the sums only the {@code
   * compute} methods are then current.
   */
  boolean moveToOccupiedRow(int row) {
    return moveTo(row).getValue(ACCOUNT) != 0;
  }

  /**
   * Returns whether {@code account} exists, with or without a row.
   *
   * @param candidateRow is probably the account's row, or is {@link LongTable#ABSENT}
   */
  boolean selectAccount(long account, int candidateRow) {
    moveTo(candidateRow);
    return (candidateRow != ABSENT
            && getValue(ACCOUNT) == account
            && getValue(UPDATE_SEQUENCE) == expiry.getLatestEventSequence())
        || findAndUpdateAccount(account);
  }

  void selectRow(int row) {
    selectAccount(table.getValue(row, ACCOUNT), row);
  }

  /** Adds what {@link #findCandidateRow} reads, and returns its {@code hash}. */
  int addLookup(LoadQueue loads, long account) {
    if (isCached(account)) {
      loads.addAddress(cachedRows + account * Integer.BYTES);
      return 0;
    }
    int hash = table.hashKey(account);
    loads.addGroup(table, hash);
    return hash;
  }

  /** See {@link LongTable#findCandidateRow}. */
  int findCandidateRow(long account, int hash) {
    return isCached(account)
        ? RawMemory.getInt(cachedRows + account * Integer.BYTES) - 1
        : table.findCandidateRow(hash);
  }

  boolean hasRow(long account) {
    return table.findRow(account) != ABSENT;
  }

  /** Returns false if the selected {@code account} has no row, and a table is full. */
  boolean ensureRow(long account) {
    if (isAbsent() && !settings.isAtAccountRowLimit(table) && hasRoomForGroup(account)) {
      insertRow(account);
    }
    return !isAbsent();
  }

  /** Adds and selects {@code account}, regardless of the limits. */
  void insertRow(long account) {
    long group = AccountIds.getGroup(account);
    int groupRow = group == AccountIds.NO_GROUP ? ABSENT : groups.findRow(group);
    if (group != AccountIds.NO_GROUP && groupRow == ABSENT) {
      groupRow = groups.insertRow(group);
    }
    newRow[ACCOUNT] = account;
    newRow[UPDATE_SEQUENCE] = expiry.getLatestEventSequence();
    newRow[ATTRIBUTES] = (groupRow + 1L) << GROUP_SHIFT;
    moveTo(table.insertRow(newRow));
    cacheRow(account, getRow());
  }

  /** Requires that no order or position refers to the row. */
  void removeSelectedRow() {
    cacheRow(getAccount(), ABSENT);
    table.removeRow(getRow());
  }

  long getAccount() {
    return getValue(ACCOUNT);
  }

  boolean isOpened() {
    return hasAttribute(IS_OPENED);
  }

  boolean isCash() {
    return hasAttribute(IS_CASH);
  }

  AccountType getType() {
    return isCash() ? AccountType.CASH : AccountType.CREDIT;
  }

  void openAccount(AccountType type) {
    setAttributes(IS_OPENED | IS_CASH, IS_OPENED | (type == AccountType.CASH ? IS_CASH : 0));
  }

  boolean isActive() {
    return !hasAttribute(STATUS_MASK);
  }

  AccountStatus getStatus() {
    return AccountStatus.get((int) (getValue(ATTRIBUTES) & STATUS_MASK));
  }

  void setStatus(AccountStatus status) {
    setAttributes(STATUS_MASK, status.value());
  }

  boolean hasShorted() {
    return hasAttribute(HAS_SHORTED);
  }

  void markShorted() {
    setAttributes(HAS_SHORTED, HAS_SHORTED);
  }

  boolean hasGroup() {
    return hasAttribute(GROUP_MASK);
  }

  int getGroupRow() {
    return (int) ((getValue(ATTRIBUTES) & GROUP_MASK) >>> GROUP_SHIFT) - 1;
  }

  int getFirstPositionRow() {
    return (int) (getValue(ATTRIBUTES) >>> POSITION_SHIFT) - 1;
  }

  void setFirstPositionRow(int row) {
    setAttributes(-1L << POSITION_SHIFT, (row + 1L) << POSITION_SHIFT);
  }

  long getBalance() {
    return getValue(BALANCE);
  }

  void setBalance(long balance) {
    setValue(BALANCE, balance);
  }

  /** Returns whether the balance stays within plus and minus {@link Long#MAX_VALUE}. */
  boolean canAddToBalance(long difference) {
    return difference > 0
        ? getBalance() <= Long.MAX_VALUE - difference
        : getBalance() >= -Long.MAX_VALUE - difference;
  }

  long getExposure() {
    return getFilledExposure() + getValue(TOTAL_VALUE);
  }

  long getFilledExposure() {
    return getValue(FILLED_EXPOSURE);
  }

  /** {@code amount} is positive. */
  boolean isAvailable(long amount) {
    return amount <= getBalance() && getBalance() - amount >= getExposure();
  }

  /** Returns whether the exposures of the account and its group then still fit a long. */
  boolean canAddToExposure(long difference) {
    long exposure = hasGroup() ? groups.selectRow(getGroupRow()).getExposure() : getExposure();
    return difference <= Long.MAX_VALUE - exposure;
  }

  long getOpenOrderCount() {
    return getValue(TOTAL_COUNT);
  }

  long computeOpenOrderCount(int lifetime) {
    return OPEN_COUNT.computePart(this, expiry, getValue(UPDATE_SEQUENCE), lifetime);
  }

  long computeOpenValue(int lifetime) {
    return OPEN_VALUE.computePart(this, expiry, getValue(UPDATE_SEQUENCE), lifetime);
  }

  /** Returns the open value under earlier thresholds, since which the row has not been selected. */
  long computeEarlierOpenValue(Setting[] closeSequences) {
    long sum = 0;
    for (int lifetime = 0; lifetime < LIFETIME_COUNT; lifetime++) {
      boolean isClosed = getValue(UPDATE_SEQUENCE) < closeSequences[lifetime].get();
      sum += isClosed ? 0 : OPEN_VALUE.getPart(this, lifetime);
    }
    return sum;
  }

  long computeExposure() {
    return getFilledExposure() + OPEN_VALUE.computeTotal(this, expiry, getValue(UPDATE_SEQUENCE));
  }

  /** Returns the sequence number of the latest event that may have closed the account's orders. */
  long getLatestEventSequence() {
    return Math.max(getValue(UPDATE_SEQUENCE), getValue(CLOSE_SEQUENCE));
  }

  long getCloseSequence() {
    return getValue(CLOSE_SEQUENCE);
  }

  long getCloseSequence(int row) {
    return table.getValue(row, CLOSE_SEQUENCE);
  }

  void setCloseSequence(long sequence) {
    setValue(CLOSE_SEQUENCE, sequence);
  }

  long getRecallSequence() {
    return hasAttribute(HAS_RECALLED) ? getValue(RECALL_SEQUENCE) : 0;
  }

  void setRecallSequence(long sequence) {
    setValue(RECALL_SEQUENCE, sequence);
    setAttributes(HAS_RECALLED, HAS_RECALLED);
  }

  void addToFilledExposure(long difference) {
    addToValue(FILLED_EXPOSURE, difference);
    Invariants.check(
        (getFilledExposure() | getExposure()) >= 0,
        "an exposure is not negative",
        getFilledExposure(),
        difference);
    firm.add(FirmExposure.FILLED, difference);
    addToGroup(FirmExposure.FILLED, difference);
  }

  void addToDayOrders(long countDifference, long valueDifference) {
    addToTotals(countDifference, valueDifference);
    firm.addToTotal(valueDifference);
    addToGroup(DAY, valueDifference);
  }

  /** {@code lifetime} is not {@code DAY}. */
  void addToLastingOrders(long countDifference, long valueDifference, int lifetime) {
    addToTotals(countDifference, valueDifference);
    OPEN_VALUE.addToPart(this, lifetime, valueDifference);
    OPEN_COUNT.addToPart(this, lifetime, countDifference);
    firm.add(lifetime, valueDifference);
    addToGroup(lifetime, valueDifference);
  }

  /** Changes no state. */
  void visitAccount(AccountVisitor visitor) {
    visitor.visitAccount(
        getAccount(),
        getType(),
        getStatus(),
        getBalance(),
        computeExposure(),
        getFilledExposure(),
        OPEN_COUNT.computeTotal(this, expiry, getValue(UPDATE_SEQUENCE)));
  }

  private void addToTotals(long countDifference, long valueDifference) {
    beginChange();
    endChange(writeSum(TOTAL_VALUE, valueDifference) + writeSum(TOTAL_COUNT, countDifference));
    checkSums(getValue(TOTAL_COUNT), getValue(TOTAL_VALUE));
  }

  private void addToGroup(int part, long difference) {
    if (hasGroup()) {
      groups.selectRow(getGroupRow()).addToExposure(part, difference);
    }
  }

  private boolean findAndUpdateAccount(long account) {
    if (getValue(ACCOUNT) != account) {
      moveTo(table.findRow(account));
    }
    if (isAbsent()) {
      return settings.hasNumberedAccount(account);
    }
    long sequence = getValue(UPDATE_SEQUENCE);
    if (sequence != expiry.getLatestEventSequence()) {
      OPEN_VALUE.update(this, expiry, sequence);
      OPEN_COUNT.update(this, expiry, sequence);
      setValue(UPDATE_SEQUENCE, expiry.getLatestEventSequence());
    }
    return true;
  }

  private boolean hasRoomForGroup(long account) {
    long group = AccountIds.getGroup(account);
    return group == AccountIds.NO_GROUP
        || groups.getCount() < settings.getMaxGroups()
        || groups.findRow(group) != ABSENT;
  }

  private boolean hasAttribute(long mask) {
    return (getValue(ATTRIBUTES) & mask) != 0;
  }

  private void setAttributes(long mask, long bits) {
    setValue(ATTRIBUTES, (getValue(ATTRIBUTES) & ~mask) | bits);
  }

  private void cacheRow(long account, int row) {
    if (isCached(account)) {
      RawMemory.putInt(cachedRows + account * Integer.BYTES, row + 1);
    }
  }

  private static boolean isCached(long account) {
    return (account & -CACHED_ACCOUNT_COUNT) == 0;
  }

  private static void checkSums(long count, long value) {
    // The sign bit of the last term is set if count is 0 and value is positive.
    Invariants.check(
        (value | count | ((count - 1) & -value)) >= 0,
        "an account's open value agrees with its count of open orders",
        value,
        count);
  }
}
