package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Histories that reach the limits of funded accounts and of undated IDs. */
class LimitHistoryTest {
  private static final int FUNDED_COUNT = 20;
  private static final int UNDATED_ID_LIMIT = 1000;

  @Test
  void acceptsRejectionsAtTheLimitOfAccounts() {
    CheckSummary summary = recordAtAccountLimit(FUNDED_COUNT).checkHistory();

    assertThat(summary.answers().getCount(Reason.TOO_MANY_ACCOUNTS)).isPositive();
  }

  @Test
  void findsRejectionsBelowTheLimitOfAccounts() {
    assertThatThrownBy(recordAtAccountLimit(FUNDED_COUNT + 1)::checkHistory)
        .hasMessageContaining("expected a limit of at least 21");
  }

  @Test
  void acceptsRejectionsAtTheLimitOfUndatedIds() {
    CheckSummary summary = recordAtUndatedIdLimit(UNDATED_ID_LIMIT).checkHistory();

    assertThat(summary.answers().getCount(Reason.DAY_REQUIRED)).isPositive();
    assertThat(summary.uncheckedCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"999, expected day_required", "100000, got day_required"})
  void findsAnotherLimitOfUndatedIdsThanWasLogged(long loggedLimit, String expectedMessage) {
    assertThatThrownBy(recordAtUndatedIdLimit(loggedLimit)::checkHistory)
        .hasMessageContaining(expectedMessage);
  }

  private static RecordedRun recordAtAccountLimit(long minAccountLimit) {
    ClusterRules rules =
        new ClusterRules(1, RecordedRun.ACCOUNT_COUNT, Long.MAX_VALUE, minAccountLimit);
    RecordedRun run = new RecordedRun(1, rules, RecordedRun.ALL_TYPES, FUNDED_COUNT);
    run.recordAnswers(run::submit);
    return run;
  }

  private static RecordedRun recordAtUndatedIdLimit(long loggedLimit) {
    RecordedRun run = new RecordedRun(1, 1, Long.MAX_VALUE, RecordedRun.ALL_TYPES);
    run.cluster.undatedIdLimit = UNDATED_ID_LIMIT;
    run.checker.observeUndatedIdLimit(0, loggedLimit);
    run.recordAnswers(run::submit);
    return run;
  }
}
