package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Runs {@link FaultSchedule}s. {@code -Dlog.firstSeed} and {@code -Dlog.seedCount} select others.
 */
class RandomFaultTest {
  private static final List<String> RARE_EVENTS =
      List.of(
          "log_damaged_starts_total",
          "log_disk_abdications_total",
          "log_merged_entries_total",
          "log_progress_timeouts_total",
          "log_resent_entries_total",
          "log_segments_deleted_total",
          "log_segments_recycled_total",
          "log_snapshots_installed_total",
          "log_transfer_failures_total",
          "log_truncated_entries_total");

  @Test
  void committedEntriesNeverChangeAndProgressResumes() {
    long firstSeed = Long.getLong("log.firstSeed", 1);
    Map<String, Long> eventCounts = new TreeMap<>();
    for (long seed = firstSeed; seed < firstSeed + Long.getLong("log.seedCount", 40); seed++) {
      TestGroup group = runSeed(seed);
      assertThat(group.history.getComparisonCount()).isPositive();
      RARE_EVENTS.forEach(name -> eventCounts.merge(name, group.getCount(name), Long::sum));
    }
    assertThat(eventCounts).doesNotContainValue(0L);
  }

  private static TestGroup runSeed(long seed) {
    try {
      return new FaultSchedule(seed).runToCompletion();
    } catch (IOException | RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed + " failed", failure);
    }
  }
}
