package dev.orderpipe.workload.history;

import dev.orderpipe.protocol.Reason;
import java.util.Objects;

/** The final answer to one generated request, packed into two words. Reusable. */
public final class Answer {
  private static final long DUPLICATE_BIT = 1 << 8;
  private static final long RESUBMITTED_BIT = 1 << 9;
  private static final long NEXT_DAY_BIT = 1 << 10;
  private static final long DAY_CHANGED_BIT = 1 << 11;
  private static final int SEQUENCE_SHIFT = 12;
  private static final int TRADING_DAY_BITS = 20;
  private static final int TRADING_DAY_MASK = (1 << TRADING_DAY_BITS) - 1;

  /** Sequence number, flags and reason code. Never 0 once set. */
  long resultWord;

  long timeWord;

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

  /** Notes that a resubmission got the answer of the day after its assumed day. */
  public Answer markAsOfNextDay() {
    resultWord |= NEXT_DAY_BIT;
    return this;
  }

  /** Notes that the library reported this answer of a closed day as DAY_CHANGED. */
  public Answer markAsDayChange() {
    resultWord |= DAY_CHANGED_BIT;
    return this;
  }

  public Answer setRefusal(Reason reason) {
    return setResult(reason, 0, /* duplicate= */ false, /* resubmitted= */ false);
  }

  /** Sets the day on which the request was dated, and the answer's time since the run's start. */
  public Answer setTimes(int tradingDay, long timeNs) {
    timeWord = (Math.ceilDiv(timeNs, 1000) << TRADING_DAY_BITS) | (tradingDay & TRADING_DAY_MASK);
    return this;
  }

  public Reason getReason() {
    return Objects.requireNonNull(Reason.fromCode((byte) resultWord));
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

  public boolean isOfNextDay() {
    return (resultWord & NEXT_DAY_BIT) != 0;
  }

  public boolean isDayChange() {
    return (resultWord & DAY_CHANGED_BIT) != 0;
  }

  public int getTradingDay() {
    return (int) (timeWord & TRADING_DAY_MASK);
  }

  public long getTimeNs() {
    return (timeWord >>> TRADING_DAY_BITS) * 1000;
  }

  @Override
  public String toString() {
    return "%s (sequence=%d, tradingDay=%d, duplicate=%b, resubmitted=%b)"
        .formatted(getReason(), getSequence(), getTradingDay(), isDuplicate(), isResubmitted());
  }
}
