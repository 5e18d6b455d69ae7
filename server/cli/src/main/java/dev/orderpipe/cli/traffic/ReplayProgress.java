package dev.orderpipe.cli.traffic;

import dev.orderpipe.workload.replay.Replay;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.util.Locale;

/** Prints the progress of a replay at most once a second. */
final class ReplayProgress implements Replay.Listener {
  private static final long INTERVAL_NS = 1_000_000_000;

  private final PrintWriter output;
  private long lastPrintNs = System.nanoTime();

  ReplayProgress(PrintWriter output) {
    this.output = output;
  }

  void onRowValidated(long rowCount) {
    printIfDue(rowCount, "validated");
  }

  @Override
  public void onProgress(long resultCount) {
    printIfDue(resultCount, "completed");
  }

  @Override
  public void onConnectFailure(ConnectException failure) {
    output.println("warning: " + failure.getMessage());
  }

  private void printIfDue(long rowCount, String state) {
    long nowNs = System.nanoTime();
    if (rowCount > 0 && nowNs - lastPrintNs >= INTERVAL_NS) {
      lastPrintNs = nowNs;
      output.printf(Locale.ROOT, "%,14d rows %s%n", rowCount, state);
    }
  }
}
