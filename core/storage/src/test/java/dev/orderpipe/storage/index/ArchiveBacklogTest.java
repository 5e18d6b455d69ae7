package dev.orderpipe.storage.index;

import static dev.orderpipe.storage.index.RequestIndex.ARCHIVE_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Worker;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.storage.SimulatedHost;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.index.CheckedIndex.DayKey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** How many entries the archive accepts while the writer is busy. */
class ArchiveBacklogTest {
  /** A run of the archive spans several pages, so its release erases entries. */
  private static final int RUN_BITS = 12;

  private static final int DAY_RUN_ENTRIES = 1 << RUN_BITS;
  private static final int ARCHIVE_RUN_ENTRIES = DAY_RUN_ENTRIES / 8;
  private static final int BATCH_ENTRIES = ARCHIVE_RUN_ENTRIES / 2;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedHost host = new SimulatedHost(1);
  private final SimulatedDisk writerDisk = host.getDisk().createCopy();
  private CheckedIndex checked = createIndex(Long.MAX_VALUE);

  ArchiveBacklogTest() throws IOException {}

  @Test
  void archiveAcceptsAsManyEntriesDuringAFlushAsADay() throws IOException {
    int dayCount = countInsertsUntilStall(1) - DAY_RUN_ENTRIES;
    int archiveCount = countInsertsUntilStall(ARCHIVE_DAY) - ARCHIVE_RUN_ENTRIES;

    assertThat(archiveCount).isEqualTo(dayCount).isEqualTo(DAY_RUN_ENTRIES);
  }

  @Test
  void backlogTakesOnlyMemoryThatTheDaysDoNotUse() throws IOException {
    checked = createIndex(/* memoryCapBytes= */ 100_000);
    insertKeys(1, 4 * DAY_RUN_ENTRIES);
    insertKeys(ARCHIVE_DAY, 2 * DAY_RUN_ENTRIES);
    assertThat(countInsertsUntilStall(ARCHIVE_DAY)).isEqualTo(9 * ARCHIVE_RUN_ENTRIES);

    insertKeys(2, 3 * DAY_RUN_ENTRIES);
    assertThat(countInsertsUntilStall(ARCHIVE_DAY)).isEqualTo(2 * ARCHIVE_RUN_ENTRIES);
  }

  @Test
  void unusedLocatorMemoryHoldsTheBacklogBesideTwoLargeDays() throws IOException {
    insertKeys(1, 3 * DAY_RUN_ENTRIES);
    insertKeys(2, 3 * DAY_RUN_ENTRIES);

    assertThat(countInsertsUntilStall(ARCHIVE_DAY)).isEqualTo(9 * ARCHIVE_RUN_ENTRIES);
  }

  @Test
  void everyKeyIsFoundAfterBacklogsHaveReusedReleasedRuns() throws IOException {
    for (int i = 0; i < 6; i++) {
      countInsertsUntilStall(ARCHIVE_DAY);
      insertKeys(ARCHIVE_DAY, 3 * BATCH_ENTRIES);
      checked.applyBatch(checked.listKeys());
    }
  }

  /** Also checks that the entries without a file are found just before the stall. */
  private int countInsertsUntilStall(int day) throws IOException {
    host.finishBackgroundWork();
    stallWriter();
    List<DayKey> keys = new ArrayList<>();
    while (keys.size() < 3 * DAY_RUN_ENTRIES && acceptsInserts()) {
      keys.addAll(CheckedIndex.createKeys(random, day, BATCH_ENTRIES));
      checked.applyBatch(keys);
    }
    writerDisk.setStalled(false);
    return keys.size();
  }

  /** A stall suspends only the workers that have used that disk, so reads continue. */
  private void stallWriter() throws IOException {
    host.takeSnapshot(
        (ownerFile, onSuccess, onFailure) -> {
          Worker.Task<StoredFile> task =
              () -> {
                writerDisk.syncDirectory();
                return ownerFile.call();
              };
          checked.getIndex().writeSnapshot(task, onSuccess, onFailure);
        });
    writerDisk.setStalled(true);
  }

  private boolean acceptsInserts() throws IOException {
    if (checked.getIndex().resolve(new LookupBatch())) {
      return true;
    }
    host.runFor(Duration.ofSeconds(1));
    return checked.getIndex().resolve(new LookupBatch());
  }

  private void insertKeys(int day, int keyCount) throws IOException {
    for (int i = 0; i < keyCount; i += BATCH_ENTRIES) {
      checked.applyBatch(CheckedIndex.createKeys(random, day, BATCH_ENTRIES));
    }
  }

  private CheckedIndex createIndex(long memoryCapBytes) throws IOException {
    return new CheckedIndex(host, new StorageSettings(RUN_BITS, 4, memoryCapBytes));
  }
}
