package dev.orderpipe.workload.history;

import dev.orderpipe.protocol.Reason;
import java.util.Objects;

/** The final answer to one generated request, packed into two words. Reusable. */
public final class Answer {
  private static final long DUPLICATE_BIT = 1 << 8;
  private static final long RESUBMITTED_BIT = 1 << 9;
  private static final int SEQUENCE_SHIFT = 10;

  /** Sequence number, flags and reason code. Never 0 once set. */
  long resultWord;

  long timeMicros;

  /**
   * Sets what the gateway returned.
   *
   * @param resubmitted whether an earlier attempt of this request had an unknown outcome
   */
  public Answer setResult(Reason reason, long sequence, boolean duplicate, boolean resubmitted) {
    resultWord =
        (sequence << SEQUENCE_SHIFT)
            | (resubmitted ? RESUBMITTED_BIT : 0)
            | (duplicate ? DUPLICATE_BIT : 0)
            | Byte.toUnsignedLong(reason.code());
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

  public long getTimeNs() {
    return timeMicros * 1000;
  }

  @Override
  public String toString() {
    return "%s (sequence=%d, duplicate=%b, resubmitted=%b)"
        .formatted(getReason(), getSequence(), isDuplicate(), isResubmitted());
  }
}
