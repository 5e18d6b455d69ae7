package dev.orderpipe.io.system.scheduling;

import java.util.function.BooleanSupplier;

/**
 * Decides whether an idle thread polls or blocks. Waking a blocked thread takes about 50 us in a
 * virtual machine. The thread polls only while its recent waits were short, so an idle process uses
 * no CPU time, and it yields between polls, so it takes only time that no other thread wants.
 */
public final class IdleSpinner {
  private static final int MIN_SCORE_TO_SPIN = 8;
  private static final int MAX_SCORE = 32;

  private final long maxSpinNs;
  private final BooleanSupplier allowsSpinning;
  private long waitStartNs;

  /** Rises by one with each wait below {@code maxSpinNs}, and halves with each other wait. */
  private int score;

  public IdleSpinner(long maxSpinNs, BooleanSupplier allowsSpinning) {
    this.allowsSpinning = allowsSpinning;
    this.maxSpinNs = maxSpinNs;
  }

  public void beginWait(long nowNs) {
    waitStartNs = nowNs;
  }

  /** Yields and returns true if the caller should poll again, or false if it should block. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  public boolean trySpin(long nowNs) {
    if (!hasShortWaits() || nowNs - waitStartNs >= maxSpinNs || !allowsSpinning.getAsBoolean()) {
      return false;
    }
    Thread.yield();
    return true;
  }

  public boolean hasShortWaits() {
    return score >= MIN_SCORE_TO_SPIN;
  }

  public void endWait(long nowNs) {
    score = nowNs - waitStartNs < maxSpinNs ? Math.min(MAX_SCORE, score + 1) : score / 2;
  }
}
