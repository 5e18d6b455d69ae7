package dev.orderpipe.feed.decisions;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DecisionRingTest {
  /** More than the ring's 32 MiB can hold. */
  private static final int MAX_BATCH_COUNT = 1000;

  private static final int RETRIES_PER_BATCH = 8000;

  private final DecisionRing ring = new DecisionRing(1);
  private long lastIndex;

  @Test
  void overwritesOnlyRecordedBatches() {
    fillRing();
    long fullIndex = lastIndex;
    assertThat(ring.getFirstIndex()).isEqualTo(1);
    assertThat(ring.isHalfFull()).isTrue();

    ring.markRecorded(100);
    fillRing();

    assertThat(lastIndex).isBetween(fullIndex + 99, fullIndex + 101);
    assertThat(ring.getFirstIndex()).isBetween(2L, 101L);
    ring.markRecorded(lastIndex);
    assertThat(ring.isHalfFull()).isFalse();
  }

  @Test
  void hasRoomForAReplayOfRecordedBatches() {
    ring.markRecorded(MAX_BATCH_COUNT);

    fillRing();

    assertThat(lastIndex).isEqualTo(MAX_BATCH_COUNT);
  }

  private void fillRing() {
    for (; lastIndex < MAX_BATCH_COUNT && ring.hasRoomForBatch(); lastIndex++) {
      for (int count = 0; count < RETRIES_PER_BATCH; count++) {
        ring.appendDecision(/* digest= */ 1, (byte) 0, /* originalSequence= */ 1);
      }
      ring.endBatch(/* digest= */ 1);
    }
  }
}
