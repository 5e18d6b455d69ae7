package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Clock;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * Counts the stale reference prices, and the accounts whose exposure exceeds their balance. Time
 * and an end of day change those without visiting a row, so it checks a slice of the rows per step.
 * It is not replicated state, and changes none.
 */
final class RiskAlerts {
  private static final long STEP_INTERVAL_NS = 1_000_000;
  private static final int INSTRUMENTS_PER_STEP = 256;
  private static final int ACCOUNTS_PER_STEP = 32;

  private final Clock clock;
  private final Accounts accounts;
  private final Instruments instruments;
  private final Controls controls;

  /** The ordinals of the accounts that were beyond their limit when they were last checked. */
  private final BitSet exceededOrdinals = new BitSet();

  /** The same ordinals, in the order of their next check. */
  private final ArrayDeque<Integer> uncheckedOrdinals = new ArrayDeque<>();

  private int nextInstrumentOrdinal;
  private int staleCountInPass;
  private int staleCount;
  private long lastStepNs;

  RiskAlerts(Clock clock, RiskState state) {
    this.clock = clock;
    accounts = state.accounts;
    instruments = state.instruments;
    controls = state.controls;
    for (int ordinal = 0; ordinal < accounts.getRowCount(); ordinal++) {
      if (accounts.moveToOccupiedRow(ordinal)) {
        checkAccount();
      }
    }
  }

  int getExceededAccountCount() {
    return uncheckedOrdinals.size();
  }

  int getStalePriceCount() {
    return staleCount;
  }

  /** Must follow each venue event and load of the selected account. */
  void checkAccount() {
    if (accounts.getExposure() > accounts.getBalance()
        && accounts.computeExposure() > accounts.getBalance()
        && !exceededOrdinals.get(accounts.getRow())) {
      exceededOrdinals.set(accounts.getRow());
      uncheckedOrdinals.addLast(accounts.getRow());
    }
  }

  /** Returns whether a step was due. */
  boolean runStep(long nowNs) {
    if (nowNs - lastStepNs < STEP_INTERVAL_NS) {
      return false;
    }
    lastStepNs = nowNs;
    checkExceededAccounts();
    checkPrices();
    return true;
  }

  private void checkExceededAccounts() {
    for (int i = Math.min(ACCOUNTS_PER_STEP, uncheckedOrdinals.size()); i > 0; i--) {
      Integer ordinal = uncheckedOrdinals.removeFirst();
      if (accounts.moveToOccupiedRow(ordinal)
          && accounts.computeExposure() > accounts.getBalance()) {
        uncheckedOrdinals.addLast(ordinal);
      } else {
        exceededOrdinals.clear(ordinal);
      }
    }
  }

  private void checkPrices() {
    int end = Math.min(instruments.getRowCount(), nextInstrumentOrdinal + INSTRUMENTS_PER_STEP);
    long nowMicros = clock.getEpochMicros();
    long maxAgeMicros = controls.getMaxPriceAgeMicros();
    for (; nextInstrumentOrdinal < end; nextInstrumentOrdinal++) {
      instruments.moveTo(nextInstrumentOrdinal);
      if (instruments.getPrice() != 0 && !instruments.hasFreshPrice(nowMicros, maxAgeMicros)) {
        staleCountInPass++;
      }
    }
    if (end == instruments.getRowCount()) {
      staleCount = staleCountInPass;
      staleCountInPass = 0;
      nextInstrumentOrdinal = 0;
    }
  }
}
