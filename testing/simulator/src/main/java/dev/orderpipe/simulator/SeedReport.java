package dev.orderpipe.simulator;

import java.io.PrintStream;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The results of many seeds. Prints failures and progress as they occur. Thread-safe. */
final class SeedReport {
  private static final int PROGRESS_INTERVAL_SEEDS = 500;

  private final SortedMap<String, Long> totals = new TreeMap<>();
  private final SortedMap<String, Integer> reachingSeedCounts = new TreeMap<>();
  private final long startNs = System.nanoTime();
  private final PrintStream output;
  private int passedCount;
  private int failedCount;

  SeedReport(PrintStream output) {
    this.output = output;
  }

  synchronized void addSuccess(Map<String, Long> counts) {
    counts.forEach(
        (name, count) -> {
          totals.merge(name, count, Long::sum);
          reachingSeedCounts.merge(name, Long.signum(count), Integer::sum);
        });
    if (++passedCount % PROGRESS_INTERVAL_SEEDS == 0) {
      printSummary();
    }
  }

  synchronized void addFailure(long seed, Throwable failure) {
    failedCount++;
    String message = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    output.printf("FAILED seed %d: %s: %s%n", seed, failure.getClass().getSimpleName(), message);
  }

  synchronized boolean hasFailures() {
    return failedCount > 0;
  }

  synchronized void printCounts() {
    output.printf("%14s %7s  %s%n", "total", "seeds", "counter");
    totals.forEach(
        (name, total) ->
            output.printf("%14d %7d  %s%n", total, reachingSeedCounts.get(name), name));
  }

  synchronized void printSummary() {
    output.printf(
        "passed=%d failed=%d seconds=%d%n",
        passedCount, failedCount, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs));
  }
}
