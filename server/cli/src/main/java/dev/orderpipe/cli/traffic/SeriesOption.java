package dev.orderpipe.cli.traffic;

import dev.orderpipe.workload.latency.LatencyReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --series} option, as a picocli mixin. */
final class SeriesOption {
  @Option(
      names = "--series",
      paramLabel = "FILE",
      description = "Write the figures of each measured second to this CSV file.")
  private @Nullable Path seriesFile;

  /** Does not open a pipe, because closing it would end its reader. */
  void checkWritable() throws IOException {
    if (seriesFile != null
        && (!Files.exists(seriesFile)
            || Files.isRegularFile(seriesFile)
            || Files.isDirectory(seriesFile))) {
      new OutputFile(seriesFile).close();
    }
  }

  void writeIfRequested(LatencyReport report) throws IOException {
    if (seriesFile != null) {
      report.writeSeries(seriesFile);
    }
  }
}
