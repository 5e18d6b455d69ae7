package dev.orderpipe.stages.risk;

import static dev.orderpipe.protocol.record.BatchLayout.RECORD_HEADER_BYTES;
import static dev.orderpipe.protocol.record.BatchLayout.RUN_HEADER_BYTES;
import static dev.orderpipe.stages.risk.ForwardedRequestReader.MAX_READ_DISTANCE;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.stages.table.LoadQueue;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.Slabs;
import dev.orderpipe.storage.block.RawMemory;
import java.util.Arrays;

/**
 * Runs ahead of the rules: decodes a group of records, and loads the rows of their accounts and
 * orders into the processor cache. The {@link LoadQueue} is emptied once per dependent cache miss.
 * It changes no state.
 */
final class RequestPlanner {
  static final int MAX_GROUP_SIZE = 256;

  private final BatchReader runs = new BatchReader();
  private final PlannedRequest[] requests = new PlannedRequest[MAX_GROUP_SIZE];
  private final Accounts accounts;
  private final LongTable accountTable;
  private final LongTable orderTable;
  private final BrokeragePrefetcher brokerage;

  /** The indexes of the requests that name an order. One is written before it is known to count. */
  private final int[] namingIndexes = new int[MAX_GROUP_SIZE + 1];

  private int namingCount;

  /** Holds a copy of the batch's runs. */
  private final Slabs payload;

  /** The address in {@link #payload} that corresponds to offset 0 of the batch's buffer. */
  private long bufferAddress;

  private int nextOffset;
  private int endOffset;
  private long nextSequence;
  private long nextRunSequence;

  private final LoadQueue loads;

  RequestPlanner(RiskState state, Slabs payload) {
    this.payload = payload;
    accounts = state.accounts;
    loads = state.tables.loads();
    accountTable = state.tables.accounts();
    orderTable = state.tables.orders();
    brokerage = new BrokeragePrefetcher(state, requests, namingIndexes);
    Arrays.setAll(requests, _ -> new PlannedRequest());
  }

  void beginBatch(BatchReader batch) {
    runs.wrap(batch);
    nextOffset = batch.getRunsOffset();
    endOffset = batch.getPayloadEnd();
    nextSequence = batch.getFirstSequence();
    nextRunSequence = nextSequence;
    int length = endOffset - nextOffset;
    long start = payload.requireContiguousBytes(length + 3 * MAX_READ_DISTANCE) + MAX_READ_DISTANCE;
    RawMemory.writeBytes(batch.getBuffer().byteArray(), nextOffset, start, length);
    bufferAddress = start - nextOffset;
  }

  /** Plans the next records, and returns their number, which is 0 after the last one. */
  int planGroup() {
    int count = readRequests();
    if (count > 0) {
      addIndexGroups(count);
      brokerage.addIndexGroups(count);
      loads.loadAll();
      addAccounts(count);
      addOrders();
      brokerage.addInstrumentsAndPositionGroups();
      loads.loadAll();
      brokerage.loadDependentRows(namingCount);
    }
    return count;
  }

  /** Returns the records of the last group. */
  PlannedRequest[] getRequests() {
    return requests;
  }

  private int readRequests() {
    PlannedRequest[] planned = requests;
    int offset = nextOffset;
    int count = 0;
    for (; count < planned.length && offset < endOffset; count++) {
      PlannedRequest request = planned[count];
      long sequence = nextSequence++;
      request.sequence = sequence;
      request.offset = offset;
      request.isFirstInRun = false;
      if (sequence == nextRunSequence) {
        offset = beginRun(request);
      }
      long address = bufferAddress + offset;
      int header = RawMemory.getChar(address);
      int type = header >>> Byte.SIZE;
      int bodyLength = header & 0xff;
      offset += RECORD_HEADER_BYTES + bodyLength;
      request.type = type;
      if (ForwardedRequest.isForwarded(type)) {
        request.read(type, address + RECORD_HEADER_BYTES, bodyLength);
      }
    }
    nextOffset = offset;
    return count;
  }

  /** Returns the offset of the record. */
  private int beginRun(PlannedRequest request) {
    request.isFirstInRun = true;
    runs.skipToRecord(request.offset, request.sequence);
    nextRunSequence += runs.getRunRecordCount();
    return request.offset + RUN_HEADER_BYTES;
  }

  private void addIndexGroups(int count) {
    PlannedRequest[] planned = requests;
    Accounts view = accounts;
    LongTable orderRows = orderTable;
    int[] selection = namingIndexes;
    int selectedCount = 0;
    LoadQueue queue = loads;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = planned[i];
      request.keyHash = orderRows.hashKey(OrderRows.toRowKey(request.getKeyHigh()));
      queue.addGroup(orderRows, request.keyHash);
      request.accountHash = view.addLookup(queue, request.getAccount());
      request.orderRow = ABSENT;
      request.instrumentRow = ABSENT;
      request.positionRow = ABSENT;
      request.valueHash = 0;
      selection[selectedCount] = i;
      selectedCount += PlannedRequest.countNaming(request.type);
    }
    namingCount = selectedCount;
  }

  private void addAccounts(int count) {
    PlannedRequest[] planned = requests;
    Accounts view = accounts;
    LongTable table = accountTable;
    LoadQueue queue = loads;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = planned[i];
      request.accountRow = view.findCandidateRow(request.getAccount(), request.accountHash);
      queue.addRow(table, request.accountRow);
    }
  }

  private void addOrders() {
    PlannedRequest[] planned = requests;
    int[] selection = namingIndexes;
    LongTable table = orderTable;
    LoadQueue queue = loads;
    for (int i = 0, count = namingCount; i < count; i++) {
      PlannedRequest request = planned[selection[i]];
      request.orderRow = table.findCandidateRow(request.keyHash);
      queue.addRow(table, request.orderRow);
    }
  }
}
