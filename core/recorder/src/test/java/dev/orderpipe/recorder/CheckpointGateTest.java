package dev.orderpipe.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckpointGateTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final CheckpointGate gate = new CheckpointGate();

  @Test
  void reportsACheckpointOnceTheRecordIsDurable() {
    gate.update(5, /* isReleased= */ true, /* isUndecided= */ false, 0);
    gate.update(9, /* isReleased= */ false, /* isUndecided= */ false, 60 * SECOND_NS);
    assertThat(gate.getReportedIndex()).isEqualTo(5);

    gate.update(9, /* isReleased= */ true, /* isUndecided= */ false, 61 * SECOND_NS);
    assertThat(gate.getReportedIndex()).isEqualTo(9);
  }

  @Test
  void timesOutOnlyWhileTheStagesAreNotReplaying() {
    gate.update(9, /* isReleased= */ false, /* isUndecided= */ false, 0);
    gate.update(9, /* isReleased= */ false, /* isUndecided= */ false, 299 * SECOND_NS);
    assertThat(gate.getReportedIndex()).isZero();

    gate.update(9, /* isReleased= */ false, /* isUndecided= */ false, 300 * SECOND_NS);
    assertThat(gate.getReportedIndex()).isEqualTo(9);

    gate.update(9, /* isReleased= */ false, /* isUndecided= */ true, 301 * SECOND_NS);
    assertThat(gate.getReportedIndex()).isZero();
  }
}
