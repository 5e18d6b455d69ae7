package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.history.Answer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectHistoryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void acceptsEveryKindOfDecision(int partitionCount) {
    RecordedRun run = new RecordedRun(1, partitionCount, 300 / partitionCount);
    run.recordAnswers(run::submit);

    CheckSummary summary = run.checkHistory();

    assertThat(summary.getCheckedCount()).isEqualTo(RecordedRun.REQUEST_COUNT);
    assertThat(summary.answers().getDuplicateCount()).isPositive();
    assertThat(
            List.of(
                Reason.OK,
                Reason.INSUFFICIENT_FUNDS,
                Reason.OVERFLOW,
                Reason.UNKNOWN_ACCOUNT,
                Reason.UNKNOWN_ORDER,
                Reason.ID_CONFLICT,
                Reason.TOO_MANY_OPEN_ORDERS))
        .allMatch(reason -> summary.answers().getCount(reason) > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void acceptsRefusalsResubmissionsAndDayChanges(long seed) {
    RecordedRun run = new RecordedRun(seed, 2, 150);
    run.lostDecisions = run.cluster::findDecision;
    SplittableRandom random = new SplittableRandom(seed);
    run.recordAnswers(
        number -> {
          run.assignTradingDay(number);
          if (number % 1500 == 0) {
            run.cluster.expireOrders();
            run.cluster.changeDay(run.cluster.getTradingDay() + 1);
          }
          return switch (random.nextInt(10)) {
            case 0 -> new Answer().setRefusal(Reason.OVERLOADED);
            case 1 -> run.resubmit(number);
            case 2 -> {
              run.submit(number);
              yield run.resubmit(number);
            }
            default -> run.submit(number);
          };
        });

    CheckSummary summary = run.checkHistory();

    assertThat(summary.answers().getCount(Outcome.REFUSED)).isPositive();
    assertThat(summary.answers().getCount(Reason.DAY_CLOSED)).isPositive();
    assertThat(summary.answers().getCount(Reason.DAY_EXPIRED)).isPositive();
    assertThat(summary.answers().getResubmittedCount()).isPositive();
  }

  @Test
  void lostDecisionOfADroppedDateIsLookedUpOrEndsTheCheck() {
    RecordedRun run = recordLostDecision();
    run.lostDecisions = run.cluster::findDecision;

    assertThat(run.checkHistory().uncheckedCount()).isZero();
    assertThatThrownBy(recordLostDecision()::checkHistory)
        .hasMessageContaining("cannot be checked");
  }

  private static RecordedRun recordLostDecision() {
    RecordedRun run = new RecordedRun(1, 1, Long.MAX_VALUE);
    int deposit =
        run.findNumber(
            number ->
                number > 5000
                    && run.getRequest(number).getType() == RecordType.DEPOSIT
                    && run.getRequest(number).getRepeatableIndex() < 0);
    run.recordAnswers(
        number -> {
          Answer answer = run.submit(number);
          if (number != deposit) {
            return answer;
          }
          run.cluster.changeDay(ReferenceCluster.FIRST_DAY + 1);
          run.cluster.changeDay(ReferenceCluster.FIRST_DAY + 2);
          return run.resubmit(number);
        });
    return run;
  }
}
