package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestType;
import dev.orderpipe.workload.generator.BackOfficeMix;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.history.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetryCheckerTest {
  private static final Traffic TRAFFIC =
      Traffic.STANDARD.withMix(
          new RequestMix(42, 36, 2, 8, 100, 2000, new BackOfficeMix(8, 2, 2, 3)));

  private final RecordedRun run = new RecordedRun(1, 1, Long.MAX_VALUE, TRAFFIC);
  private final RetryChecker checker = new RetryChecker(RecordedRun.REQUEST_COUNT);
  private final GeneratedRequest altered =
      run.getRequest(run.findNumber(number -> isAlteredUndatedOrder(run.getRequest(number))));
  private final GeneratedRequest original =
      run.getRequest(run.findNumber(number -> run.getRequest(number).getKey() == altered.getKey()));

  @Test
  void anExpiredAttemptExplainsOnlyAConflictOfOtherValuesOnOneLaterDay() {
    checker.recordExpiry(
        original, new Answer().setTimes(3, 0).setResult(Reason.DAY_EXPIRED, 0, false, true));

    assertThatThrownBy(() -> checkConflict(original, 4)).hasMessageContaining("no earlier request");
    assertThatThrownBy(() -> checkConflict(altered, 2)).hasMessageContaining("no earlier request");
    checkConflict(altered, 4);
    checkConflict(altered, 4);
    assertThatThrownBy(() -> checkConflict(altered, 5)).hasMessageContaining("no earlier request");
  }

  @Test
  void findsAnUndatedOrderThatIsExecutedAgainAfterManyCloses() {
    checker.recordDecision(original, createAnswer(Reason.OK, 1));

    assertThatThrownBy(() -> checker.checkEarlierUses(original, createAnswer(Reason.OK, 9)))
        .hasMessageContaining("was executed on day 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void findsAnUndatedConflictThatALaterDayExecutes(int day) {
    checker.recordDecision(
        original, new Answer().setTimes(1, 0).setResult(Reason.OK, 1, false, false));
    checkConflict(altered, 1);

    assertThatThrownBy(() -> checker.checkEarlierUses(altered, createAnswer(Reason.OK, day)))
        .hasMessageContaining("got id_conflict on day 1");
  }

  private void checkConflict(GeneratedRequest request, int day) {
    checker.checkEarlierUses(request, createAnswer(Reason.ID_CONFLICT, day));
  }

  private static Answer createAnswer(Reason reason, int day) {
    return new Answer().setTimes(day, 0).setResult(reason, 100L * day, false, false);
  }

  private static boolean isAlteredUndatedOrder(GeneratedRequest request) {
    return request.getType() == RequestType.ORDER && request.isUndated() && request.isAltered();
  }
}
