package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;
import static dev.orderpipe.stages.table.RowPrefetcher.MAX_KEY_COUNT;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.stages.table.RowPrefetcher;
import java.util.Arrays;

/**
 * Runs ahead of the rules: decodes a group of records, and loads the rows of their accounts and
 * orders into the processor cache, in one pass per dependent cache miss. It changes no state.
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
  private final BrokeragePrefetcher brokerage;

  // By record. One that is no forwarded request has the keys 0.
  private final PlannedRequest[] requests = new PlannedRequest[MAX_KEY_COUNT];
  private final long[] accountKeys = new long[MAX_KEY_COUNT];
  private final long[] orderKeys = new long[MAX_KEY_COUNT];
  private final int[] accountRows = new int[MAX_KEY_COUNT];
  private final int[] orderRows = new int[MAX_KEY_COUNT];

  // Selections of the records. An element is written before it is known to count.
  private final int[] namingIndexes = new int[MAX_KEY_COUNT + 1];
  private final int[] uncachedAccountIndexes = new int[MAX_KEY_COUNT + 1];
  private final long[] uncachedAccountKeys = new long[MAX_KEY_COUNT + 1];
  private final long[] fillKeys = new long[MAX_KEY_COUNT];

  /** The number of requests that name an order. */
  private int namingCount;

  private int fillCount;

  BatchPrefetcher(RiskState state) {
    this.state = state;
    accounts = new RowPrefetcher(state.tables.accounts());
    orders = new RowPrefetcher(state.tables.orders());
    fillTotals = new RowPrefetcher(state.tables.fillTotals());
    controls = new RowPrefetcher(state.tables.controls());
    brokerage = new BrokeragePrefetcher(state);
    Arrays.setAll(requests, _ -> new PlannedRequest());
  }

  void beginBatch(BatchReader batch) {
    lookahead.wrap(batch);
  }

  /** Prefetches for the next records, and returns their number, which is 0 after the last one. */
  int prefetchGroup() {
    int count = readRequests();
    if (count == 0) {
      return 0;
    }
    loadAccounts(count);
    orders.loadIndexEntries(orderKeys, count);
    Arrays.fill(orderRows, 0, count, ABSENT);
    orders.loadRows(orders.findCandidateRows(namingIndexes, namingCount, orderRows), namingCount);
    storeCandidates(count);
    if (fillCount > 0) {
      fillTotals.loadIndexEntries(fillKeys, fillCount);
    }
    if (state.controls.getRowCount(KillScope.ACCOUNT) > MAX_CACHED_CONTROLS) {
      controls.loadIndexEntries(accountKeys, count);
      controls.loadRows(controls.findCandidateRows(), count);
    }
    if (brokerage.isNeeded()) {
      brokerage.prefetchGroup(requests, count);
    }
    return count;
  }

  /** Returns the records of the last group. */
  PlannedRequest[] getRequests() {
    return requests;
  }

  private int readRequests() {
    BatchReader input = lookahead;
    PlannedRequest[] planned = requests;
    long[] accountColumn = accountKeys;
    long[] orderColumn = orderKeys;
    int[] selection = namingIndexes;
    int selectedCount = 0;
    int count = 0;
    fillCount = 0;
    for (; count < MAX_KEY_COUNT && input.next(); count++) {
      PlannedRequest request = planned[count];
      int type = input.getType();
      long account = 0;
      long rowKey = 0;
      request.type = type;
      request.sessionId = input.getSessionId();
      request.sequence = input.getSequence();
      request.isFirstInRun = input.isFirstInRun();
      if (request.isFirstInRun) {
        request.requestNumber = input.getRequestNumber();
        request.oldestUnanswered = input.getOldestUnanswered();
      }
      if (ForwardedRequest.isForwarded(type)) {
        request.read(input);
        account = request.getAccount();
        rowKey = OrderRows.toRowKey(request.getKeyHigh());
      }
      accountColumn[count] = account;
      orderColumn[count] = rowKey;
      selection[selectedCount] = count;
      selectedCount += PlannedRequest.countNaming(type);
      if (type == ForwardedRequest.FILL_CODE) {
        fillKeys[fillCount++] = rowKey;
      }
    }
    namingCount = selectedCount;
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

  private void storeCandidates(int count) {
    PlannedRequest[] planned = requests;
    int[] accountColumn = accountRows;
    int[] orderColumn = orderRows;
    int[] hashes = orders.getHashes();
    for (int i = 0; i < count; i++) {
      PlannedRequest request = planned[i];
      request.accountRow = accountColumn[i];
      request.keyHash = hashes[i];
      request.orderRow = orderColumn[i];
      request.instrumentRow = ABSENT;
      request.positionRow = ABSENT;
      request.valueHash = 0;
    }
  }
}
