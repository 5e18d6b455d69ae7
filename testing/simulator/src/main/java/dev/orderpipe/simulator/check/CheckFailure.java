package dev.orderpipe.simulator.check;

/** A checker has found a violation. The message starts with the checker's name. */
public final class CheckFailure extends RuntimeException {
  public CheckFailure(Class<?> checker, String detail) {
    super(checker.getSimpleName() + ": " + detail);
  }
}
