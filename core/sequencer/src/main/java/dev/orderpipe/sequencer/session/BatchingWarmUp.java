package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;
import java.util.List;

/** Batches scratch requests, so that a follower has compiled that code before it must lead. */
public final class BatchingWarmUp {
  private static final int REQUESTS_PER_MESSAGE = 200;
  private static final int ROUND_COUNT = 20;

  private BatchingWarmUp() {}

  public static void batchScratchRequests(BatchWriter batch) {
    FairBatcher batcher = new FairBatcher(batch.getBuffer().capacity(), _ -> {});
    List<RequestQueue> queues =
        List.of(
            new RequestQueue(1, 0, REQUESTS_PER_MESSAGE),
            new RequestQueue(2, 0, REQUESTS_PER_MESSAGE));
    Buffer emptyRecords = new Buffer(REQUESTS_PER_MESSAGE * BatchLayout.RECORD_HEADER_BYTES);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (RequestQueue queue : queues) {
        queue.offerRequests(
            queue.getNextRequestNumber(), 0, emptyRecords, 0, emptyRecords.capacity());
        batcher.addQueue(queue);
      }
      while (batcher.hasRequests()) {
        batch.beginBatch(1, 0);
        batcher.fillBatch(batch);
      }
    }
  }
}
