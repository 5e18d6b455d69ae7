package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.stages.table.RowPrefetcher;

/**
 * Runs ahead of the rules: reads the keys of a group of records into columns, and loads their rows
 * into the processor cache, in one pass per dependent cache miss. It changes no state.
 */
final class BatchPrefetcher {
  /** So few rows stay in the processor cache. */
  private static final int MAX_CACHED_CONTROLS = 1024;

  private final BatchReader lookahead = new BatchReader();
  private final Controls controls;
  private final RowPrefetcher accounts;
  private final RowPrefetcher newOrders;
  private final RowPrefetcher namedOrders;
  private final RowPrefetcher fillTotals;
  private final RowPrefetcher accountControls;

  BatchPrefetcher(RiskTables tables, Controls controls) {
    this.controls = controls;
    accounts = new RowPrefetcher(tables.accounts());
    newOrders = new RowPrefetcher(tables.orders());
    namedOrders = new RowPrefetcher(tables.orders());
    fillTotals = new RowPrefetcher(tables.fillTotals());
    accountControls = new RowPrefetcher(tables.controls());
  }

  void beginBatch(BatchReader batch) {
    lookahead.wrap(batch);
  }

  /** Prefetches for the next records, and returns their number, which is 0 after the last one. */
  int prefetchGroup() {
    accounts.clear();
    newOrders.clear();
    namedOrders.clear();
    fillTotals.clear();
    accountControls.clear();
    int count = readKeys();
    accounts.loadIndexEntries();
    newOrders.loadIndexEntries();
    namedOrders.loadIndexEntries();
    fillTotals.loadIndexEntries();
    accountControls.loadIndexEntries();
    accounts.loadCandidateRows();
    namedOrders.loadCandidateRows();
    accountControls.loadCandidateRows();
    return count;
  }

  /** Must be called once for each forwarded request of the group, in order. */
  int takeAccountRow() {
    return accounts.takeCandidateRow();
  }

  /** Must be called once for each cancel and fill of the group, in order. */
  int takeOrderRow() {
    return namedOrders.takeCandidateRow();
  }

  private int readKeys() {
    boolean hasManyControls = controls.getAccountRowCount() > MAX_CACHED_CONTROLS;
    int count = 0;
    for (; count < RowPrefetcher.MAX_KEY_COUNT && lookahead.next(); count++) {
      int type = lookahead.getType();
      if (ForwardedRequest.isForwarded(type)) {
        long account = ForwardedRequest.readAccount(lookahead);
        long rowKey = OpenOrders.toRowKey(ForwardedRequest.readKeyHigh(lookahead));
        int isOrder = countEqual(type, ForwardedRequest.ORDER_CODE);
        int isFill = countEqual(type, ForwardedRequest.FILL_CODE);
        accounts.addKey(account);
        newOrders.addKey(rowKey, isOrder);
        namedOrders.addKey(rowKey, countEqual(type, ForwardedRequest.CANCEL_CODE) + isFill);
        if (isFill != 0) {
          fillTotals.addKey(rowKey);
        }
        if (hasManyControls) {
          accountControls.addKey(account, isOrder);
        }
      }
    }
    return count;
  }

  /** Returns 1 if the codes are equal, and else 0. A branch on the type would be mispredicted. */
  private static int countEqual(int typeCode, int otherCode) {
    return ((typeCode ^ otherCode) - 1) >>> (Integer.SIZE - 1);
  }
}
