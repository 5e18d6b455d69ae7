package dev.orderpipe.sequencer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.StageProgress;
import org.junit.jupiter.api.Test;

class FlowWindowTest {
  private final FlowWindow window = new FlowWindow(new WindowSize(1000, 5));

  @Test
  void closesAtByteLimit() {
    recordBatches(100, 400);

    assertThat(window.isOpen(100, 98)).isTrue();
    assertThat(window.isOpen(100, 97)).isFalse();
  }

  @Test
  void closesAtBatchLimit() {
    recordBatches(100, 1);

    assertThat(window.isOpen(100, 96)).isTrue();
    assertThat(window.isOpen(100, 95)).isFalse();
  }

  @Test
  void staysClosedWithoutMajority() {
    assertThat(window.isOpen(0, StageProgress.UNKNOWN_INDEX)).isFalse();
    assertThat(window.isOpen(0, 0)).isTrue();
  }

  private void recordBatches(int count, int length) {
    for (int index = 1; index <= count; index++) {
      window.recordBatch(index, length);
    }
  }
}
