package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.generator.BackOfficeMix;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.history.Answer;
import org.junit.jupiter.api.Test;

/**
 * Seed 730,148: a retry got the next day's decision, and its lost attempt is another's original.
 */
class LostAttemptCheckTest {
  private static final Traffic TRAFFIC =
      Traffic.STANDARD.withMix(
          new RequestMix(42, 36, 2, 8, 100, 2000, new BackOfficeMix(8, 2, 2, 3)));

  @Test
  void acceptsADuplicateOfALostAttemptThatMissedTheClose() {
    assertThatCode(() -> checkDuplicateOfLostAttempt(Reason.DAY_CLOSED)).doesNotThrowAnyException();
  }

  @Test
  void findsThatSuchAnAttemptWasExecuted() {
    assertThatThrownBy(() -> checkDuplicateOfLostAttempt(Reason.OK))
        .isInstanceOf(PromiseViolationException.class);
  }

  private static void checkDuplicateOfLostAttempt(Reason reason) {
    RecordedRun run = new RecordedRun(1, 1, Long.MAX_VALUE, TRAFFIC);
    GeneratedRequest request =
        run.getRequest(
            run.findNumber(
                number ->
                    run.getRequest(number).isUndated()
                        && run.getRequest(number).getRepeatableIndex() >= 0));
    RetryChecker checker = new RetryChecker(RecordedRun.REQUEST_COUNT);
    checker.recordPossibleDayClosed(request, /* day= */ 1);
    checker.recordDecision(
        request,
        new Answer()
            .setResult(reason, /* sequence= */ 5, /* duplicate= */ true, /* resubmitted= */ false)
            .setTimes(/* tradingDay= */ 1, /* timeNs= */ 1));
    checker.checkEveryDuplicateHasOriginal();
  }
}
