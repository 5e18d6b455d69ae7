package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;

/** The state of one account in the {@link PartitionModel}, and the rules that involve no order. */
final class ModelAccount {
  long balance;

  /** Includes {@link #filledExposure}. */
  long exposure;

  long filledExposure;
  long openOrderCount;
  int massCancelCount;

  /** Set if a request may have been applied but its decision could not be learned. */
  boolean isIndeterminate;

  Reason applyDeposit(long amount) {
    if (balance > Long.MAX_VALUE - amount) {
      return Reason.OVERFLOW;
    }
    balance += amount;
    return Reason.OK;
  }

  Reason applyWithdrawal(long amount) {
    if (amount > balance - exposure) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    balance -= amount;
    return Reason.OK;
  }

  Reason applySettlement(long amount) {
    if (amount > filledExposure) {
      return Reason.EXCESS_SETTLEMENT;
    }
    filledExposure -= amount;
    exposure -= amount;
    return Reason.OK;
  }

  void closeAllOrders() {
    exposure = filledExposure;
    openOrderCount = 0;
  }

  AccountSnapshot toSnapshot() {
    return new AccountSnapshot(balance, exposure, filledExposure, openOrderCount);
  }
}
