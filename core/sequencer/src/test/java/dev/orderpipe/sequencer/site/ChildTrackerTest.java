package dev.orderpipe.sequencer.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.slot.SplitMessage.ChildStatus;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChildTrackerTest {
  private static final int STATUS_INTERVAL_MILLIS = 4;

  @ParameterizedTest
  @CsvSource({"8,1,2", "76,20,22", "600,50,53"})
  void permitsTheCommitLaterForAHigherLag(int lagMillis, int minSeconds, int maxSeconds) {
    assertThat(measureSecondsUntilReady(lagMillis)).isBetween(minSeconds, maxSeconds);
  }

  /** The parent commits one batch per millisecond. */
  private static int measureSecondsUntilReady(int lagMillis) {
    ChildTracker tracker = new ChildTracker(TimeUnit.MILLISECONDS.toNanos(20));
    for (int elapsedMillis = 0; ; elapsedMillis += STATUS_INTERVAL_MILLIS) {
      long nowNs = TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
      long childIndex = elapsedMillis;
      tracker.recordStatus(
          new ChildStatus(1, 1, 1, /* available= */ true, 1, childIndex, childIndex),
          childIndex + lagMillis,
          nowNs);
      if (tracker.isReady(nowNs)) {
        return elapsedMillis / 1000;
      }
    }
  }
}
