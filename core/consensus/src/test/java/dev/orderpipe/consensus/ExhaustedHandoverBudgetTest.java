package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExhaustedHandoverBudgetTest {
  /** At this excess, gateways refuse requests. */
  private static final long SEVERE_EXCESS_MICROS = 50_000;

  private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final HandoverBudget budget = new HandoverBudget();
  private long nowNs;

  @Test
  @ExpectedToFail(
      value = "a slow leader stays for a minute once the budget and its override are spent",
      withExceptions = AssertionError.class)
  void permitsAnotherHandoverWhileTheLeaderIsSeverelySlow() {
    for (int count = 0; count < 3; count++) {
      budget.recordHandover(nowNs);
    }
    leadSlowly(/* windowCount= */ 5);
    budget.tryOverrideForSevereExcess(nowNs);
    budget.recordHandover(nowNs);

    leadSlowly(/* windowCount= */ 100);

    assertThat(budget.hasToken(nowNs) || budget.tryOverrideForSevereExcess(nowNs)).isTrue();
  }

  private void leadSlowly(int windowCount) {
    for (int count = 0; count < windowCount; count++) {
      nowNs += WINDOW_NS;
      budget.recordWindow(SEVERE_EXCESS_MICROS, /* leading= */ true, nowNs);
    }
  }
}
