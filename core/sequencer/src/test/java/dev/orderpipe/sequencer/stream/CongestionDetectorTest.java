package dev.orderpipe.sequencer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  private final CongestionDetector detector = new CongestionDetector();

  @Test
  void signalsWhileABatchStaysInThePipeline() {
    assertThat(pollCongestion(10, 5, 1000)).isFalse();
    assertThat(pollCongestion(20, 9, 1020)).isFalse();
    assertThat(pollCongestion(30, 9, 1040)).isTrue();
    assertThat(pollCongestion(40, 35, 1060)).isFalse();
  }

  @Test
  void signalsWhileRequestsWaitAtTheLeader() {
    detector.setBacklogged(true, TimeUnit.MILLISECONDS.toNanos(1000));
    assertThat(pollCongestion(10, 10, 1020)).isFalse();
    detector.setBacklogged(true, TimeUnit.MILLISECONDS.toNanos(1030));
    assertThat(pollCongestion(20, 20, 1040)).isTrue();
    detector.setBacklogged(false, TimeUnit.MILLISECONDS.toNanos(1050));
    assertThat(pollCongestion(30, 30, 1060)).isFalse();
  }

  private boolean pollCongestion(long lastIndex, long appliedIndex, long nowMillis) {
    return detector.pollCongestion(
        lastIndex, appliedIndex, TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }
}
