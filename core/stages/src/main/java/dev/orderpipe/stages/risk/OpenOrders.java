package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderExpiry.DAY;
import static dev.orderpipe.stages.risk.OrderExpiry.EARLY;
import static dev.orderpipe.stages.risk.OrderExpiry.LIFETIME_COUNT;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.OrderValues;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.risk.FillTotals.Origin;
import dev.orderpipe.stages.table.LongTable;

/**
 * Finds the open orders of the account that is selected in {@link Accounts} by their names, and
 * changes them together with the sums of their account and position.
 *
 * <p>A mass cancel and an end of day visit no order, and leave <i>stale</i> rows. A stale row is
 * removed when one of its names is next used, or by the {@link OrderSweeper}.
 */
final class OpenOrders extends OrderRows {
  private final Accounts accounts;
  private final FillTotals fills;
  private final Instruments instruments;
  private final Positions position;
  private final Replaces replaces;
  private final FormerNames formerNames;
  private final OrderExpiry expiry;
  private final FirmExposure firm;
  private final RiskSettings settings;
  private final Setting staleCount;

  /** The hash of the selected order's key. */
  private int keyHash;

  /** The replace by whose ID the order was selected, or {@link LongTable#ABSENT}. */
  private int nameRow;

  OpenOrders(RiskTables tables, RiskState state) {
    super(tables.orders(), tables.orderOwners());
    accounts = state.accounts;
    fills = state.fills;
    instruments = state.instruments;
    position = new Positions(tables.positions(), state);
    replaces = state.replaces;
    formerNames = state.formerNames;
    expiry = state.expiry;
    firm = state.firm;
    settings = state.settings;
    staleCount = settings.staleOrderCount;
  }

  long getCount() {
    return table.size() - staleCount.get();
  }

  int hashKey(long keyHigh) {
    return table.hashKey(toRowKey(keyHigh));
  }

  /** Returns whether an open order of the selected account has the name of {@code request}. */
  boolean selectOrder(PlannedRequest request) {
    keyHash = request.keyHash;
    nameRow = ABSENT;
    long rowKey = toRowKey(request.getKeyHigh());
    long secondKey = toSecondKey(accounts.getRow(), request.getKeyLow());
    return tryMoveToKey(request.orderRow, rowKey, secondKey)
        ? keepIfOpen(request.sequence)
        : searchOrder(rowKey, secondKey, request.sequence);
  }

  /** Like the other overload, without a prefetch. {@code sequence} is the current one. */
  boolean selectOrder(long keyHigh, int keyLow, long sequence) {
    keyHash = hashKey(keyHigh);
    nameRow = ABSENT;
    return searchOrder(toRowKey(keyHigh), toSecondKey(accounts.getRow(), keyLow), sequence);
  }

  /** Like {@link #selectOrder(PlannedRequest)}, but faster if the result is false. */
  boolean isNameInUse(PlannedRequest order) {
    return (table.mayHaveHash(order.keyHash) || replaces.mayHaveHash(order.keyHash))
        && selectOrder(order);
  }

  /** Selects the open order under the cursor, and its account. */
  void selectCurrentRow() {
    keyHash = hashKey(getRowKey());
    nameRow = ABSENT;
    accounts.selectRow(getAccountRow());
  }

  boolean isNamedByReplace() {
    return nameRow != ABSENT;
  }

  /** Returns the date of the name by which the order was selected. */
  int getNameDay() {
    return nameRow == ABSENT ? getEpochDay() : replaces.selectRow(nameRow).getEpochDay();
  }

  boolean isNamedByPendingReplace() {
    return hasFlag(IS_REPLACE_PENDING) && nameRow == getReplaceRow();
  }

  /** Selects the order's symbol in {@link Instruments}. */
  void selectSymbol() {
    if (hasFlag(IS_CASH)) {
      position.moveTo(getPositionRow());
      instruments.moveTo(position.getInstrumentRow());
    } else {
      instruments.selectCode(getSymbolCode());
    }
  }

  /** Returns whether {@code request} has the order's symbol and direction, or omits them. */
  boolean matchesRequest(PlannedRequest request) {
    int sideCode = request.getSideCode();
    return (sideCode | request.getSymbolLength()) == 0
        || hasFlag(IS_NOTIONAL)
        || ((sideCode == 0 || isBuy(sideCode) == isBuy(getSideCode())) && matchesSymbol(request));
  }

  static boolean isBuy(int sideCode) {
    return sideCode == Side.BUY.value();
  }

  int getLifetime() {
    return expiry.updateLifetime(getSequence(), getInitialLifetime());
  }

  boolean isRecalled() {
    return hasFlag(IS_RECALLED)
        || getSequence() < accounts.getRecallSequence()
        || expiry.isRecalledAfter(getSequence(), getInitialLifetime());
  }

  /** Returns whether no fill, replace, pending cancel or recall has ever affected the order. */
  boolean isUnchanged() {
    return !hasFlag(WAS_CHANGED) && getFilledQuantity() == 0 && !isRecalled();
  }

  /** Returns the open quantity of the pending replace's version, or 0 without one. */
  long getPendingQuantity() {
    return hasFlag(IS_REPLACE_PENDING) ? replaces.selectRow(getReplaceRow()).getOpenQuantity() : 0;
  }

  long getPendingPrice() {
    return hasFlag(IS_REPLACE_PENDING) ? replaces.selectRow(getReplaceRow()).getLimitPrice() : 0;
  }

  long computeReservedValue() {
    return computeReservedValue(getOpenQuantity(), getPendingQuantity());
  }

  /** Returns what the order would reserve with these open quantities, or -1 for an overflow. */
  long computeReservedValue(long quantity, long pendingQuantity) {
    long value = OrderValues.multiplyUp(quantity, getUnitValue());
    return pendingQuantity == 0 ? value : includePendingValue(value, pendingQuantity);
  }

  long computeClaim() {
    return computeClaim(getOpenQuantity(), getPendingQuantity());
  }

  /** Like {@link #computeReservedValue(long, long)}, for the millionths that it claims. */
  long computeClaim(long quantity, long pendingQuantity) {
    return hasFlag(CLAIMS_POSITION)
        ? Quantities.toMillionths(Decimals.selectLargerQuantity(quantity, pendingQuantity))
        : 0;
  }

  /** Must follow {@link #insertRow} for the selected account. No open order had the row's name. */
  void openInsertedOrder() {
    if (hasFlag(IS_CASH)) {
      position.moveTo(getPositionRow());
      position.addToOrderCount(1);
    }
    addOrderToSums(1);
  }

  /** Changes the open quantities of both versions. {@link #closeIfFilled} must follow. */
  void setOpenQuantities(long quantity, long pendingQuantity) {
    long valueDifference = computeReservedValue(quantity, pendingQuantity) - computeReservedValue();
    addToSums(0, valueDifference, computeClaim(quantity, pendingQuantity) - computeClaim());
    setOpenQuantity(quantity);
    if (hasFlag(IS_REPLACE_PENDING)) {
      replaces.selectRow(getReplaceRow()).setOpenQuantity(pendingQuantity);
    }
  }

  /** Requires that the order has no pending replace. */
  void addPendingReplace(PlannedRequest replace, long openQuantity, long unitValue) {
    addOrderToSums(-1);
    replaces.addReplace(replace, this, openQuantity, unitValue);
    setReplaceRow(replaces.getRow());
    setFlag(IS_REPLACE_PENDING | WAS_CHANGED, true);
    addOrderToSums(1);
  }

  /** Lets the pending replace take effect, or drops it. Either may close the order. */
  void resolveReplace(boolean isAccepted, long sequence) {
    addOrderToSums(-1);
    int pendingRow = getReplaceRow();
    int previousRow = replaces.selectRow(pendingRow).detachPreviousRow();
    if (isAccepted) {
      setOpenQuantity(replaces.getOpenQuantity());
      setPrices(replaces.getLimitPrice(), replaces.getUnitValue());
      setFlag(IS_MARKET, false);
    }
    int formerRow = isAccepted ? previousRow : pendingRow;
    if (formerRow != ABSENT) {
      formerNames.addName(replaces.selectRow(formerRow), this);
      removeName(formerRow, Origin.FORMER_NAME, 0, sequence);
    }
    setReplaceRow(isAccepted ? pendingRow : previousRow);
    setFlag(IS_REPLACE_PENDING, false);
    addOrderToSums(1);
    closeIfFilled(sequence);
  }

  void closeIfFilled(long sequence) {
    if (getOpenQuantity() == 0 && getPendingQuantity() == 0) {
      addOrderToSums(-1);
      removeOrder(Origin.FILLED_ORDER, sequence);
    }
  }

  void cancelOrder(long sequence) {
    addOrderToSums(-1);
    removeOrder(Origin.CANCELLED_OR_EXPIRED_ORDER, sequence);
  }

  /** Closes or recalls all orders of the selected account, in constant time. */
  void endAccountOrders(long sequence, boolean isRecall) {
    if (accounts.getOpenOrderCount() == 0) {
      return;
    }
    if (isRecall) {
      accounts.setRecallSequence(sequence);
      return;
    }
    staleCount.add(accounts.getOpenOrderCount());
    for (int lifetime = 0; lifetime < LIFETIME_COUNT; lifetime++) {
      addToAccountSums(
          -accounts.computeOpenOrderCount(lifetime),
          -accounts.computeOpenValue(lifetime),
          lifetime);
    }
    accounts.setCloseSequence(sequence);
    checkCounts();
  }

  /** Closes or recalls the orders that an end of day expires, or else all, in constant time. */
  void endOrders(long sequence, boolean isEndOfDay, boolean isRecall) {
    expiry.endOrders(sequence, isEndOfDay, isRecall);
    if (isRecall) {
      return;
    }
    firm.closeOrders(isEndOfDay);
    if (!isEndOfDay) {
      settings.earlyOrderCount.set(0);
      settings.gtcOrderCount.set(0);
    }
    staleCount.set(table.size() - countLastingOrders());
    checkCounts();
  }

  /** Returns false, and changes nothing, if {@code epochDay} already is the current date. */
  boolean beginDay(int epochDay, long sequence) {
    boolean isNewDay = expiry.beginDay(epochDay, sequence);
    if (isNewDay) {
      settings.earlyOrderCount.set(0);
      firm.beginDay();
    }
    return isNewDay;
  }

  /** Returns whether the order in the occupied row under the cursor is no longer open. */
  boolean isStale() {
    return isStale(accounts.getCloseSequence(getAccountRow()));
  }

  void removeStaleRow(int row, int hash, long sequence) {
    keyHash = hash;
    moveTo(row);
    removeStaleOrder(sequence);
  }

  private boolean searchOrder(long rowKey, long secondKey, long sequence) {
    return moveTo(table.findHashedRow(keyHash, rowKey, secondKey)).isAbsent()
        ? selectByReplace(rowKey, secondKey, sequence)
        : keepIfOpen(sequence);
  }

  private boolean selectByReplace(long rowKey, long secondKey, long sequence) {
    if (!replaces.selectKey(keyHash, rowKey, secondKey)) {
      return false;
    }
    nameRow = replaces.getRow();
    long orderKey = replaces.getOrderRowKey();
    keyHash = table.hashKey(orderKey);
    long secondOrderKey = toSecondKey(accounts.getRow(), replaces.getOrderKeyLow());
    moveTo(table.findHashedRow(keyHash, orderKey, secondOrderKey));
    Invariants.check(!isAbsent(), "a replace's order has a row", nameRow, orderKey);
    return keepIfOpen(sequence);
  }

  /** Returns false, and removes the selected account's row under the cursor, if that is stale. */
  private boolean keepIfOpen(long sequence) {
    // Most orders are newer than every event that closes any.
    if (getSequence() < accounts.getLatestEventSequence() && isStale(accounts.getCloseSequence())) {
      removeStaleOrder(sequence);
      return false;
    }
    return true;
  }

  private boolean isStale(long accountCloseSequence) {
    long sequence = getSequence();
    return sequence < accountCloseSequence || expiry.isClosedAfter(sequence, getInitialLifetime());
  }

  private boolean matchesSymbol(PlannedRequest request) {
    if (request.getSymbolLength() == 0) {
      return true;
    }
    selectSymbol();
    return instruments.getWord(0) == request.getSymbolWord(0)
        && instruments.getWord(1) == request.getSymbolWord(1)
        && instruments.getWord(2) == request.getSymbolWord(2);
  }

  private long includePendingValue(long value, long pendingQuantity) {
    long unitValue = replaces.selectRow(getReplaceRow()).getUnitValue();
    long pendingValue = OrderValues.multiplyUp(pendingQuantity, unitValue);
    return (value | pendingValue) < 0 ? OrderValues.OVERFLOW : Math.max(value, pendingValue);
  }

  /** {@code sign} is 1 or -1. */
  private void addOrderToSums(int sign) {
    if (hasFlag(AFFECTS_OTHER_SUMS)) {
      addToAllSums(sign);
    } else {
      accounts.addToDayOrders(sign, sign * computeReservedValue(getOpenQuantity(), 0));
    }
  }

  private void addToAllSums(int sign) {
    long quantity = getOpenQuantity();
    long pendingQuantity = getPendingQuantity();
    addToSums(
        sign,
        sign * computeReservedValue(quantity, pendingQuantity),
        sign * computeClaim(quantity, pendingQuantity));
  }

  private void addToSums(int countDifference, long valueDifference, long claimDifference) {
    int lifetime = getLifetime();
    addToAccountSums(countDifference, valueDifference, lifetime);
    if (claimDifference != 0) {
      position.selectRow(getPositionRow());
      position.addToClaim(lifetime, claimDifference);
    }
  }

  private void addToAccountSums(long countDifference, long valueDifference, int lifetime) {
    if (lifetime == DAY) {
      accounts.addToDayOrders(countDifference, valueDifference);
    } else {
      accounts.addToLastingOrders(countDifference, valueDifference, lifetime);
      (lifetime == EARLY ? settings.earlyOrderCount : settings.gtcOrderCount).add(countDifference);
    }
  }

  private void removeStaleOrder(long sequence) {
    removeOrder(Origin.CANCELLED_OR_EXPIRED_ORDER, sequence);
    staleCount.add(-1);
    checkCounts();
  }

  private void removeOrder(Origin origin, long sequence) {
    // Without totals, a status query reports an order that was cancelled without fills.
    if (getFilledQuantity() != 0 || getReplaceRow() != ABSENT) {
      removeHistory(origin, sequence);
    }
    if (hasFlag(IS_CASH)) {
      position.moveTo(getPositionRow());
      position.addToOrderCount(-1);
    } else {
      instruments.releaseCode(getSymbolCode());
    }
    deleteRow(keyHash);
  }

  private void removeHistory(Origin origin, long sequence) {
    int row = getReplaceRow();
    int totalsRow = ABSENT;
    int tag = computeInstrumentTag();
    while (row != ABSENT) {
      int previousRow = replaces.selectRow(row).getPreviousRow();
      removeName(row, origin, tag, sequence);
      totalsRow = fills.linkName(totalsRow);
      row = previousRow;
    }
    fills.selectOrder(getRowKey(), getKeyLow(), getEpochDay());
    fills.storeTotals(origin, tag, getFilledQuantity(), getFilledValue(), sequence);
    fills.linkName(totalsRow);
    setFillTotals(0, 0);
  }

  private int computeInstrumentTag() {
    long symbolKey = getSymbolCode();
    if (hasFlag(IS_CASH)) {
      position.moveTo(getPositionRow());
      symbolKey = instruments.getRowKey(position.getInstrumentRow());
    } else if (symbolKey < 0) {
      symbolKey = instruments.getRowKey((int) symbolKey);
    }
    return hasFlag(IS_NOTIONAL) ? 0 : FillTotals.encodeInstrumentTag(symbolKey, getSideCode());
  }

  private void removeName(int row, Origin origin, int instrumentTag, long sequence) {
    Replaces name = replaces.selectRow(row);
    fills.selectOrder(name.getRowKey(), name.getKeyLow(), name.getEpochDay());
    int flags = instrumentTag | FillTotals.IS_REPLACE_NAME;
    fills.storeTotals(origin, flags, getFilledQuantity(), getFilledValue(), sequence);
    name.removeSelectedRow();
  }

  private long countLastingOrders() {
    return settings.earlyOrderCount.get() + settings.gtcOrderCount.get();
  }

  private void checkCounts() {
    Invariants.check(
        (staleCount.get() | settings.earlyOrderCount.get() | settings.gtcOrderCount.get()) >= 0
            && countLastingOrders() <= getCount(),
        "the stale, early and good-till-cancelled orders are disjoint parts of the rows",
        staleCount.get(),
        countLastingOrders());
  }
}
