package dev.orderpipe.workload.latency;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final List<SecondReport> seconds = new ArrayList<>();
  private final LatencyRecorder recorder =
      new LatencyRecorder(1, Duration.ofSeconds(30), seconds::add);

  @Test
  void excludesTheWarmUpAndExposesAStallInTheWorstSecond() {
    for (long timeMs = 0; timeMs < 11_000; timeMs++) {
      long latencyMs = timeMs < 1000 ? 900 : timeMs / 50 == 100 ? 2 : 1;
      recorder.recordDecided(timeMs * MILLISECOND_NS, (timeMs + latencyMs) * MILLISECOND_NS);
    }

    LatencyReport report = recorder.finishReport();

    assertThat(report.latency()).isEqualTo(new Percentiles(1000, 1000, 2000, 2000));
    assertThat(report.getWorstSecondP99Micros()).isEqualTo(2000);
    assertThat(report.decidedRate()).isEqualTo(1000);
    assertThat(seconds).hasSize(11);
  }

  @Test
  void reportsEachCompleteMinuteSeparately() {
    for (long second = 0; second < 150; second++) {
      long sendTimeNs = (1 + second) * 1000 * MILLISECOND_NS;
      recorder.recordDecided(sendTimeNs, sendTimeNs + (second == 59 ? 2 : 1) * MILLISECOND_NS);
    }

    LatencyReport report = recorder.finishReport();

    assertThat(report.minutes())
        .containsExactly(
            new Percentiles(1000, 2000, 2000, 2000), new Percentiles(1000, 1000, 1000, 1000));
    assertThat(report.formatText()).endsWith("2 min  " + report.minutes().getLast().formatText());
  }

  @Test
  void countsRefusedAndUnansweredRequestsAsLate() {
    long sendTimeNs = 1500 * MILLISECOND_NS;
    recorder.recordDecided(sendTimeNs, sendTimeNs + MILLISECOND_NS);
    recorder.recordDecided(sendTimeNs, sendTimeNs + 31_000 * MILLISECOND_NS);
    recorder.recordRefused(sendTimeNs);
    recorder.recordUnanswered(sendTimeNs);

    LatencyReport report = recorder.finishReport();

    assertThat(report.latency().p50Micros()).isGreaterThanOrEqualTo(30_000_000);
    assertThat(report.formatKeyValues())
        .contains("decided=1 refused=1 unanswered=2", "decided_p99_us=1000");
  }

  @Test
  void reportsWhenTheSlowestRequestOfEachSecondWasDue() {
    LatencyRecorder latencies = new LatencyRecorder(0, Duration.ofSeconds(10), _ -> {});
    latencies.recordDecided(100_000_000, 101_000_000);
    latencies.recordDecided(200_000_000, 209_000_000);
    latencies.recordDecided(300_000_000, 302_000_000);
    latencies.recordDecided(1_400_000_000, 1_401_000_000);

    assertThat(latencies.finishReport().seconds())
        .extracting(SecondReport::slowestSendOffsetNs)
        .containsExactly(200_000_000L, 400_000_000L);
  }
}
