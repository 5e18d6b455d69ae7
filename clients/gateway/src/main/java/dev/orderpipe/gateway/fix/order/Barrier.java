package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.protocol.Reason;
import java.util.Arrays;

/**
 * A sequence number in each partition that follows every decision so far, and every request that
 * this thread has submitted. It is that of a query, which is repeated until it has an answer.
 */
final class Barrier {
  /** Tells whether a reader has reached a sequence number. */
  @FunctionalInterface
  interface Progress {
    boolean hasPassed(int partition, long sequence);
  }

  private static final long UNSUBMITTED = -1;
  private static final long SUBMITTED = 0;

  private final Request query = new Request();
  private final Pipeline pipeline;
  private final long[] sequences;

  Barrier(Pipeline pipeline) {
    this.pipeline = pipeline;
    sequences = new long[pipeline.getPartitionCount()];
    Arrays.fill(sequences, UNSUBMITTED);
    submitQueries();
  }

  /** Also repeats the queries that have failed. */
  boolean isPassedBy(Progress progress) {
    submitQueries();
    for (int partition = 0; partition < sequences.length; partition++) {
      if (sequences[partition] <= SUBMITTED
          || !progress.hasPassed(partition, sequences[partition])) {
        return false;
      }
    }
    return true;
  }

  /** Requires {@link #isPassedBy}. A child partition that is newer has only later records. */
  boolean follows(int partition, long sequence) {
    return partition < sequences.length && sequence < sequences[partition];
  }

  private void submitQueries() {
    for (int index = 0; index < sequences.length; index++) {
      int partition = index;
      if (sequences[partition] == UNSUBMITTED && pipeline.isAvailable(partition)) {
        sequences[partition] = SUBMITTED;
        Reason refusal =
            pipeline.submitRequest(
                query.setInstrumentQuery("-").setPartition(partition),
                result ->
                    sequences[partition] =
                        result.getOutcome().isDecision() ? result.getSequence() : UNSUBMITTED);
        sequences[partition] = refusal == null ? SUBMITTED : UNSUBMITTED;
      }
    }
  }
}
