package dev.orderpipe.client;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.control.RequestsEncoder;
import java.util.ArrayDeque;

/** Recycles batches in LIFO order, so that a steady load allocates nothing and stays in cache. */
final class BatchPool {
  private static final int MAX_BATCH_BYTES = 2048;
  private static final int MAX_FREE_COUNT = 2048;

  private final ArrayDeque<RequestBatch> freeBatches = new ArrayDeque<>();
  private final int batchBytes;

  BatchPool(int datagramBytes) {
    batchBytes =
        Math.min(
            MAX_BATCH_BYTES,
            Limits.getMaxPayloadBytes(datagramBytes) - RequestsEncoder.BLOCK_LENGTH);
  }

  RequestBatch acquireBatch() {
    return freeBatches.isEmpty() ? new RequestBatch(batchBytes) : freeBatches.removeLast();
  }

  void releaseBatch(RequestBatch batch) {
    batch.clear();
    if (freeBatches.size() < MAX_FREE_COUNT) {
      freeBatches.addLast(batch);
    }
  }
}
