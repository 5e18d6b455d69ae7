package dev.orderpipe.io;

/** Always-on checks. A violation is a bug, and its exception stops the process. */
public final class Invariants {
  private Invariants() {}

  public static void check(boolean condition, String invariant) {
    if (!condition) {
      throw new IllegalStateException("invariant violated: " + invariant);
    }
  }

  /** Also reports the two compared values, without allocating while {@code condition} holds. */
  public static void check(boolean condition, String invariant, long left, long right) {
    if (!condition) {
      throw createViolation(invariant, left, right);
    }
  }

  /** Keeps the code that {@link #check} adds to its callers short. */
  private static IllegalStateException createViolation(String invariant, long left, long right) {
    return new IllegalStateException(
        "invariant violated: " + invariant + " (" + left + ", " + right + ")");
  }
}
