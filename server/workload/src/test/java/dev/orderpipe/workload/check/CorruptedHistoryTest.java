package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.model.AccountSnapshot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorruptedHistoryTest {
  private final RecordedRun run = new RecordedRun(1, 1, Long.MAX_VALUE);
  private final Answer[] answers = run.answers;

  @BeforeEach
  void recordCorrectAnswers() {
    run.recordAnswers(run::submit);
  }

  @ParameterizedTest
  @CsvSource({
    "ORDER, OK, INSUFFICIENT_FUNDS",
    "ORDER, OK, TOO_MANY_OPEN_ORDERS",
    "ORDER, INSUFFICIENT_FUNDS, OK",
    "ORDER, OVERFLOW, OK",
    "ORDER, UNKNOWN_ACCOUNT, OK",
    "CANCEL, OK, UNKNOWN_ORDER",
    "CANCEL, UNKNOWN_ORDER, OK",
    "DEPOSIT, OK, OVERFLOW",
    "ORDER, OK, DAY_CLOSED",
    "ORDER, OK, ID_IN_USE",
    "ORDER, OK, DAY_REQUIRED",
    "DEPOSIT, OK, TOO_MANY_ACCOUNTS",
    "DEPOSIT, OK, DAY_CLOSED"
  })
  void findsOneWrongDecision(RecordType type, Reason correctReason, Reason wrongReason) {
    Answer answer = answers[findUniqueRequest(type, correctReason)];
    setResult(answer, wrongReason, answer.getSequence(), false);

    assertViolation(Kind.WRONG_DECISION);
  }

  @Test
  void findsIdAnsweredAsNewTwice() {
    Answer retry = findDuplicate();
    retry.setResult(
        retry.getReason(), retry.getSequence(), /* duplicate= */ false, /* resubmitted= */ true);

    assertViolation(Kind.INCONSISTENT_RETRY);
  }

  @Test
  void findsRetryWithAnotherSequence() {
    Answer retry = findDuplicate();
    setResult(retry, retry.getReason(), retry.getSequence() + 1, true);

    assertViolation(Kind.INCONSISTENT_RETRY);
  }

  @Test
  void findsRetryWithAnotherReason() {
    Answer retry = findDuplicate();
    setResult(retry, Reason.KILL_SWITCH, retry.getSequence(), true);

    assertViolation(Kind.INCONSISTENT_RETRY);
  }

  @ParameterizedTest
  @CsvSource({"OK, true", "ID_CONFLICT, false"})
  void findsNewIdTreatedAsUsed(Reason reason, boolean duplicate) {
    Answer answer = answers[findUniqueRequest(RecordType.ORDER, Reason.OK)];
    setResult(answer, reason, answer.getSequence(), duplicate);

    assertViolation(Kind.INCONSISTENT_RETRY);
  }

  @Test
  void findsConflictTreatedAsRetry() {
    int conflict = run.findNumber(number -> answers[number].getReason() == Reason.ID_CONFLICT);
    Answer original = answers[findOriginal(conflict)];
    setResult(answers[conflict], original.getReason(), original.getSequence(), true);

    assertViolation(Kind.INCONSISTENT_RETRY);
  }

  @Test
  void findsReorderingWithinOneGateway() {
    int gatewayId = run.getRequest(0).getGatewayId();
    Answer next =
        answers[
            run.findNumber(
                number ->
                    number > 0
                        && run.getRequest(number).getGatewayId() == gatewayId
                        && isUnique(number))];
    setResult(answers[0], answers[0].getReason(), next.getSequence() + 1, false);

    assertViolation(Kind.GATEWAY_ORDER);
  }

  @Test
  void findsSharedSequenceNumber() {
    Answer answer = answers[run.findNumber(number -> number > 0 && isUnique(number))];
    setResult(answer, answer.getReason(), answers[0].getSequence(), false);

    assertViolation(Kind.SEQUENCE_ORDER);
  }

  @Test
  void findsDecisionOrderedBeforeAnEarlierAnswer() {
    Answer answer = answers[run.findNumber(number -> number > 5000 && isUnique(number))];
    answer.setResult(answer.getReason(), 3, /* duplicate= */ true, /* resubmitted= */ true);

    assertViolation(Kind.SEQUENCE_ORDER);
  }

  @Test
  void findsRefusedRequestThatWasDecided() {
    answers[findUniqueRequest(RecordType.ORDER, Reason.OVERFLOW)].setRefusal(Reason.UNAVAILABLE);

    assertViolation(Kind.REFUSED_BUT_APPLIED);
  }

  @Test
  void findsDuplicateOfRefusedRequest() {
    int retry = run.findNumber(number -> answers[number].isDuplicate());
    answers[findOriginal(retry)].setRefusal(Reason.UNAVAILABLE);

    assertViolation(Kind.REFUSED_BUT_APPLIED);
  }

  @Test
  void findsDepositThatWasAppliedTwice() {
    run.cluster.submit(
        run.getRequest(findUniqueRequest(RecordType.DEPOSIT, Reason.OK)),
        ReferenceCluster.FIRST_DAY + 1,
        false);

    assertViolation(Kind.WRONG_ACCOUNT_STATE);
  }

  @ParameterizedTest
  @CsvSource({"DAY_EXPIRED", "DAY_NOT_STARTED"})
  void findsThatTheCurrentDateWasNotServed(Reason reason) {
    setResult(findDuplicate(), reason, 0, false);

    assertViolation(Kind.INCONSISTENT_RETRY);
  }

  @Test
  void findsALimitOfOpenOrdersThatDiffersFromAKnownMemory() {
    run.checker.setMemoryLimit(0, 800_000);
    run.checker.observeOpenOrderLimit(0, 800_000);
    for (long limit : new long[] {799_999, 800_001}) {
      assertThatThrownBy(() -> run.checker.observeOpenOrderLimit(0, limit))
          .hasMessageContaining("expected 800000");
    }
  }

  @Test
  void countsRejectionsByAnUnverifiedLimitAsUnchecked() {
    RecordedRun limitedRun = new RecordedRun(1, 1, Long.MAX_VALUE);
    int number =
        limitedRun.findNumber(
            candidate ->
                limitedRun.getRequest(candidate).getType() == RecordType.ORDER
                    && limitedRun.submit(candidate).getReason() == Reason.OK);
    GeneratedRequest order = limitedRun.getRequest(number);
    ModelChecker model =
        new ModelChecker(
            limitedRun.workload,
            limitedRun.days,
            new ClusterRules(1, 30, Long.MAX_VALUE),
            limitedRun.cluster.controls);
    model.setInitialState(
        (int) order.getAccount(), 1, new AccountSnapshot(Long.MAX_VALUE, 0, 0, 300_000));
    model.getLimits(0).observeOpenOrderLimit(300_000);

    model.checkDecision(
        0, number, new Answer().setResult(Reason.TOO_MANY_OPEN_ORDERS, 3, false, false));

    assertThat(model.getUncheckedCount()).isOne();
  }

  @Test
  void findsALimitOfOpenOrdersThatNoMemoryExplains() {
    run.checker.observeOpenOrderLimit(0, 100_000);
    assertThatThrownBy(() -> run.checker.observeOpenOrderLimit(0, 99_999))
        .hasMessageContaining("expected at least 100000");
    assertThatThrownBy(() -> new RecordedRun(1, 1, 50).checker.observeOpenOrderLimit(0, 49))
        .hasMessageContaining("expected at least 50");
  }

  @Test
  void rejectsEmptyHistory() {
    RecordedRun emptyRun = new RecordedRun(1, 1, Long.MAX_VALUE);
    emptyRun.history.endEarly();

    assertViolation(emptyRun, Kind.EMPTY_HISTORY);
  }

  @Test
  void rejectsHistoryOfRefusalsOnly() {
    RecordedRun refusedRun = new RecordedRun(1, 1, Long.MAX_VALUE);
    refusedRun.recordAnswers(_ -> new Answer().setRefusal(Reason.UNAVAILABLE));

    assertViolation(refusedRun, Kind.EMPTY_HISTORY);
  }

  private boolean isUnique(int number) {
    return run.getRequest(number).getRepeatableIndex() < 0;
  }

  private int findUniqueRequest(RecordType type, Reason reason) {
    return run.findNumber(
        number ->
            isUnique(number)
                && run.getRequest(number).getType() == type
                && answers[number].getReason() == reason);
  }

  private Answer findDuplicate() {
    return answers[run.findNumber(number -> answers[number].isDuplicate())];
  }

  private int findOriginal(int retryNumber) {
    long key = run.getRequest(retryNumber).getKey();
    return run.findNumber(
        number ->
            run.getRequest(number).getKey() == key
                && !answers[number].isDuplicate()
                && answers[number].getReason() != Reason.ID_CONFLICT);
  }

  private static void setResult(Answer answer, Reason reason, long sequence, boolean duplicate) {
    answer.setResult(reason, sequence, duplicate, /* resubmitted= */ false);
  }

  private void assertViolation(Kind kind) {
    assertViolation(run, kind);
  }

  private static void assertViolation(RecordedRun corruptedRun, Kind kind) {
    assertThatExceptionOfType(PromiseViolationException.class)
        .isThrownBy(corruptedRun::checkHistory)
        .extracting(PromiseViolationException::getKind)
        .isEqualTo(kind);
  }
}
