package dev.orderpipe.control.health;

import java.util.concurrent.TimeUnit;

/** The accumulated {@link DigestResult}s on one replica's current state. */
final class DigestStatus {
  /** How long a third replica has to decide a dispute. */
  private static final long DISPUTE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** A mismatch outlives the state, so a replica that rebuilds at once is still ejected. */
  private static final long MISMATCH_RETENTION_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private int stateNonce;
  private int divergedNonce;
  private int mismatchedNonce;
  private long mismatchExpiryNs;
  private long disputedIndex;
  private long disputeStartNs;

  void setStateNonce(int stateNonce) {
    if (this.stateNonce != stateNonce) {
      this.stateNonce = stateNonce;
      disputedIndex = 0;
    }
  }

  /** Applies a result, and returns whether it is the first proof that this state has diverged. */
  boolean applyResult(int sampledNonce, long index, DigestResult result, long nowNs) {
    boolean newMismatch = result == DigestResult.WRONG_OUTPUT && mismatchedNonce != sampledNonce;
    if (newMismatch) {
      mismatchedNonce = sampledNonce;
      mismatchExpiryNs = nowNs + MISMATCH_RETENTION_NS;
    }
    if (sampledNonce != stateNonce || hasDiverged()) {
      return newMismatch;
    }
    switch (result) {
      case CONFIRMED -> disputedIndex = index >= disputedIndex ? 0 : disputedIndex;
      case DISPUTED -> {
        if (disputedIndex == 0) {
          disputedIndex = index;
          disputeStartNs = nowNs;
        }
      }
      case WRONG_INPUT, WRONG_OUTPUT -> divergedNonce = stateNonce;
    }
    return hasDiverged();
  }

  boolean hasDiverged() {
    return stateNonce != 0 && stateNonce == divergedNonce;
  }

  /** Returns the latest state that is known to have diverged, or 0. */
  int getDivergedNonce() {
    return divergedNonce;
  }

  /** Returns whether the replica itself computed a wrong output, now or recently. */
  boolean hasMismatch(long nowNs) {
    return (hasDiverged() && stateNonce == mismatchedNonce) || nowNs < mismatchExpiryNs;
  }

  boolean isDisputed(long nowNs) {
    return disputedIndex != 0 && nowNs - disputeStartNs >= DISPUTE_TIMEOUT_NS;
  }
}
