package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;

/** Receives the state of accounts. */
public interface AccountVisitor {
  /** {@code exposure} includes {@code filledExposure}. A cash balance may be negative. */
  void visitAccount(
      long account,
      AccountType type,
      AccountStatus status,
      long balance,
      long exposure,
      long filledExposure,
      long openOrderCount);

  /**
   * Follows {@link #visitAccount} for each position of that account that is not 0.
   *
   * @param quantity is positive; see {@link Quantities}
   */
  default void visitPosition(String symbol, boolean isShort, long quantity, long collateral) {}
}
