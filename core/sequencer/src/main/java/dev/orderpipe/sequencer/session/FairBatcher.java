package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Fills batches round-robin from the queues with released requests. Each queue's quantum has the
 * same number of bytes, and continues across the end of a batch, so backlogged sessions get equal
 * shares.
 */
final class FairBatcher {
  /** Large enough to amortize the cost of a run at every stage. */
  static final int QUANTUM_BYTES = 4096;

  private static final int MAX_SINGLE_RECORD_RUN_BYTES =
      BatchLayout.RUN_HEADER_BYTES + BatchLayout.MAX_RECORD_BYTES;

  private final ArrayDeque<RequestQueue> queues = new ArrayDeque<>();
  private final int maxPayloadBytes;
  private final IntConsumer runListener;
  private int quantumBytes = QUANTUM_BYTES;

  /** {@code runListener} receives the session ID of each run. */
  FairBatcher(int maxPayloadBytes, IntConsumer runListener) {
    this.maxPayloadBytes = maxPayloadBytes;
    this.runListener = runListener;
  }

  /** Adds a queue that has just got released requests. */
  void addQueue(RequestQueue queue) {
    queues.addLast(queue);
  }

  void removeQueue(RequestQueue queue) {
    queues.remove(queue);
  }

  boolean hasRequests() {
    return !queues.isEmpty();
  }

  /** Adds runs to an empty batch until it is full or all queues are empty. */
  void fillBatch(BatchWriter batch) {
    fillBatch(batch, maxPayloadBytes);
  }

  void fillBatch(BatchWriter batch, int preferredBytes) {
    int freeBytes = Math.min(maxPayloadBytes, preferredBytes) - BatchLayout.HEADER_BYTES;
    while (hasRequests()) {
      RequestQueue queue = queues.getFirst();
      int runBytes =
          queue.moveRun(batch, queues.size() == 1 ? freeBytes : Math.min(freeBytes, quantumBytes));
      if (runBytes == 0) {
        return;
      }
      freeBytes -= runBytes;
      quantumBytes -= runBytes;
      runListener.accept(queue.getSessionId());
      if (!queue.hasReleasedRequests() || quantumBytes < MAX_SINGLE_RECORD_RUN_BYTES) {
        endQuantum();
      }
      if (queue.endsBatches()) {
        return;
      }
    }
  }

  private void endQuantum() {
    RequestQueue queue = queues.removeFirst();
    if (queue.hasReleasedRequests()) {
      queues.addLast(queue);
    }
    quantumBytes = QUANTUM_BYTES;
  }
}
