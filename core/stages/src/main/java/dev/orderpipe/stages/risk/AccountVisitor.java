package dev.orderpipe.stages.risk;

/** Receives the state of accounts. */
public interface AccountVisitor {
  /** {@code exposure} includes {@code filledExposure}. */
  void visitAccount(
      long account, long balance, long exposure, long filledExposure, long openOrderCount);
}
