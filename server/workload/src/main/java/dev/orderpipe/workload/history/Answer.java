package dev.orderpipe.workload.history;

import dev.orderpipe.protocol.Reason;
import java.util.Objects;

/** The final answer to one generated request, packed into two words. Reusable. */
public final class Answer {
  /** The partition of an answer whose source does not tell it. */
  public static final int UNKNOWN_PARTITION = -1;

  private static final int TIME_SHIFT = 16;
  private static final long DUPLICATE_BIT = 1 << 8;
  private static final long RESUBMITTED_BIT = 1 << 9;
  private static final int SEQUENCE_SHIFT = 10;

  /** Sequence number, flags and reason code. Never 0 once set. */
  long resultWord;

  private long timeMicros;
  private int partition = UNKNOWN_PARTITION;

  /**
   * Sets what the gateway returned.
   *
   * @param resubmitted whether an earlier attempt of this request had an unknown outcome
   */
  public Answer setResult(Reason reason, long sequence, boolean duplicate, boolean resubmitted) {
    partition = UNKNOWN_PARTITION;
    resultWord =
        (sequence << SEQUENCE_SHIFT)
            | (resubmitted ? RESUBMITTED_BIT : 0)
            | (duplicate ? DUPLICATE_BIT : 0)
            | Byte.toUnsignedLong(reason.code());
    return this;
  }

  /** Sets {@link dev.orderpipe.client.Result#getPartition}. Call it after {@link #setResult}. */
  public Answer setPartition(int partition) {
    this.partition = partition;
    return this;
  }

  public Answer setRefusal(Reason reason) {
    return setResult(reason, 0, /* duplicate= */ false, /* resubmitted= */ false);
  }

  /** Sets the answer's time since the run's start. It is rounded up to microseconds. */
  public Answer setTimeNs(long timeNs) {
    timeMicros = Math.ceilDiv(timeNs, 1000);
    return this;
  }

  public Reason getReason() {
    return Objects.requireNonNull(Reason.fromCode((byte) resultWord));
  }

  /** Returns whether this is the decision of its key, and not only the answer to one attempt. */
  public boolean isRecorded() {
    Reason reason = getReason();
    return reason.hasSequence()
        && reason != Reason.ID_CONFLICT
        && reason != Reason.DAY_REQUIRED
        && reason != Reason.ORDER_DAY_REQUIRED;
  }

  public long getSequence() {
    return resultWord >>> SEQUENCE_SHIFT;
  }

  public boolean isDuplicate() {
    return (resultWord & DUPLICATE_BIT) != 0;
  }

  public boolean isResubmitted() {
    return (resultWord & RESUBMITTED_BIT) != 0;
  }

  public int getPartition() {
    return partition;
  }

  long getTimeWord() {
    return timeMicros << TIME_SHIFT | (char) partition;
  }

  void setTimeWord(long word) {
    timeMicros = word >> TIME_SHIFT;
    partition = (short) word;
  }

  public long getTimeNs() {
    return timeMicros * 1000;
  }

  @Override
  public String toString() {
    return "%s (sequence=%d, duplicate=%b, resubmitted=%b)"
        .formatted(getReason(), getSequence(), isDuplicate(), isResubmitted());
  }
}
