package dev.orderpipe.client;

import static dev.orderpipe.client.WindowController.ALLOWANCE_NS;
import static dev.orderpipe.client.WindowController.MIN_ALLOWANCE;
import static dev.orderpipe.client.WindowController.SHARED_ALLOWANCE;
import static dev.orderpipe.client.WindowController.SURGE_SHARED_ALLOWANCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.orderpipe.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sessions that always fill their windows, on a pipeline that decides a request per microsecond.
 */
class WindowControllerTest {
  private static final long SERVICE_NS = 1000;

  @ParameterizedTest
  @ValueSource(longs = {400_000, 3_000_000, 6_000_000})
  void aSoleSessionFillsThePipelineAndQueuesAllAllowances(long baseDelayNs) {
    WindowController controller = new WindowController();
    controller.setSurging(true);
    runRounds(baseDelayNs, controller);
    assertThat(controller.getLimit() - (baseDelayNs + ALLOWANCE_NS) / SERVICE_NS)
        .isCloseTo(MIN_ALLOWANCE + SHARED_ALLOWANCE, withinPercentage(5));
  }

  @Test
  void aSurgingSessionQueuesASmallAllowanceWhateverTheCommitDelay() {
    WindowController first = new WindowController();
    WindowController second = new WindowController();
    first.setSurging(true);
    second.setSurging(true);
    second.recordReply(1, 400_000);
    first.setCommitDelayNs(5_000_000);
    runRounds(400_000, first, second);
    assertThat(first.getLimit())
        .isCloseTo(MIN_ALLOWANCE + (400 + SURGE_SHARED_ALLOWANCE) / 2, withinPercentage(5));
  }

  @Test
  void aSessionWithAnUrgentBacklogGetsALargerShare() {
    WindowController urgent = new WindowController();
    WindowController other = new WindowController();
    urgent.setUrgentBacklog(4000);
    urgent.setSurging(true);
    other.setSurging(true);
    other.recordReply(1, 400_000);

    runRounds(400_000, urgent, other);

    assertThat(urgent.getLimit()).isGreaterThan(2 * other.getLimit());
  }

  @Test
  void aLaterSessionGetsAnEqualShare() {
    WindowController first = new WindowController();
    WindowController second = new WindowController();
    runRounds(3_000_000, first);
    second.recordReply(1, 3_000_000);
    runRounds(3_000_000, first, second);
    assertThat(second.getLimit()).isCloseTo(first.getLimit(), withinPercentage(5));
  }

  @Test
  void twoSessionsKeepLargeWindowsWhenTheStagesBecomeSlow() {
    WindowController first = new WindowController();
    WindowController second = new WindowController();
    second.recordReply(1, 400_000);
    runRounds(400_000, first, second);

    runRounds(30_000_000, first, second);

    assertThat(second.getLimit()).isGreaterThan(SHARED_ALLOWANCE / 2);
  }

  @Test
  void followsASlowerCommit() {
    WindowController controller = new WindowController();
    runRounds(400_000, controller);
    controller.setCommitDelayNs(12_000_000);
    runRounds(12_400_000, controller);
    assertThat(controller.getLimit() * SERVICE_NS).isGreaterThan(12_400_000);
  }

  @Test
  void neverExceedsTheRepliesThatTheClusterKeeps() {
    WindowController controller = new WindowController();
    runRounds(100_000_000, controller);
    assertThat(controller.getLimit()).isBetween(Limits.SESSION_WINDOW - 4, Limits.SESSION_WINDOW);
  }

  private static void runRounds(long baseDelayNs, WindowController... controllers) {
    if (controllers[0].getLimit() == MIN_ALLOWANCE) {
      controllers[0].recordReply(1, baseDelayNs);
    }
    for (int round = 0; round < 2000; round++) {
      long unansweredCount = 0;
      for (WindowController controller : controllers) {
        unansweredCount += controller.getLimit();
      }
      for (WindowController controller : controllers) {
        controller.recordProgress(controller.getLimit(), unansweredCount);
        controller.recordReply(
            controller.getLimit(), Math.max(baseDelayNs, unansweredCount * SERVICE_NS));
      }
    }
  }
}
