package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.RowPrefetcher.MAX_KEY_COUNT;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowPrefetcher;

/**
 * Runs ahead of the rules: reads the keys of a group of records into columns, and loads their rows
 * into the processor cache, in one pass per dependent cache miss. It changes no state. The getters
 * take the index of a forwarded request among the group's records.
 */
final class BatchPrefetcher {
  /** So few rows stay in the processor cache. */
  private static final int MAX_CACHED_CONTROLS = 1024;

  private final BatchReader lookahead = new BatchReader();
  private final RiskState state;
  private final RowPrefetcher accounts;
  private final RowPrefetcher orders;
  private final RowPrefetcher fillTotals;
  private final RowPrefetcher controls;

  // By record. One that is no forwarded request has the keys 0.
  private final long[] accountKeys = new long[MAX_KEY_COUNT];
  private final long[] orderKeys = new long[MAX_KEY_COUNT];
  private final int[] accountRows = new int[MAX_KEY_COUNT];
  private final int[] keyHashes;

  /** By record, if that is a cancel or a fill. */
  private final int[] orderRows = new int[MAX_KEY_COUNT];

  // Selections of the records. An element is written before it is known to count.
  private final int[] cancelAndFillIndexes = new int[MAX_KEY_COUNT + 1];
  private final int[] uncachedAccountIndexes = new int[MAX_KEY_COUNT + 1];
  private final long[] uncachedAccountKeys = new long[MAX_KEY_COUNT + 1];
  private final long[] fillKeys = new long[MAX_KEY_COUNT];
  private int cancelAndFillCount;
  private int fillCount;

  BatchPrefetcher(RiskTables tables, RiskState state) {
    this.state = state;
    accounts = new RowPrefetcher(tables.accounts());
    orders = new RowPrefetcher(tables.orders());
    fillTotals = new RowPrefetcher(tables.fillTotals());
    controls = new RowPrefetcher(tables.controls());
    keyHashes = orders.getHashes();
  }

  void beginBatch(BatchReader batch) {
    lookahead.wrap(batch);
  }

  /** Prefetches for the next records, and returns their number, which is 0 after the last one. */
  int prefetchGroup() {
    int count = readKeys();
    if (count == 0) {
      return 0;
    }
    loadAccounts(count);
    orders.loadIndexEntries(orderKeys, count);
    int[] rows = orders.findCandidateRows(cancelAndFillIndexes, cancelAndFillCount, orderRows);
    orders.loadRows(rows, cancelAndFillCount);
    if (fillCount > 0) {
      fillTotals.loadIndexEntries(fillKeys, fillCount);
    }
    if (state.controls.getRowCount(KillScope.ACCOUNT) > MAX_CACHED_CONTROLS) {
      controls.loadIndexEntries(accountKeys, count);
      controls.loadRows(controls.findCandidateRows(), count);
    }
    return count;
  }

  /** Returns the probable row of the request's account, or {@link LongTable#ABSENT}. */
  int getAccountRow(int index) {
    return accountRows[index];
  }

  /** Returns the hash of the order key of an order, a cancel or a fill. */
  int getKeyHash(int index) {
    return keyHashes[index];
  }

  /** Returns the probable row of the order of a cancel or a fill, or {@link LongTable#ABSENT}. */
  int getOrderRow(int index) {
    return orderRows[index];
  }

  private int readKeys() {
    BatchReader input = lookahead;
    byte[] bytes = input.getBuffer().byteArray();
    long[] accountColumn = accountKeys;
    long[] orderColumn = orderKeys;
    int[] selection = cancelAndFillIndexes;
    int selectedCount = 0;
    int count = 0;
    fillCount = 0;
    for (; count < MAX_KEY_COUNT && input.next(); count++) {
      int type = input.getType();
      long account = 0;
      long rowKey = 0;
      if (ForwardedRequest.isForwarded(type)) {
        int bodyOffset = input.getBodyOffset();
        account = ForwardedRequest.readAccount(bytes, bodyOffset, type);
        rowKey = OrderRows.toRowKey(ForwardedRequest.readKeyHigh(bytes, bodyOffset, type));
      }
      accountColumn[count] = account;
      orderColumn[count] = rowKey;
      selection[selectedCount] = count;
      // 1 for a cancel, and else 0. A branch on that would be mispredicted.
      selectedCount += ((type ^ ForwardedRequest.CANCEL_CODE) - 1) >>> (Integer.SIZE - 1);
      if (type >= ForwardedRequest.FILL_CODE && type <= ForwardedRequest.VENUE_REJECT_CODE) {
        selectedCount++;
        fillKeys[fillCount] = rowKey;
        fillCount += type == ForwardedRequest.FILL_CODE ? 1 : 0;
      }
    }
    cancelAndFillCount = selectedCount;
    return count;
  }

  private void loadAccounts(int count) {
    Accounts view = state.accounts;
    long[] keys = accountKeys;
    int[] rows = accountRows;
    int[] selection = uncachedAccountIndexes;
    int uncachedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = view.getCachedRow(keys[i]);
      rows[i] = row;
      selection[uncachedCount] = i;
      uncachedCount += row >>> (Integer.SIZE - 1);
    }
    for (int i = 0; i < uncachedCount; i++) {
      uncachedAccountKeys[i] = keys[selection[i]];
    }
    accounts.loadIndexEntries(uncachedAccountKeys, uncachedCount);
    int[] candidateRows = accounts.findCandidateRows();
    for (int i = 0; i < uncachedCount; i++) {
      rows[selection[i]] = candidateRows[i];
    }
    accounts.loadRows(rows, count);
  }
}
