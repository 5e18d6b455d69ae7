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

  /** The sequence number of the query that found the state before the run. */
  long initialSequence;

  /** False if the partition held its limit of accounts when the run funded this one. */
  boolean isFunded;

  void setInitialState(long sequence, AccountSnapshot state) {
    initialSequence = sequence;
    balance = state.balance();
    exposure = state.exposure();
    filledExposure = state.filledExposure();
    openOrderCount = state.openOrderCount();
    isFunded = balance != 0;
  }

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

  AccountSnapshot toSnapshot() {
    return new AccountSnapshot(balance, exposure, filledExposure, openOrderCount);
  }
}
