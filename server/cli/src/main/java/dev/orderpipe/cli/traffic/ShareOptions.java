package dev.orderpipe.cli.traffic;

import dev.orderpipe.workload.latency.SecondHistogram;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.load.LoadResult;
import dev.orderpipe.workload.load.LoadRun;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of a run from several machines, as a picocli argument group. */
final class ShareOptions {
  @Option(
      names = "--share",
      paramLabel = "K/N",
      required = true,
      converter = Share.Converter.class,
      description = "Take the Kth of N equal parts of the rate, the gateways and the accounts.")
  private Share share;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      required = true,
      description = "When all machines start to send. The accounts are funded before.")
  private long startEpochSeconds;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      required = true,
      description = "Write this machine's histograms for 'bench-merge'.")
  private Path reportFile;

  Share getShare() {
    return share;
  }

  /** A run that fails leaves an empty report, which cannot be merged. */
  LoadResult executeRun(LoadRun run, LoadPlan plan, long clusterId) throws IOException {
    try (OutputStream output = Files.newOutputStream(reportFile)) {
      List<SecondHistogram> seconds = new ArrayList<>();
      LoadResult result = run.executeAt(Instant.ofEpochSecond(startEpochSeconds), seconds::add);
      var identity =
          new ShareReport.Run(
              clusterId,
              startEpochSeconds + plan.warmUpSeconds(),
              plan.phases().stream().map(phase -> phase.seconds()).toList(),
              plan.timeout().toSeconds());
      new ShareReport(
              identity,
              share,
              result.latency().decidedRate(),
              result.check().getCheckedCount(),
              result.check().uncheckedCount(),
              seconds)
          .writeTo(output);
      return result;
    }
  }
}
