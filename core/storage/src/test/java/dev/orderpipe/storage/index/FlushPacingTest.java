package dev.orderpipe.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.storage.SimulatedStoreHost;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FlushPacingTest {
  /** The file of a run takes several writes. */
  private static final int RUN_BITS = 13;

  private static final int RUN_ENTRIES = 1 << RUN_BITS;
  private static final Duration SLOW_RUN_DURATION = Duration.ofSeconds(2);

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedStoreHost host = new SimulatedStoreHost(1);
  private final CheckedIndex checked =
      new CheckedIndex(host, new StorageSettings(RUN_BITS, 4, Long.MAX_VALUE));

  FlushPacingTest() throws IOException {}

  @Test
  void pacesFlushWhileNextRunIsLessThanThreeQuartersFull() throws IOException {
    assertThat(countFlushPauses(SLOW_RUN_DURATION, RUN_ENTRIES * 3 / 4 - 1)).isPositive();
  }

  @Test
  void prioritizesFlushOnceNextRunIsThreeQuartersFull() throws IOException {
    assertThat(countFlushPauses(SLOW_RUN_DURATION, RUN_ENTRIES * 3 / 4)).isZero();
  }

  @Test
  void doesNotPaceFlushOfRunThatFilledQuickly() throws IOException {
    assertThat(countFlushPauses(Duration.ZERO, 0)).isZero();
  }

  /** Fills a run, and delays its flush until the next run has {@code nextEntryCount} entries. */
  private long countFlushPauses(Duration runDuration, int nextEntryCount) throws IOException {
    // A stall suspends only the workers that have used the disk.
    checked.takeSnapshot();
    host.getDisk().setStalled(true);
    insertBatch(1);
    host.runFor(runDuration);
    insertBatch(RUN_ENTRIES - 1);
    insertBatch(nextEntryCount);
    insertBatch(0);

    long initialCount = host.getDisk().getPauseCount();
    host.getDisk().setStalled(false);
    host.finishBackgroundWork();
    return host.getDisk().getPauseCount() - initialCount;
  }

  private void insertBatch(int keyCount) throws IOException {
    checked.applyBatch(CheckedIndex.createKeys(random, 1, keyCount));
  }
}
