package dev.orderpipe.replica;

import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.multicast.ReceivedBatch;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StateMachine;
import java.io.IOException;

/** Feeds the batches of a link to one loaded stage. */
final class StageInput {
  private static final int MAX_PREFETCHED_BATCHES = 64;

  private static final int MAX_PLANNED_BATCHES = 4;

  /** A shorter batch takes less time to plan than to pass to another thread. */
  private static final int MIN_PLANNED_BATCH_BYTES = 2048;

  private final ReceivedBatch received = new ReceivedBatch();
  private final BatchReader reader = new BatchReader();
  private final LinkReceiver link;
  private final StateMachine machine;
  private final BatchApplier applier;
  private final boolean plansAhead;
  private long plannedIndex;
  private long prefetchedIndex;
  private long timestampMicros;

  StageInput(LinkReceiver link, StateMachine machine, BatchApplier applier, boolean plansAhead) {
    this.plansAhead = plansAhead;
    this.link = link;
    this.machine = machine;
    this.applier = applier;
  }

  /** Returns false if the next batch has not arrived, or waits for the disk. */
  boolean tryApplyNextBatch() throws IOException {
    long index = applier.getIndex() + 1;
    if (plansAhead) {
      planBatchesAfter(index);
    }
    if (!readBatch(index)) {
      return false;
    }
    if (applier.tryApplyBatch(reader, received.getDigest())) {
      timestampMicros = reader.getTimestampMicros();
      link.consumeThrough(index);
      return true;
    }
    prefetchedIndex = Math.max(prefetchedIndex, index);
    while (prefetchedIndex < index + MAX_PREFETCHED_BATCHES
        && machine.acceptsPrefetch()
        && readBatch(prefetchedIndex + 1)) {
      machine.prefetchBatch(reader);
      prefetchedIndex++;
    }
    return false;
  }

  /** Returns the stamp of the last applied batch. */
  long getTimestampMicros() {
    return timestampMicros;
  }

  private void planBatchesAfter(long index) {
    plannedIndex = Math.max(plannedIndex, index);
    while (plannedIndex < index + MAX_PLANNED_BATCHES && readBatch(plannedIndex + 1)) {
      if (received.getPayloadLength() >= MIN_PLANNED_BATCH_BYTES) {
        machine.planAhead(reader);
      }
      plannedIndex++;
    }
  }

  private boolean readBatch(long index) {
    if (!link.readBatch(index, received)) {
      return false;
    }
    reader.wrap(received.getBuffer(), received.getPayloadOffset(), received.getPayloadLength());
    return true;
  }
}
