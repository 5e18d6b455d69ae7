package dev.orderpipe.replica.stage;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * A stage's deterministic logic, run on the polling thread. Output and state hash depend only on
 * the records applied. {@link #doWork} advances background work, such as a snapshot.
 */
public interface StateMachine extends Agent, AutoCloseable {
  /** An upper bound of the records in one batch: each takes at least its header. */
  int MAX_BATCH_RECORDS = Limits.MAX_DATAGRAM_BYTES / BatchLayout.RECORD_HEADER_BYTES;

  /**
   * Starts the disk reads that the next batch needs, and returns whether it can be applied now. The
   * runtime calls it with the same batch until it returns true, and then applies that whole batch.
   *
   * @throws IOException if stored state is unreadable, so that the replica must be rebuilt
   */
  boolean prepareBatch(BatchReader batch) throws IOException;

  /**
   * Hints at a later batch while {@link #prepareBatch} waits, so that the disk reads of several
   * batches overlap. Has no effect on the state.
   */
  default void prefetchBatch(BatchReader batch) {}

  /** Returns false if a further {@link #prefetchBatch} would delay the waiting batch. */
  default boolean acceptsPrefetch() {
    return true;
  }

  /**
   * Offers a later batch for the work that another thread can do in advance. The runtime offers
   * each batch at most once, in order, and only if a core is free. Has no effect on the state.
   */
  default void planAhead(BatchReader batch) {}

  /**
   * Applies all records of the batch that {@link #prepareBatch} has just accepted.
   *
   * @param input is before its first record, and may be left anywhere
   * @param output has the batch header. It receives the runs of {@code input}, with exactly one
   *     record per input record
   * @param stateHashes receives at index {@code i} the value that {@link #getStateHash} has after
   *     record {@code i}. Its length is {@link #MAX_BATCH_RECORDS}
   */
  void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes);

  /**
   * Like {@link #applyBatch}, for a batch of an earlier release. Returns the position after it,
   * with the digests that the release computed, and leaves {@code input} on its last record.
   */
  default StreamPosition applyLegacyBatch(
      BatchReader input, BatchWriter output, StreamPosition previous) throws IOException {
    throw new IllegalStateException("sequence " + input.getFirstSequence() + " needs a migration");
  }

  /** Returns the hash of the whole state, in constant time. */
  long getStateHash();

  /**
   * Starts writing the state as it is now, while later records are applied. One of the callbacks
   * follows on the polling thread; until then the runtime starts no other snapshot. The files are
   * durable and pinned once for the caller. A {@code CorruptFileException} means that the state
   * does not match its hash, so that the replica must be rebuilt.
   */
  void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure);

  @Override
  default int doWork(long nowNs) {
    return 0;
  }

  @Override
  default long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  /** Releases memory, pins and workers without blocking. A snapshot in progress may fail. */
  @Override
  void close();
}
