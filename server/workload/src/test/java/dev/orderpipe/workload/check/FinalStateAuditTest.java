package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.History;
import dev.orderpipe.workload.model.AccountSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinalStateAuditTest {
  private static final int ACCOUNT = 1;
  private static final long INITIAL_SEQUENCE = 10;
  private static final AccountSnapshot WITH_ORDERS = new AccountSnapshot(100, 40, 0, 2);
  private static final AccountSnapshot WITHOUT_ORDERS = new AccountSnapshot(100, 0, 0, 0);

  private final ControlLog controls = new ControlLog();
  private final FinalStateAudit audit;

  FinalStateAuditTest() {
    Workload workload = new Workload(1, Traffic.STANDARD, new Range(1, 1), new Range(1, 30));
    HistoryChecker checker =
        new HistoryChecker(
            workload,
            new RequestDays(workload, 1),
            new History(1, 1),
            new ClusterRules(1, 30, 10),
            List.of(controls),
            DecisionLookup.NONE);
    checker.setInitialState(ACCOUNT, INITIAL_SEQUENCE, WITH_ORDERS);
    audit = checker.createFinalAudit();
  }

  @Test
  void waitsForTheControlLogAndOrdersTheAnswersAroundAnEndOfDay() {
    audit.checkAccount(ACCOUNT, 22, WITHOUT_ORDERS);
    audit.checkAccount(ACCOUNT, 20, WITH_ORDERS);
    assertThat(audit.tryFinishAudit()).isFalse();

    controls.addEndOfDay(21);
    controls.advanceKnownSequence(22);

    assertThat(audit.tryFinishAudit()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    // endOfDaySequence, balance, exposure, openOrderCount
    "9, 100, 0, 0",
    "21, 100, 0, 0",
    "19, 100, 40, 2",
    "19, 99, 0, 0"
  })
  void findsAWrongStateAtSequence20(
      long endOfDaySequence, long balance, long exposure, long openOrderCount) {
    controls.addEndOfDay(endOfDaySequence);
    controls.advanceKnownSequence(21);
    audit.checkAccount(ACCOUNT, 20, new AccountSnapshot(balance, exposure, 0, openOrderCount));

    assertThatThrownBy(audit::tryFinishAudit)
        .isInstanceOf(PromiseViolationException.class)
        .hasMessageContaining("account " + ACCOUNT + " is");
  }
}
