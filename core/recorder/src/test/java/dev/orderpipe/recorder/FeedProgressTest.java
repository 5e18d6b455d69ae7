package dev.orderpipe.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.Simulation;
import org.junit.jupiter.api.Test;

class FeedProgressTest {
  private final FeedProgress progress = new FeedProgress(new Simulation(1).createProcess("node"));

  @Test
  void coversAGrowingLogOnlyAsOfTheSampleThatTheRingHasReached() {
    progress.publishLogEnd(/* logIndex= */ 10, /* ringIndex= */ 5, /* nowNs= */ 100);
    progress.publishLogEnd(/* logIndex= */ 20, /* ringIndex= */ 9, /* nowNs= */ 200);
    assertThat(progress.coversLogAfter(0)).isFalse();

    progress.publishLogEnd(/* logIndex= */ 30, /* ringIndex= */ 10, /* nowNs= */ 300);
    assertThat(progress.coversLogAfter(99)).isTrue();
    assertThat(progress.coversLogAfter(100)).isFalse();

    progress.publishLogEnd(/* logIndex= */ 30, /* ringIndex= */ 30, /* nowNs= */ 400);
    assertThat(progress.coversLogAfter(399)).isTrue();
  }
}
