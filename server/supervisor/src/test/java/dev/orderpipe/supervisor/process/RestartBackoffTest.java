package dev.orderpipe.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestartBackoffTest {
  private final RestartBackoff backoff = new RestartBackoff();

  @Test
  void doublesTheIntervalUpToItsLimit() {
    assertThat(collectRestartTimesMs(0, 25_000))
        .containsExactly(0, 500, 1500, 3500, 7500, 15_500, 23_500);
  }

  @Test
  void resetsAfterTheNodeHasRunForAWhile() {
    assertThat(collectRestartTimesMs(0, 25_000)).endsWith(23_500);
    assertThat(collectRestartTimesMs(60_000, 61_000)).containsExactly(60_000, 60_500);
  }

  private long[] collectRestartTimesMs(long startMs, long endMs) {
    return LongStream.range(startMs, endMs)
        .filter(ms -> backoff.tryRestart(ms * 1_000_000))
        .toArray();
  }
}
