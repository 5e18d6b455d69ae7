package dev.orderpipe.node.slot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProcessorLoadTest {
  @Test
  void otherProgramsSaturateASpareWithoutNodes() {
    ProcessorLoad load = new ProcessorLoad(() -> 0.9, /* coreCount= */ 4, /* nowNs= */ 0);
    for (int i = 0; i < 10; i++) {
      load.takeSampleIfDue(load.getNextSampleNs());
    }

    assertThat(load.wouldSaturate(0, 1)).isTrue();
  }

  @Test
  void projectsOnlyASustainedLoad() {
    ProcessorLoad load = new ProcessorLoad(() -> 0.6, /* coreCount= */ 2, /* nowNs= */ 0);
    for (int i = 0; i < 10; i++) {
      assertThat(load.wouldSaturate(3, 5)).isFalse();
      load.takeSampleIfDue(load.getNextSampleNs());
    }

    assertThat(load.wouldSaturate(1, 2)).isFalse();
    assertThat(load.wouldSaturate(3, 4)).isFalse();
    assertThat(load.wouldSaturate(3, 5)).isTrue();
  }
}
