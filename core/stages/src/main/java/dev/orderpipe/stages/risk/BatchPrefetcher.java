package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.RowPrefetcher.MAX_KEY_COUNT;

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
  private final RiskState state;
  private final RowPrefetcher accounts;
  private final RowPrefetcher newOrders;
  private final RowPrefetcher namedOrders;
  private final RowPrefetcher fillTotals;
  private final RowPrefetcher controls;

  // A column has one spare element, because a key is written before it is known to count.

  /** By forwarded request. */
  private final long[] accountKeys = new long[MAX_KEY_COUNT];

  private final int[] accountRows = new int[MAX_KEY_COUNT];
  private final long[] uncachedAccountKeys = new long[MAX_KEY_COUNT + 1];
  private final int[] uncachedAccountIndexes = new int[MAX_KEY_COUNT + 1];
  private final long[] newOrderKeys = new long[MAX_KEY_COUNT + 1];

  /** By cancel or fill. */
  private final long[] namedOrderKeys = new long[MAX_KEY_COUNT + 1];

  private final long[] fillKeys = new long[MAX_KEY_COUNT];
  private final int[] newOrderHashes;
  private final int[] namedOrderHashes;
  private int[] namedOrderRows = {};

  // While the rules run, these count the elements that they have taken.
  private int requestCount;
  private int newOrderCount;
  private int namedOrderCount;
  private int fillCount;

  BatchPrefetcher(RiskTables tables, RiskState state) {
    this.state = state;
    accounts = new RowPrefetcher(tables.accounts());
    newOrders = new RowPrefetcher(tables.orders());
    namedOrders = new RowPrefetcher(tables.orders());
    fillTotals = new RowPrefetcher(tables.fillTotals());
    controls = new RowPrefetcher(tables.controls());
    newOrderHashes = newOrders.getHashes();
    namedOrderHashes = namedOrders.getHashes();
  }

  void beginBatch(BatchReader batch) {
    lookahead.wrap(batch);
  }

  /** Prefetches for the next records, and returns their number, which is 0 after the last one. */
  int prefetchGroup() {
    int recordCount = readKeys();
    if (requestCount > 0) {
      loadAccounts();
      newOrders.loadIndexEntries(newOrderKeys, newOrderCount);
      namedOrders.loadIndexEntries(namedOrderKeys, namedOrderCount);
      namedOrderRows = namedOrders.findCandidateRows();
      namedOrders.loadRows(namedOrderRows, namedOrderCount);
      fillTotals.loadIndexEntries(fillKeys, fillCount);
      if (state.controls.getAccountRowCount() > MAX_CACHED_CONTROLS) {
        controls.loadIndexEntries(accountKeys, requestCount);
        controls.loadRows(controls.findCandidateRows(), requestCount);
      }
    }
    requestCount = 0;
    newOrderCount = 0;
    namedOrderCount = 0;
    return recordCount;
  }

  /** Returns the probable row of the account of the group's next forwarded request. */
  int takeAccountRow() {
    return accountRows[requestCount++];
  }

  /** Returns the hash of the key of the group's next order. */
  int takeNewOrderHash() {
    return newOrderHashes[newOrderCount++];
  }

  /** Returns the probable row of the order of the group's next cancel or fill. */
  int peekNamedOrderRow() {
    return namedOrderRows[namedOrderCount];
  }

  /** Returns the hash of the key of that order, and moves to the next cancel or fill. */
  int takeNamedOrderHash() {
    return namedOrderHashes[namedOrderCount++];
  }

  private int readKeys() {
    BatchReader input = lookahead;
    byte[] bytes = input.getBuffer().byteArray();
    int records = 0;
    int requests = 0;
    int orders = 0;
    int named = 0;
    fillCount = 0;
    for (; records < MAX_KEY_COUNT && input.next(); records++) {
      int type = input.getType();
      if (ForwardedRequest.isForwarded(type)) {
        int bodyOffset = input.getBodyOffset();
        accountKeys[requests++] = ForwardedRequest.readAccount(bytes, bodyOffset, type);
        long rowKey = OpenOrders.toRowKey(ForwardedRequest.readKeyHigh(bytes, bodyOffset, type));
        newOrderKeys[orders] = rowKey;
        orders += countEqual(type, ForwardedRequest.ORDER_CODE);
        namedOrderKeys[named] = rowKey;
        named += countEqual(type, ForwardedRequest.CANCEL_CODE);
        if (type == ForwardedRequest.FILL_CODE) {
          named++;
          fillKeys[fillCount++] = rowKey;
        }
      }
    }
    requestCount = requests;
    newOrderCount = orders;
    namedOrderCount = named;
    return records;
  }

  private void loadAccounts() {
    Accounts view = state.accounts;
    int uncachedCount = 0;
    for (int i = 0; i < requestCount; i++) {
      int row = view.getCachedRow(accountKeys[i]);
      accountRows[i] = row;
      uncachedAccountKeys[uncachedCount] = accountKeys[i];
      uncachedAccountIndexes[uncachedCount] = i;
      uncachedCount += row >>> (Integer.SIZE - 1);
    }
    if (uncachedCount > 0) {
      accounts.loadIndexEntries(uncachedAccountKeys, uncachedCount);
      int[] candidateRows = accounts.findCandidateRows();
      for (int i = 0; i < uncachedCount; i++) {
        accountRows[uncachedAccountIndexes[i]] = candidateRows[i];
      }
    }
    accounts.loadRows(accountRows, requestCount);
  }

  /** Returns 1 if the codes are equal, and else 0. A branch on the type would be mispredicted. */
  private static int countEqual(int typeCode, int otherCode) {
    return ((typeCode ^ otherCode) - 1) >>> (Integer.SIZE - 1);
  }
}
