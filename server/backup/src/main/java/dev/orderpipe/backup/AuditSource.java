package dev.orderpipe.backup;

import dev.orderpipe.recorder.store.AuditStore;
import java.io.IOException;

/** The audit records of a partition's sequencers. Blocking. */
interface AuditSource {
  /** Copies what {@code record} lacks of the given range, as far as a sequencer supplies it. */
  void fetchRecord(AuditStore record, long firstSequence, long lastSequence) throws IOException;

  /** Makes the next fetch start with another sequencer. */
  void rotateDonors();

  /**
   * Returns whether the partition's history has no entry that ends at {@code sequence} with {@code
   * digest}. Returns false too if the sequencers have discarded that part of their records.
   */
  boolean contradictsEntry(long sequence, long digest) throws IOException;

  /**
   * Returns the oldest sequence number from which a reachable sequencer's record has no gap, or
   * {@link Long#MAX_VALUE}.
   */
  long fetchFirstRetainedSequence();

  /** Fails unless a majority answers that it lacks all of {@code gap}, and none offers a part. */
  void checkAbsence(AuditStore.Gap gap) throws IOException;
}
