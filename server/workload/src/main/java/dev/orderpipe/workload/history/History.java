package dev.orderpipe.workload.history;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;

/**
 * A bounded ring of answers, indexed by request number. Any number of senders write it, each to its
 * own numbers, and one consumer reads it in order.
 */
public final class History {
  public static final int BYTES_PER_ANSWER = 2 * Long.BYTES;

  /** Makes {@link #reservation} larger than any count, so that it stays as it is. */
  private static final long ENDED_BIT = 1L << 62;

  private final int capacity;

  /** Two words per entry. The first is 0 until the answer is recorded. */
  private final AtomicLongArray words;

  /** The reserved count. It has no lock, so a preempted sender does not delay the others. */
  private final AtomicLong reservation = new AtomicLong();

  // releasedCount <= reservedCount <= requestCount, and reservedCount <= releasedCount + capacity.
  private volatile long releasedCount;
  private volatile long requestCount;

  /** Senders may be about {@code maxWindow} requests ahead of the oldest unanswered one. */
  public History(long requestCount, int maxWindow) {
    this.requestCount = requestCount;
    capacity = BitUtil.findNextPositivePowerOfTwo(Math.clamp(requestCount, 1, maxWindow));
    words = new AtomicLongArray(2 * capacity);
  }

  /**
   * Announces the requests below {@code count} before any of them is sent, and returns how many of
   * them may be sent now. The checker relies on this: a request that is not yet reserved will be
   * ordered after every answer known now.
   */
  public long reserveNumbers(long count) {
    long grantedCount = Math.min(count, Math.min(requestCount, releasedCount + capacity));
    return Math.min(
        grantedCount, reservation.accumulateAndGet(grantedCount, Math::max) & ~ENDED_BIT);
  }

  /** Ends the history after the requests that are already reserved. */
  public void endEarly() {
    requestCount = reservation.updateAndGet(count -> count | ENDED_BIT) & ~ENDED_BIT;
  }

  public void recordAnswer(long number, Answer answer) {
    int index = getIndex(number);
    words.setPlain(index + 1, answer.getTimeWord());
    words.setRelease(index, answer.resultWord);
  }

  /** Returns whether no sender ever waits for the consumer. */
  public boolean holdsAllRequests() {
    return requestCount <= capacity;
  }

  public long getRequestCount() {
    return requestCount;
  }

  public long getReservedCount() {
    return reservation.get() & ~ENDED_BIT;
  }

  public long getReleasedCount() {
    return releasedCount;
  }

  /** Returns whether the consumer has released the answer to every request. */
  public boolean isComplete() {
    return releasedCount == requestCount;
  }

  public boolean hasAnswer(long number) {
    long offset = number - releasedCount;
    return offset < 0 || (offset < capacity && words.getAcquire(getIndex(number)) != 0);
  }

  /** Requires that {@code number} has an answer and is not yet released. */
  public void readAnswer(long number, Answer target) {
    int index = getIndex(number);
    target.resultWord = words.getPlain(index);
    target.setTimeWord(words.getPlain(index + 1));
  }

  /** Frees the entries below {@code count} for reuse. */
  public void releaseNumbers(long count) {
    for (long number = releasedCount; number < count; number++) {
      words.setPlain(getIndex(number), 0);
    }
    releasedCount = count;
  }

  private int getIndex(long number) {
    return 2 * (int) (number & (capacity - 1));
  }
}
