package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.Partitions;
import dev.orderpipe.stages.table.LongTable;
import java.util.Arrays;

/** The risk stage's logged settings and its other scalar state. */
final class RiskSettings {
  // The limits of the other tables follow those of the open orders and the accounts.

  /** For the fill totals and the instruments. */
  static final int OPEN_ORDERS_PER_SIDE_ROW = 8;

  /** For the replaces and the windows of duplicates. */
  static final int OPEN_ORDERS_PER_RARE_ROW = 16;

  static final int OPEN_ORDERS_PER_POSITION = 8;
  static final int POSITIONS_PER_ACCOUNT = 2;
  static final int ACCOUNTS_PER_GROUP = 16;

  /**
   * The controls get one row per this many accounts. Further ones reduce the limit of positions.
   */
  static final int ACCOUNTS_PER_CONTROL = 8;

  private static final int MIN_FILL_TOTALS = 1024;
  static final int MIN_ROW_LIMIT = 16_384;

  /** Venue events may exceed a limit by this fraction of it. */
  private static final int RESERVE_DIVISOR = 16;

  static final double RESERVE_FACTOR = 1 + 1.0 / RESERVE_DIVISOR;

  private final LongTable positions;
  private final LongTable controls;

  final Setting partition;
  final Setting partitionCount;
  final Setting accountCount;
  final Setting maxOpenOrders;

  /** The limit of the funded accounts. 0 is no limit. */
  final Setting maxAccountRows;

  // OrderExpiry
  final Setting currentDay;
  final Setting daySequence;
  final Setting[] closeSequences = new Setting[OrderExpiry.LIFETIME_COUNT];
  final Setting[] recallSequences = new Setting[OrderExpiry.LIFETIME_COUNT];

  // OpenOrders and OrderSweeper
  final Setting staleOrderCount;
  final Setting earlyOrderCount;
  final Setting gtcOrderCount;
  final Setting sweepOrdinal;
  final Setting droppedRowCount;

  // FillTotals
  final Setting evictionOrdinal;
  final Setting evictedSequence;
  final Setting dayFillTotalCount;

  /** The number of listed {@link Instruments}. */
  final Setting listedCount;

  /** Of {@link DuplicateWindows}. */
  final Setting duplicateOrdinal;

  /** Of {@link ShortFills}. */
  final Setting shortFillOrdinal;

  /** Of {@link FormerNames}. */
  final Setting formerNameOrdinal;

  // The hashes that splits have left to this partition. The last one is stored as its complement.
  private final Setting firstHash;
  private final Setting lastHashComplement;

  // SplitSweeper
  final Setting splitPhase;
  final Setting splitRow;

  // BudgetDivision
  final Setting isDividingBudget;
  final Setting siblingBudget;
  final Setting withheldBudget;
  final Setting[] forkCloseSequences = new Setting[OrderExpiry.LIFETIME_COUNT];

  private HashRange range;

  /** {@code tables} have been loaded. */
  RiskSettings(RiskTables tables) {
    LongTable table = tables.settings();
    positions = tables.positions();
    controls = tables.controls();
    partition = new Setting(table, 1);
    partitionCount = new Setting(table, 2);
    accountCount = new Setting(table, 3);
    maxOpenOrders = new Setting(table, 4);
    maxAccountRows = new Setting(table, 5);
    currentDay = new Setting(table, 6);
    daySequence = new Setting(table, 7);
    listedCount = new Setting(table, 8);
    duplicateOrdinal = new Setting(table, 9);
    staleOrderCount = new Setting(table, 10);
    earlyOrderCount = new Setting(table, 11);
    sweepOrdinal = new Setting(table, 12);
    droppedRowCount = new Setting(table, 39);
    evictionOrdinal = new Setting(table, 13);
    evictedSequence = new Setting(table, 14);
    dayFillTotalCount = new Setting(table, 15);
    gtcOrderCount = new Setting(table, 16);
    Arrays.setAll(closeSequences, lifetime -> new Setting(table, 17 + lifetime));
    Arrays.setAll(recallSequences, lifetime -> new Setting(table, 20 + lifetime));
    shortFillOrdinal = new Setting(table, 23);
    formerNameOrdinal = new Setting(table, 24);
    firstHash = new Setting(table, 40);
    lastHashComplement = new Setting(table, 41);
    splitPhase = new Setting(table, 42);
    splitRow = new Setting(table, 43);
    isDividingBudget = new Setting(table, 44);
    siblingBudget = new Setting(table, 45);
    withheldBudget = new Setting(table, 46);
    Arrays.setAll(forkCloseSequences, lifetime -> new Setting(table, 47 + lifetime));
    range = new HashRange(firstHash.get(), ~lastHashComplement.get());
  }

  static boolean hasRoom(LongTable table, long limit, boolean mayUseReserve) {
    return table.size() < limit + (mayUseReserve ? limit / RESERVE_DIVISOR : 0);
  }

  /** Returns whether {@code account} exists in this partition without being opened. */
  boolean hasNumberedAccount(long account) {
    return account >= 1 && account <= accountCount.get() && isInPartition(account);
  }

  boolean isInPartition(long account) {
    return Partitions.getPartition(account, (int) partitionCount.get()) == partition.get()
        && !hasMoved(account);
  }

  /** Returns whether a split has given this account or group to another partition. */
  boolean hasMoved(long account) {
    return !range.containsAccount(account);
  }

  void setRange(HashRange range) {
    this.range = range;
    firstHash.set(range.firstHash());
    lastHashComplement.set(~range.lastHash());
  }

  /** Returns whether the table of accounts may not grow any further. */
  boolean isAtAccountRowLimit(LongTable table) {
    return maxAccountRows.get() != 0 && table.size() >= maxAccountRows.get();
  }

  long getMaxFillTotals() {
    return Math.max(MIN_FILL_TOTALS, maxOpenOrders.get() / OPEN_ORDERS_PER_SIDE_ROW);
  }

  long getMaxInstruments() {
    return Math.max(MIN_ROW_LIMIT, maxOpenOrders.get() / OPEN_ORDERS_PER_SIDE_ROW);
  }

  long getMaxReplaces() {
    return Math.max(MIN_ROW_LIMIT, maxOpenOrders.get() / OPEN_ORDERS_PER_RARE_ROW);
  }

  long getMaxWindows() {
    return getMaxReplaces();
  }

  /**
   * The controls' allocated rows beyond their own share reduce this limit, including vacant rows.
   */
  long getMaxPositions() {
    return countSharedRows() - Math.max(0, controls.getRowCount() - countOwnControlRows());
  }

  /** Returns 0 if there is no limit. */
  long getMaxControls() {
    long unusedRows = Math.max(0, countSharedRows() - positions.getRowCount());
    return Math.min(maxAccountRows.get(), countOwnControlRows() + unusedRows);
  }

  boolean isAtControlLimit() {
    return maxAccountRows.get() != 0 && controls.size() >= getMaxControls();
  }

  long getMaxGroups() {
    return Math.max(MIN_ROW_LIMIT, maxAccountRows.get() / ACCOUNTS_PER_GROUP);
  }

  /** Returns the rows for the positions, and for the controls beyond their own rows. */
  private long countSharedRows() {
    return Math.max(
        MIN_ROW_LIMIT,
        maxOpenOrders.get() / OPEN_ORDERS_PER_POSITION
            + maxAccountRows.get() * POSITIONS_PER_ACCOUNT);
  }

  private long countOwnControlRows() {
    return Math.max(MIN_ROW_LIMIT, maxAccountRows.get() / ACCOUNTS_PER_CONTROL);
  }
}
