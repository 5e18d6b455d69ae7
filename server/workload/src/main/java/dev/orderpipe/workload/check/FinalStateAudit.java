package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Passes the accounts' final states to the checker, with the trading days between which they held.
 * An answer can show that orders have expired before any gateway knows that the day has closed. Its
 * check is then deferred until a probe, which is a later, dated request, has proved the day.
 */
public final class FinalStateAudit {
  private record FinalState(int account, int earliestDay, AccountSnapshot snapshot) {}

  private final List<FinalState> deferredStates = new ArrayList<>();
  private final HistoryChecker checker;
  private final IntUnaryOperator knownDaysByAccount;

  /** {@code knownDaysByAccount} returns the latest trading day that a gateway has seen. */
  public FinalStateAudit(HistoryChecker checker, IntUnaryOperator knownDaysByAccount) {
    this.checker = checker;
    this.knownDaysByAccount = knownDaysByAccount;
  }

  /** Takes the answer to an account query that was sent on {@code tradingDay}. */
  public void checkAccount(int account, int tradingDay, AccountSnapshot snapshot) {
    FinalState state = new FinalState(account, tradingDay, snapshot);
    if (snapshot.openOrderCount() == 0 && checker.expectsOpenOrders(account)) {
      deferredStates.add(state);
    } else {
      checkState(state, tradingDay);
    }
  }

  public int getDeferredCount() {
    return deferredStates.size();
  }

  public int getDeferredAccount(int index) {
    return deferredStates.get(index).account();
  }

  /** Takes the answer to a probe that was dated {@code probeDay}. */
  public void checkDeferredAccount(int index, int probeDay, Reason probeReason) {
    int provenDay =
        switch (probeReason) {
          case DAY_CLOSED, AMBIGUOUS_DAY -> probeDay + 1;
          case DAY_EXPIRED -> probeDay + 2;
          default -> probeDay;
        };
    checkState(deferredStates.get(index), provenDay);
  }

  private void checkState(FinalState state, int provenDay) {
    int latestDay = Math.max(provenDay, knownDaysByAccount.applyAsInt(state.account()));
    checker.checkFinalState(state.account(), state.earliestDay(), latestDay, state.snapshot());
  }
}
