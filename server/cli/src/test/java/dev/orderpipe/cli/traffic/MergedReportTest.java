package dev.orderpipe.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.latency.Percentiles;
import dev.orderpipe.workload.latency.SecondHistogram;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergedReportTest {
  private static final long SECOND_NS = 1_000_000_000;

  @TempDir private Path directory;

  @Test
  void weightsEachShareByItsRequestCount() throws IOException {
    MergedReport run =
        new MergedReport(List.of(createReport(1, 7, 995, 100), createReport(2, 7, 5, 2000)));

    List<LatencyReport> phases = run.mergeEachPhase();

    assertThat(phases.getFirst().latency()).isEqualTo(new Percentiles(100, 100, 2000, 2000));
    assertThat(phases.getLast().latency().p50Micros()).isGreaterThanOrEqualTo(30_000_000);
    assertThat(run.mergeAllSeconds().formatKeyValues()).contains("decided=1000 refused=2");
  }

  @Test
  void rejectsMissingRepeatedAndForeignShares() throws IOException {
    ShareReport first = createReport(1, 7, 1, 1);
    ShareReport foreign = createReport(2, 8, 1, 1);

    assertThatThrownBy(() -> new MergedReport(List.of(first)))
        .hasMessageContaining("[2/2] are missing");
    assertThatThrownBy(() -> new MergedReport(List.of(first, first)))
        .hasMessageContaining("share 1/2");
    assertThatThrownBy(() -> new MergedReport(List.of(first, foreign)))
        .hasMessageContaining("share 2/2");
  }

  @Test
  void rejectsTheReportOfAFailedRunAndOtherFiles() throws IOException {
    Path file = Files.createFile(directory.resolve("failed.json"));
    assertThatThrownBy(() -> ShareReport.readFrom(file)).hasMessageContaining("its run failed");

    Files.writeString(file, "{}");
    assertThatThrownBy(() -> ShareReport.readFrom(file)).hasMessageContaining("not a report");
  }

  @Test
  void sharesCoverARangeAndARateExactly() {
    List<Share> shares = List.of(new Share(1, 3), new Share(2, 3), new Share(3, 3));

    assertThat(shares)
        .extracting(share -> share.divideRange(new Range(11, 20)))
        .containsExactly(new Range(11, 13), new Range(14, 16), new Range(17, 20));
    assertThat(shares).extracting(share -> share.divideTotal(100)).containsExactly(33, 33, 34);
  }

  /** The warm-up and the second phase each have a refusal. The first phase has the decisions. */
  private ShareReport createReport(int shareNumber, long clusterId, int count, long latencyMicros)
      throws IOException {
    List<SecondHistogram> seconds = new ArrayList<>();
    LatencyRecorder recorder = new LatencyRecorder(1, Duration.ofSeconds(30), _ -> {});
    recorder.setHistogramListener(seconds::add);
    recorder.recordRefused(0);
    for (int index = 0; index < count; index++) {
      recorder.recordDecided(SECOND_NS, SECOND_NS + latencyMicros * 1000);
    }
    recorder.recordRefused(2 * SECOND_NS);
    long rate = recorder.finishReport().decidedRate();
    var run = new ShareReport.Run(clusterId, 0, List.of(1, 1), 30);
    Path file = directory.resolve("report.json");
    try (OutputStream output = Files.newOutputStream(file)) {
      new ShareReport(run, new Share(shareNumber, 2), rate, count, 0, seconds).writeTo(output);
    }
    return ShareReport.readFrom(file);
  }
}
