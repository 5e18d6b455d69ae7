package dev.orderpipe.cli.traffic;

import dev.orderpipe.workload.latency.SecondReport;
import dev.orderpipe.workload.load.LoadListener;
import java.io.PrintWriter;
import java.time.Duration;

/** Prints a line per second of a run, and samples this process's usage during the measurement. */
final class ProgressPrinter implements LoadListener {
  private final PrintWriter output;
  private ProcessUsage usageAtStart = ProcessUsage.readCurrent();
  private ProcessUsage latestUsage = usageAtStart;

  ProgressPrinter(PrintWriter output) {
    this.output = output;
  }

  @Override
  public void onMeasurementStart() {
    usageAtStart = ProcessUsage.readCurrent();
  }

  @Override
  public void onSecond(SecondReport report) {
    latestUsage = ProcessUsage.readCurrent();
    output.println(report.formatText());
  }

  @Override
  public void onStall(Duration duration) {
    output.println("        waiting for a decision for " + duration.toSeconds() + " s");
  }

  String formatUsage() {
    return latestUsage.formatKeyValuesSince(usageAtStart);
  }
}
