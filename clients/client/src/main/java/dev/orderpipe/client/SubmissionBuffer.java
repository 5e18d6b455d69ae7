package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A queue of encoded requests and their futures that is filled, then drained. Not thread-safe. */
final class SubmissionBuffer {
  // An entry is the partition, the trading day and the record.
  private static final int TRADING_DAY_OFFSET = Integer.BYTES;
  private static final int RECORD_OFFSET = 2 * Integer.BYTES;

  private static final int INITIAL_BYTES = 4096;

  private final Queue<CompletableFuture<Result>> futures = new ArrayDeque<>();
  private final Buffer entries = new Buffer(INITIAL_BYTES);
  private int readOffset;
  private int writeOffset;

  int size() {
    return futures.size();
  }

  void addRequest(Request request, int partition, CompletableFuture<Result> future) {
    int length = BatchLayout.getRecordLength(request.getRecord(), 0);
    if (writeOffset + RECORD_OFFSET + length > entries.capacity()) {
      entries.wrap(Arrays.copyOf(entries.byteArray(), Math.multiplyExact(2, entries.capacity())));
    }
    entries.putInt(writeOffset, partition);
    entries.putInt(writeOffset + TRADING_DAY_OFFSET, request.getTradingDay());
    entries.putBytes(writeOffset + RECORD_OFFSET, request.getRecord(), 0, length);
    writeOffset += RECORD_OFFSET + length;
    futures.add(future);
  }

  int getOldestPartition() {
    return entries.getInt(readOffset);
  }

  int getOldestTradingDay() {
    return entries.getInt(readOffset + TRADING_DAY_OFFSET);
  }

  /** Copies the oldest record to offset 0 of {@code record}, and returns its future. */
  CompletableFuture<Result> removeOldest(Buffer record) {
    int length = BatchLayout.getRecordLength(entries, readOffset + RECORD_OFFSET);
    record.putBytes(0, entries, readOffset + RECORD_OFFSET, length);
    readOffset += RECORD_OFFSET + length;
    if (readOffset == writeOffset) {
      readOffset = 0;
      writeOffset = 0;
    }
    return futures.remove();
  }
}
