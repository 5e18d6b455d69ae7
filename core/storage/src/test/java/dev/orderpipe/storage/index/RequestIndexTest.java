package dev.orderpipe.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.SimulatedStoreHost;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.index.CheckedIndex.DayKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestIndexTest {
  private static final int RUN_BITS = 6;
  private static final int RUN_ENTRIES = 1 << RUN_BITS;
  private static final StorageSettings SETTINGS = new StorageSettings(RUN_BITS, 4, Long.MAX_VALUE);

  /** No filter covers a locator of this size, so a new key reads an evicted segment. */
  private static final int UNFILTERED_RUN_COUNT = 1 << RunFilter.LEVEL;

  private final SplittableRandom random = new SplittableRandom(1);
  private SimulatedStoreHost host;
  private CheckedIndex checked;

  @BeforeEach
  void createIndex() throws IOException {
    host = new SimulatedStoreHost(1);
    checked = new CheckedIndex(host, SETTINGS);
  }

  @Test
  void replicasWithDifferentTimingAndSnapshotsWriteIdenticalFiles() throws IOException {
    List<DayKey> keys = createKeys(20 * RUN_ENTRIES + 20);
    checked.applyBatch(keys);
    SimulatedStoreHost otherHost = new SimulatedStoreHost(2);
    CheckedIndex other = new CheckedIndex(otherHost, new StorageSettings(RUN_BITS, 4, 0));
    for (int i = 0; i < keys.size(); i += 10) {
      other.applyBatch(keys.subList(i, i + 10));
      other.takeSnapshot();
    }
    host.finishBackgroundWork();
    otherHost.finishBackgroundWork();

    assertThat(other.takeSnapshot()).isEqualTo(checked.takeSnapshot());
    assertThat(other.getIndex().getStateHash()).isEqualTo(checked.getIndex().getStateHash());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 8})
  void batchFindsTheKeysInsertedSinceItsPrefetch(int laterRunCount) throws IOException {
    List<DayKey> keys = createKeys(3);
    checked.applyBatch(keys.subList(0, 1));
    checked.applyBatch(createKeys(8 * RUN_ENTRIES));
    host.finishBackgroundWork();

    checked.getIndex().prefetch(CheckedIndex.fillBatch(new LookupBatch(), keys));
    checked.applyBatch(keys.subList(1, 2));
    checked.applyBatch(createKeys(laterRunCount * RUN_ENTRIES));
    checked.applyBatch(keys);
  }

  /** A tail file holds 8 entries, so the second snapshot writes those from 16 on. */
  @ParameterizedTest
  @ValueSource(ints = {16, 19, 20, 35})
  void snapshotRejectsEveryDamagedEntryThatItWouldWrite(int damagedIndex) throws IOException {
    List<DayKey> keys =
        IntStream.range(0, 36).mapToObj(i -> new DayKey(1, random.nextLong(), i + 1)).toList();
    checked.applyBatch(keys.subList(0, 20));
    checked.takeSnapshot();
    checked.applyBatch(keys.subList(20, keys.size()));
    DayKey key = keys.get(damagedIndex);
    long entry =
        Objects.requireNonNull(checked.getIndex().findTable(1))
            .findRecentEntry(key.high(), key.low());
    IndexEntry.write(entry, key.high(), key.low(), /* sequence= */ 1, 0, 0);

    assertThatThrownBy(checked::takeSnapshot).hasMessageContaining("memory differs");
  }

  @Test
  void stateHashCoversEntriesAndTheirDay() throws IOException {
    long emptyHash = checked.getIndex().getStateHash();
    checked.applyBatch(List.of(new DayKey(1, 5, 6)));
    CheckedIndex other = new CheckedIndex(host, SETTINGS);
    other.applyBatch(List.of(new DayKey(2, 5, 6)));
    assertThat(checked.getIndex().getStateHash())
        .isNotIn(emptyHash, other.getIndex().getStateHash());

    checked.dropDaysBefore(2);
    assertThat(checked.getIndex().getStateHash()).isEqualTo(emptyHash);
  }

  @Test
  void snapshotRewritesOnlyTheLastChunk() throws IOException {
    checked.applyBatch(createKeys(3 * RUN_ENTRIES + RUN_ENTRIES / 2));
    List<StoredFile> previous = checked.takeSnapshot();
    checked.applyBatch(createKeys(1));

    assertThat(checked.takeSnapshot())
        .filteredOn(file -> !previous.contains(file))
        .extracting(StoredFile::length)
        .containsExactly((long) IndexEntry.BYTES);
  }

  @Test
  void memoryStaysUnderTheCapAndEveryKeyIsFound() throws IOException {
    int capBytes = 48_000;
    checked = new CheckedIndex(host, new StorageSettings(10, 4, capBytes));
    for (int i = 0; i < 250; i++) {
      checked.applyBatch(createKeys(100));
      assertThat(host.getMetric("index_locator_memory_bytes")).isLessThanOrEqualTo(capBytes);
    }
    checked.applyBatch(checked.listKeys());
    assertThat(host.getMetric("index_evictions_total")).isPositive();
  }

  @Test
  void evictionSparesTheTableThatIsSearchedMost() throws IOException {
    checked = new CheckedIndex(host, new StorageSettings(10, 4, 330_000));
    insertRuns(/* tableId= */ 1, 16);
    insertRuns(/* tableId= */ 0, UNFILTERED_RUN_COUNT);

    assertThat(host.getMetric("index_evictions_total")).isPositive();
    assertThat(countReadsOfNewKeys(/* tableId= */ 0)).isLessThan(3);
  }

  @Test
  void evictedSegmentsReturnWhenATableIsDropped() throws IOException {
    checked = new CheckedIndex(host, new StorageSettings(10, 4, 330_000));
    insertRuns(/* tableId= */ 0, UNFILTERED_RUN_COUNT);
    insertRuns(/* tableId= */ 1, 60);
    assertThat(countReadsOfNewKeys(/* tableId= */ 0)).isGreaterThan(20);

    checked.dropDaysBefore(2);
    host.finishBackgroundWork();

    assertThat(countReadsOfNewKeys(/* tableId= */ 0)).isLessThan(3);
    checked.applyBatch(checked.listKeys().subList(0, 1000));
  }

  /** Each key that passes the filter reads one evicted segment of each of the 17 locators. */
  @Test
  void filterOfALoadedTableCoversTheLocatorsWhoseMergesACatchUpDefers() throws IOException {
    checked = new CheckedIndex(host, new StorageSettings(10, 4, 0));
    host.getStore().getScheduler().setCatchingUp(true);
    insertRuns(/* tableId= */ 0, UNFILTERED_RUN_COUNT + 2);

    checked.load(checked.takeSnapshot(), checked.copyModel());
    insertRuns(/* tableId= */ 0, 1);

    assertThat(countReadsOfNewKeys(/* tableId= */ 0)).isBetween(17L, 17L * 100 / 3);
  }

  @Test
  void newKeysRarelyReadTheDisk() throws IOException {
    checked.applyBatch(createKeys(100 * RUN_ENTRIES));
    host.finishBackgroundWork();
    checked.applyBatch(createKeys(5000));

    assertThat(host.getMetric("index_merge_steps_total")).isPositive();
    // The expected number of false positives is 5,000 * 100 / 2^19.
    assertThat(countReads()).isLessThan(5);
  }

  @Test
  void droppedDayReleasesItsMemoryAndFiles() throws IOException {
    checked.applyBatch(createKeys(10 * RUN_ENTRIES + 20));
    checked.takeSnapshot();
    checked.applyBatch(createKeys(10 * RUN_ENTRIES));
    checked.dropDaysBefore(2);

    host.assertNothingIsPinned();
    assertThat(host.getMetric("index_locator_memory_bytes")).isZero();
  }

  @Test
  void stalledDiskStopsInsertsUntilItResumes() throws IOException {
    checked.takeSnapshot();
    host.getDisk().setStalled(true);
    checked.applyBatch(createKeys(RUN_ENTRIES));
    checked.applyBatch(createKeys(RUN_ENTRIES));
    host.finishBackgroundWork();
    assertThat(checked.getIndex().resolve(new LookupBatch())).isFalse();

    host.getDisk().setStalled(false);
    checked.applyBatch(checked.listKeys());
  }

  @Test
  void slowFlushStallsInsertsOnlyWhenTheRingIsNearlyFull() throws IOException {
    checked = new CheckedIndex(host, new StorageSettings(14, 4, Long.MAX_VALUE));
    checked.takeSnapshot();
    host.getDisk().setStalled(true);
    for (int i = 0; i < 80; i++) {
      checked.applyBatch(createKeys(512));
    }
    assertThat(host.getMetric("index_write_stalls_total")).isZero();
    assertThat(checked.getIndex().resolve(new LookupBatch())).isFalse();
  }

  @Test
  void keyIsFoundIfItsRunIsFlushedWhileTheBatchWaits() throws IOException {
    checked = new CheckedIndex(host, new StorageSettings(14, 4, Long.MAX_VALUE));
    checked.takeSnapshot();
    host.getDisk().setStalled(true);
    for (int i = 0; i < 65; i++) {
      checked.applyBatch(createKeys(512));
    }
    DayKey key = checked.listKeys().getFirst();
    LookupBatch batch = CheckedIndex.fillBatch(new LookupBatch(), List.of(key));
    checked.getIndex().resolve(batch);
    host.getDisk().setStalled(false);
    host.finishBackgroundWork();

    assertThat(checked.getIndex().resolve(batch)).isTrue();
    assertThat(checked.getIndex().findEntry(key.day(), key.high(), key.low())).isNotNull();
  }

  @Test
  void snapshotSucceedsAgainAfterTheDiskWasFull() throws IOException {
    checked.applyBatch(createKeys(RUN_ENTRIES / 2));
    host.getDisk().setCapacityBytes(500);
    assertThatThrownBy(checked::takeSnapshot).hasMessageContaining("No space");

    host.getDisk().setCapacityBytes(1 << 20);
    checked.load(checked.takeSnapshot(), checked.copyModel());
    checked.applyBatch(checked.listKeys());
  }

  @Test
  void failedFlushFailsTheIndex() throws IOException {
    host.getDisk().setUnwritableFiles(_ -> true);
    checked.applyBatch(createKeys(RUN_ENTRIES));
    assertThatThrownBy(checked::takeSnapshot).hasMessageContaining("flush");
    assertThatThrownBy(() -> checked.applyBatch(createKeys(1)))
        .hasMessageContaining("Input/output error");

    checked.getIndex().close();
    host.assertNothingIsPinned();
  }

  @RepeatedTest(60)
  void flippedBitIsReportedAndNeverHidesAKey(RepetitionInfo repetition) throws IOException {
    checked.applyBatch(createKeys(9 * RUN_ENTRIES + 20));
    host.finishBackgroundWork();
    List<StoredFile> snapshot = checked.takeSnapshot();
    host.restartAfterPowerLoss();
    SplittableRandom choice = new SplittableRandom(repetition.getCurrentRepetition());
    StoredFile corrupt = snapshot.get(choice.nextInt(snapshot.size() - 1));
    host.corruptFile(corrupt, choice.nextLong(corrupt.length()));

    assertThatThrownBy(
            () -> {
              checked.load(snapshot, checked.copyModel());
              checked.applyBatch(checked.listKeys());
            })
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining(corrupt.name());
    assertThat(snapshot).filteredOn(file -> !host.getStore().contains(file)).containsOnly(corrupt);
  }

  @Test
  void intactBlocksOfAnotherRunAreReported() throws IOException {
    checked.applyBatch(createKeys(2 * RUN_ENTRIES));
    List<StoredFile> snapshot = new ArrayList<>(checked.takeSnapshot());
    FileSeries runs = new FileSeries(snapshot, new IndexFileNames(1).getRunPrefix());
    StoredFile replaced = runs.getFile(0);
    StoredFile other = runs.getFile(1);
    snapshot.set(
        snapshot.indexOf(replaced), new StoredFile(replaced.name(), other.length(), other.hash()));

    assertThatThrownBy(() -> checked.load(snapshot, checked.copyModel()))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("checksum mismatch");
  }

  @Test
  void incompleteSnapshotIsRefusedWithoutLeakingPins() throws IOException {
    checked.applyBatch(createKeys(9 * RUN_ENTRIES + 20));
    host.finishBackgroundWork();
    List<StoredFile> snapshot = checked.takeSnapshot();
    host.restartAfterPowerLoss();
    for (StoredFile missing : snapshot.subList(0, snapshot.size() - 1)) {
      List<StoredFile> rest = snapshot.stream().filter(file -> !file.equals(missing)).toList();
      assertThatThrownBy(() -> checked.load(rest, checked.copyModel()))
          .isInstanceOf(CorruptFileException.class);
    }
    host.assertNothingIsPinned();
  }

  /** A run must have 1,024 entries. */
  private void insertRuns(int tableId, int runCount) throws IOException {
    for (int i = 0; i < runCount; i++) {
      checked.applyBatch(CheckedIndex.createKeys(random, tableId, 1024));
      host.finishBackgroundWork();
    }
  }

  private long countReadsOfNewKeys(int tableId) throws IOException {
    long initialCount = countReads();
    checked.applyBatch(CheckedIndex.createKeys(random, tableId, 100));
    return countReads() - initialCount;
  }

  private long countReads() {
    return host.getMetric("index_cached_reads_total")
        + host.getMetric("index_blocking_reads_total");
  }

  private List<DayKey> createKeys(int count) {
    return CheckedIndex.createKeys(random, 1, count);
  }
}
