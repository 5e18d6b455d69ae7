package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.history.Answer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Histories with every request type, named clients and undated retries, over several days. */
class BackOfficeHistoryTest {
  private final RecordedRun run = new RecordedRun(1, 2, Long.MAX_VALUE, RecordedRun.ALL_TYPES);

  @Test
  void acceptsACorrectHistory() {
    recordAnswers(run::submit);

    assertThat(run.checkHistory().getCheckedCount()).isEqualTo(RecordedRun.REQUEST_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "FILL, OK, LATE_FILL",
    "FILL, LATE_FILL, OK",
    "CANCEL, ORDER_MISMATCH, OK",
    "WITHDRAWAL, INSUFFICIENT_FUNDS, OK",
    "WITHDRAWAL, OK, INSUFFICIENT_FUNDS",
    "SETTLEMENT, EXCESS_SETTLEMENT, OK",
    "SETTLEMENT, OK, EXCESS_SETTLEMENT",
    "MASS_CANCEL, OK, UNKNOWN_ORDER",
    "CANCEL, ID_CONFLICT, UNKNOWN_ORDER",
    "ORDER, DAY_CLOSED, OK",
    "FILL, OK, ORDER_DAY_REQUIRED"
  })
  void findsOneWrongReason(RecordType type, Reason correctReason, Reason wrongReason) {
    recordAnswers(run::submit);
    Answer answer =
        run.answers[
            run.findNumber(
                number ->
                    run.getRequest(number).getType() == type
                        && run.answers[number].getReason() == correctReason)];
    answer.setResult(wrongReason, answer.getSequence(), answer.isDuplicate(), false);

    assertThatThrownBy(run::checkHistory).isInstanceOf(PromiseViolationException.class);
  }

  @Test
  void findsAnUndatedRequestThatIsExecutedAgainOnALaterDate() {
    recordAnswers(
        number -> {
          int day = run.assignTradingDay(number);
          return run.cluster.submit(
              run.getRequest(number), day == 0 ? run.cluster.getTradingDay() : day, false);
        });

    assertThatThrownBy(run::checkHistory).hasMessageContaining("INCONSISTENT_RETRY");
  }

  @Test
  void findsDayExpiredForAnUndatedRequest() {
    recordAnswers(run::submit);
    run.answers[run.findNumber(number -> run.getRequest(number).isUndated())].setResult(
        Reason.DAY_EXPIRED, 0, false, false);

    assertThatThrownBy(run::checkHistory).hasMessageContaining("it is undated");
  }

  /** The date changes at the requests 950, 1950, 2950 and 3950. */
  @ParameterizedTest
  @CsvSource({"DAY_EXPIRED, 0", "DAY_NOT_STARTED, 5800"})
  void findsAnUnservedDateThatOnlyAnotherTimeOfTheRunExplains(Reason reason, int firstNumber) {
    int number =
        run.findNumber(
            candidate ->
                candidate >= firstNumber
                    && !run.getRequest(candidate).isUndated()
                    && run.getRequest(candidate).getRepeatableIndex() < 0);
    run.recordAnswers(
        candidate -> {
          run.assignTradingDay(candidate);
          if (candidate % 1000 == 950 && candidate < 4000) {
            run.cluster.changeDay(run.cluster.getTradingDay() + 1);
          }
          return candidate == number
              ? new Answer().setResult(reason, 0, false, false)
              : run.submit(candidate);
        });

    assertThatThrownBy(run::checkHistory)
        .hasMessageContaining("request " + number + " got " + reason);
  }

  @Test
  void acceptsThatOrdersOfTheNextDateOutlastAnEndOfDay() {
    run.recordAnswers(
        number -> {
          run.days.assignDays(
              run.getRequest(number), ReferenceCluster.FIRST_DAY + (number < 3000 ? 0 : 1));
          switch (number) {
            case 4000, 5000, 7000 -> run.cluster.expireOrders();
            case 6000 -> run.cluster.changeDay(ReferenceCluster.FIRST_DAY + 1);
            default -> {}
          }
          return run.submit(number);
        });

    assertThat(run.checkHistory().uncheckedCount()).isZero();
  }

  private void recordAnswers(IntFunction<Answer> gateway) {
    run.recordAnswers(
        number -> {
          run.assignTradingDay(number);
          if (number % 1500 == 700) {
            run.cluster.expireOrders();
          } else if (number % 1000 == 950) {
            run.cluster.changeDay(run.cluster.getTradingDay() + 1);
          }
          return gateway.apply(number);
        });
  }
}
