package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CatchUpDetectorTest {
  private final CatchUpDetector detector = new CatchUpDetector();

  @Test
  void replicaAtTheNewestBatchHasCaughtUp() {
    assertThat(recordProgress(7, 7, 0)).isTrue();
  }

  @Test
  void replicaThatStaysBehindCatchesUpAfterAShortRound() {
    assertThat(recordProgress(0, 1000, 0)).isFalse();
    assertThat(recordProgress(1000, 1100, 900)).isFalse();
    assertThat(recordProgress(1099, 1110, 910)).isFalse();
    assertThat(recordProgress(1100, 1120, 920)).isTrue();
    assertThat(recordProgress(1120, 9000, 9000)).isTrue();
  }

  @Test
  void eachEjectionForSilenceStartsOneCatchUp() {
    recordProgress(7, 7, 0);
    detector.setEjectedForSilence(true);
    assertThat(recordProgress(7, 1000, 5000)).isFalse();
    assertThat(recordProgress(1000, 1000, 6000)).isTrue();
    detector.setEjectedForSilence(true);
    assertThat(recordProgress(1000, 1010, 6010)).isTrue();
  }

  private boolean recordProgress(long appliedIndex, long newestIndex, long nowMillis) {
    detector.recordProgress(appliedIndex, newestIndex, TimeUnit.MILLISECONDS.toNanos(nowMillis));
    return detector.isCaughtUp();
  }
}
