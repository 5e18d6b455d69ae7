package dev.orderpipe.workload.check;

import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import java.util.function.LongConsumer;

/**
 * Sorts one partition's decisions by sequence number, in a ring that grows up to a bound.
 *
 * <p>Control records and other clients also take sequence numbers, so a gap does not show whether
 * an answer is outstanding. A barrier does: once every request that had been sent when the barrier
 * was set is added, no decision up to the barrier's sequence number can be missing.
 */
final class SequenceSorter {
  private static final int MAX_CAPACITY = 1 << 26;

  /** The request number plus 1, or 0 for a gap. */
  private long[] entries;

  private long drainedSequence;
  private long barrierSequence;
  private long highestSequence;

  SequenceSorter(int initialCapacity) {
    entries = new long[Integer.highestOneBit(initialCapacity)];
  }

  /** Declares that {@code sequence} was answered before the first request was sent. */
  void startAfter(long sequence) {
    highestSequence = Math.max(highestSequence, sequence);
    barrierSequence = highestSequence;
    drainedSequence = highestSequence;
  }

  /** Declares that {@code sequence} precedes the decisions added so far, in some partition. */
  void extendTo(long sequence) {
    while (sequence - drainedSequence > entries.length && entries.length < MAX_CAPACITY) {
      doubleCapacity();
    }
    highestSequence = Math.max(highestSequence, sequence);
  }

  long getDrainedSequence() {
    return drainedSequence;
  }

  long getBarrierSequence() {
    return barrierSequence;
  }

  void addDecision(long number, long sequence) {
    if (sequence <= drainedSequence || sequence - drainedSequence > MAX_CAPACITY) {
      throw createViolation(
          number, sequence, "was sent just after the answer with sequence=" + drainedSequence);
    }
    while (sequence - drainedSequence > entries.length) {
      doubleCapacity();
    }
    int index = getIndex(sequence, entries);
    if (entries[index] != 0) {
      throw createViolation(number, sequence, "so has request " + (entries[index] - 1));
    }
    entries[index] = number + 1;
    highestSequence = Math.max(highestSequence, sequence);
  }

  /**
   * Passes on the request numbers up to the barrier, and moves it to the highest known sequence.
   */
  void drainToBarrier(LongConsumer consumer) {
    while (drainedSequence < barrierSequence) {
      int index = getIndex(++drainedSequence, entries);
      if (entries[index] != 0) {
        consumer.accept(entries[index] - 1);
        entries[index] = 0;
      }
    }
    barrierSequence = highestSequence;
  }

  private void doubleCapacity() {
    long[] grown = new long[2 * entries.length];
    for (long sequence = drainedSequence + 1; sequence <= highestSequence; sequence++) {
      grown[getIndex(sequence, grown)] = entries[getIndex(sequence, entries)];
    }
    entries = grown;
  }

  private static int getIndex(long sequence, long[] ring) {
    return (int) (sequence & (ring.length - 1));
  }

  private static PromiseViolationException createViolation(
      long number, long sequence, String contradiction) {
    return new PromiseViolationException(
        Kind.SEQUENCE_ORDER,
        "request " + number + " has sequence=" + sequence + ", but " + contradiction);
  }
}
