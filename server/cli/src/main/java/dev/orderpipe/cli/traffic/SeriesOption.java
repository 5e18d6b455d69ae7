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

  void checkWritable() throws IOException {
    checkWritable(seriesFile);
  }

  /** Does not open a pipe, because closing it would end its reader. */
  static void checkWritable(@Nullable Path file) throws IOException {
    if (file != null
        && (!Files.exists(file) || Files.isRegularFile(file) || Files.isDirectory(file))) {
      new OutputFile(file).close();
    }
  }

  void writeIfRequested(LatencyReport report) throws IOException {
    if (seriesFile != null) {
      report.writeSeries(seriesFile);
    }
  }
}
