package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.History;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinalStateAuditTest {
  private static final int ACCOUNT = 1;
  private static final int FIRST_DAY = 1;
  private static final AccountSnapshot WITH_ORDERS = new AccountSnapshot(100, 40, 0, 2);
  private static final AccountSnapshot WITHOUT_ORDERS = new AccountSnapshot(100, 0, 0, 0);

  private final FinalStateAudit audit;
  private int knownDay = FIRST_DAY;

  FinalStateAuditTest() {
    Workload workload = new Workload(1, Traffic.STANDARD, new Range(1, 1), new Range(1, 30));
    HistoryChecker checker =
        new HistoryChecker(workload, new ClusterRules(1, 30, 10), new History(1, 1));
    checker.setInitialState(ACCOUNT, 1, FIRST_DAY, WITH_ORDERS);
    audit = new FinalStateAudit(checker, _ -> knownDay);
  }

  @Test
  void checksAStateWithOpenOrdersAtOnce() {
    audit.checkAccount(ACCOUNT, FIRST_DAY, WITH_ORDERS);

    assertThat(audit.getDeferredCount()).isZero();
    assertWrongState(
        () -> audit.checkAccount(ACCOUNT, FIRST_DAY, new AccountSnapshot(100, 20, 0, 1)));
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          gatewayDay, probeDay, probeReason
          1,          1,        DAY_CLOSED
          1,          1,        DAY_EXPIRED
          1,          2,        UNKNOWN_ORDER
          2,          1,        UNKNOWN_ORDER
          """)
  void acceptsExpiredOrdersOnceALaterDayIsProven(int gatewayDay, int probeDay, Reason probeReason) {
    audit.checkAccount(ACCOUNT, FIRST_DAY, WITHOUT_ORDERS);
    knownDay = gatewayDay;

    assertThat(audit.getDeferredAccount(0)).isEqualTo(ACCOUNT);
    assertThatNoException().isThrownBy(() -> audit.checkDeferredAccount(0, probeDay, probeReason));
  }

  @Test
  void detectsOrdersThatWereLostWhileTheDayWasOpen() {
    audit.checkAccount(ACCOUNT, FIRST_DAY, WITHOUT_ORDERS);

    assertWrongState(() -> audit.checkDeferredAccount(0, FIRST_DAY, Reason.UNKNOWN_ORDER));
  }

  @Test
  void detectsAWrongBalanceAfterTheDayHasClosed() {
    audit.checkAccount(ACCOUNT, FIRST_DAY, new AccountSnapshot(99, 0, 0, 0));

    assertWrongState(() -> audit.checkDeferredAccount(0, FIRST_DAY, Reason.DAY_CLOSED));
  }

  private static void assertWrongState(ThrowingCallable check) {
    assertThatThrownBy(check)
        .isInstanceOf(PromiseViolationException.class)
        .hasMessageContaining("account " + ACCOUNT + " is");
  }
}
