package dev.orderpipe.io.system.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.linux.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarvationGuardTest {
  private static final long INTERVAL_NS = StarvationGuard.SAMPLE_INTERVAL_NS;

  private final List<String> events = new ArrayList<>();
  private boolean promotesAll;
  private long nowNs;
  private long totalWaitNs = 1000 * INTERVAL_NS;

  @Test
  void promotesAWorkerUntilItHasNotStarvedForAWhile(@TempDir Path directory) throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    Path file = Files.createFile(directory.resolve("schedstat"));
    try (StarvationGuard guard =
        new StarvationGuard(id -> events.add("promote " + id), id -> events.add("demote " + id))) {
      guard.watchThread(7, /* maxWaitShare= */ 0.5, file);
      takeSample(guard, file, INTERVAL_NS, /* waitNs= */ 0);
      takeSample(guard, file, INTERVAL_NS, INTERVAL_NS / 2);
      takeSample(guard, file, 4 * INTERVAL_NS, INTERVAL_NS);
      assertThat(events).isEmpty();

      takeSample(guard, file, INTERVAL_NS, INTERVAL_NS / 2 + 1);
      takeSample(guard, file, StarvationGuard.PROMOTION_NS - INTERVAL_NS, /* waitNs= */ 0);
      assertThat(events).containsExactly("promote 7");

      takeSample(guard, file, INTERVAL_NS, /* waitNs= */ 0);
      assertThat(events).containsExactly("promote 7", "demote 7");

      promotesAll = true;
      takeSample(guard, file, INTERVAL_NS, /* waitNs= */ 0);
      takeSample(guard, file, INTERVAL_NS, /* waitNs= */ 0);
      assertThat(events).containsExactly("promote 7", "demote 7", "promote 7");
    }
  }

  private void takeSample(StarvationGuard guard, Path file, long elapsedNs, long waitNs)
      throws IOException {
    nowNs += elapsedNs;
    totalWaitNs += waitNs;
    Files.writeString(file, "1 " + totalWaitNs + " 1");
    guard.checkWorkers(nowNs, promotesAll);
  }
}
