package dev.orderpipe.stages.risk;

/**
 * Divides the firm's budget at a split: each half gets the exposure that its accounts had at the
 * fork, and half of the unused rest. That exposure is known only once the {@link SplitSweeper} has
 * visited every account. Until then the budget stays, and {@link #getReservedBudget} of it is not
 * available. See journal/split-sweep.md.
 */
final class BudgetDivision {
  private final Setting isActive;

  /** The other half's share of the unused budget, plus the exposure of its visited accounts. */
  private final Setting siblingBudget;

  /** What bulk closes have released since the fork, less the part of the visited accounts. */
  private final Setting withheldBudget;

  private final Setting[] closeSequences;
  private final Setting[] forkCloseSequences;

  /** Is derived from the settings, because every order with a budget reads it. */
  private long reservedBudget;

  BudgetDivision(RiskSettings settings) {
    isActive = settings.isDividingBudget;
    siblingBudget = settings.siblingBudget;
    withheldBudget = settings.withheldBudget;
    closeSequences = settings.closeSequences;
    forkCloseSequences = settings.forkCloseSequences;
    updateReservedBudget();
  }

  /** Is 0 unless a division is in progress. */
  long getReservedBudget() {
    return reservedBudget;
  }

  boolean isActive() {
    return isActive.get() != 0;
  }

  /** Continues any division of an earlier split. {@code exposure} is that of both halves. */
  void beginDivision(long budget, long exposure, boolean isChild) {
    for (int lifetime = 0; !isActive() && lifetime < closeSequences.length; lifetime++) {
      forkCloseSequences[lifetime].set(closeSequences[lifetime].get());
    }
    isActive.set(1);
    long unusedBudget = addSaturated(budget - exposure, -siblingBudget.get());
    long childShare = Math.floorDiv(unusedBudget, 2);
    addAmounts(isChild ? unusedBudget - childShare : childShare, 0);
  }

  /** The other half counts a part of {@code amount} as its own release, so neither may use it. */
  void withholdRelease(long amount) {
    addAmounts(0, amount);
  }

  /** Must precede the closing of the orders of the moved account under the cursor. */
  void transferOpenValue(Accounts account) {
    long forkValue = account.computeEarlierOpenValue(forkCloseSequences);
    addAmounts(forkValue, account.computeExposure() - account.getFilledExposure() - forkValue);
  }

  void transferFilledExposure(long amount) {
    addAmounts(amount, 0);
  }

  /** Returns this partition's part of {@code budget}. */
  long computeOwnBudget(long budget) {
    return budget - Math.clamp(siblingBudget.get(), 0, budget);
  }

  void endDivision() {
    if (isActive()) {
      isActive.set(0);
      siblingBudget.set(0);
      withheldBudget.set(0);
      updateReservedBudget();
    }
  }

  private void addAmounts(long siblingDifference, long withheldDifference) {
    if (isActive()) {
      siblingBudget.set(addSaturated(siblingBudget.get(), siblingDifference));
      withheldBudget.set(Math.max(0, addSaturated(withheldBudget.get(), withheldDifference)));
      updateReservedBudget();
    }
  }

  private void updateReservedBudget() {
    reservedBudget = addSaturated(Math.max(0, siblingBudget.get()), withheldBudget.get());
  }

  private static long addSaturated(long first, long second) {
    long sum = first + second;
    if (((first ^ sum) & (second ^ sum)) >= 0) {
      return sum;
    }
    return first < 0 ? -Long.MAX_VALUE : Long.MAX_VALUE;
  }
}
