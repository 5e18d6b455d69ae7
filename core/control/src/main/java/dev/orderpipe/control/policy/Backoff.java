package dev.orderpipe.control.policy;

/** The exponential backoff of all policies. */
final class Backoff {
  private static final int MAX_DOUBLINGS = 3;

  private Backoff() {}

  /** Doubles {@code baseNs} once per repetition, up to eight times its value. */
  static long getDelayNs(long baseNs, int repetitionCount) {
    return baseNs << Math.clamp(repetitionCount, 0, MAX_DOUBLINGS);
  }
}
