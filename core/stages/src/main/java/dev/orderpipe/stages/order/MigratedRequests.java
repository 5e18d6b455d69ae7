package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the requests of an earlier release imply for the batch that is being applied. Each {@code
 * index} is that of a valid record with a request ID. Results must be equal on all replicas.
 */
public interface MigratedRequests {
  /**
   * Returns the sequence number of the request that this request repeats or this decision query
   * names, or 0. It is asked only if the index lacks the key, as is {@link #findReason}.
   */
  long findOriginalSequence(int index);

  /** Returns an answer that is not recorded, or null to continue. */
  @Nullable Reason findReason(int index);

  /** Returns whether {@link #appendOrderRequest} must write the output of this record. */
  boolean namesEarlierOrder(int index);

  /**
   * Appends the one output record of an order status query, or of a new request that names an
   * order. The latter's planned output is at {@code plannedOffset}.
   */
  void appendOrderRequest(int index, Buffer planned, int plannedOffset, BatchWriter output);
}
