package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestType;
import dev.orderpipe.workload.generator.BackOfficeMix;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.history.Answer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Histories with every request type, named clients and undated retries, over several days. */
class BackOfficeHistoryTest {
  private static final Traffic TRAFFIC =
      Traffic.STANDARD.withMix(
          new RequestMix(42, 36, 2, 8, 100, 2000, new BackOfficeMix(8, 2, 2, 3)));

  private static final int SHORT_DAY_REQUESTS = 100;

  private final RecordedRun run = new RecordedRun(1, 2, Long.MAX_VALUE, TRAFFIC);

  @Test
  void acceptsACorrectHistory() {
    recordAnswers(run.cluster::submitUndated);

    assertThat(run.checkHistory().getCheckedCount()).isEqualTo(RecordedRun.REQUEST_COUNT);
  }

  @Test
  void acceptsAConflictWithTheClosedDay() {
    recordAnswers(request -> run.cluster.submitConflictAcrossClose(request, Reason.ID_CONFLICT));

    assertThat(run.checkHistory().getCheckedCount()).isEqualTo(RecordedRun.REQUEST_COUNT);
  }

  @Test
  void findsDayClosedForAnUndatedIdThatTheClosedDayHasWithOtherFields() {
    recordAnswers(request -> run.cluster.submitConflictAcrossClose(request, Reason.DAY_CLOSED));

    assertThatThrownBy(run::checkHistory)
        .hasMessageContainingAll("INCONSISTENT_RETRY", "day_closed");
  }

  @Test
  void acceptsDayExpiredForAnUndatedRequestOfAnEarlierDay() {
    recordAnswers(SHORT_DAY_REQUESTS, run.cluster::submitUndated);

    assertThat(IntStream.range(0, RecordedRun.REQUEST_COUNT))
        .anyMatch(
            number ->
                run.getRequest(number).isUndated()
                    && run.answers[number].getReason() == Reason.DAY_EXPIRED);
    assertThat(run.checkHistory().uncheckedCount()).isZero();
  }

  @Test
  void findsMoneyThatMovesAgainAfterTwoCloses() {
    recordAnswers(SHORT_DAY_REQUESTS, run.cluster::submitWithinTwoDays);

    assertThatThrownBy(run::checkHistory).hasMessageContaining("and was executed on day");
  }

  @Test
  void findsDayExpiredForANewUndatedRequest() {
    recordAnswers(
        request ->
            run.cluster.getTradingDay() == 4 && request.getRepeatableIndex() >= 0
                ? new Answer().setTimes(1, 0).setResult(Reason.DAY_EXPIRED, 0, false, false)
                : run.cluster.submitUndated(request));

    assertThatThrownBy(run::checkHistory).hasMessageContaining("not executed on trading day 1");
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
    "ORDER, AMBIGUOUS_DAY, DAY_CLOSED",
    "DEPOSIT, OK, AMBIGUOUS_DAY"
  })
  void findsOneWrongReason(RequestType type, Reason correctReason, Reason wrongReason) {
    recordAnswers(run.cluster::submitUndated);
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
  void findsAnUndatedRequestThatIsExecutedOnTwoDays() {
    recordAnswers(request -> run.cluster.submit(request, run.cluster.getTradingDay(), false));

    assertThatThrownBy(run::checkHistory).hasMessageContaining("was executed on the previous day");
  }

  @Test
  void findsAnUndatedRequestThatGetsThePreviousDaysDecision() {
    recordAnswers(
        request -> {
          Answer answer = run.cluster.submitUndated(request);
          return answer.getReason() == Reason.AMBIGUOUS_DAY
              ? run.cluster.submit(request, answer.getTradingDay(), false)
              : answer;
        });

    assertThatThrownBy(run::checkHistory).hasMessageContaining("got a closed day's");
  }

  @Test
  void findsAnUndatedIdThatIsDecidedWithDifferentFieldsOnOneDay() {
    recordAnswers(
        request -> {
          Answer answer = run.cluster.submitUndated(request);
          return answer.getReason() == Reason.ID_CONFLICT
              ? answer.setResult(Reason.OK, answer.getSequence(), false, false)
              : answer;
        });

    assertThatThrownBy(run::checkHistory).hasMessageContaining("also decided with other fields");
  }

  private void recordAnswers(Function<GeneratedRequest, Answer> undatedGateway) {
    recordAnswers(2500, undatedGateway);
  }

  private void recordAnswers(
      int requestsPerDay, Function<GeneratedRequest, Answer> undatedGateway) {
    run.recordAnswers(
        number -> {
          if (number % requestsPerDay == requestsPerDay - 1) {
            run.cluster.closeDay();
          }
          GeneratedRequest request = run.getRequest(number);
          return request.isUndated() ? undatedGateway.apply(request) : run.submit(number);
        });
  }
}
