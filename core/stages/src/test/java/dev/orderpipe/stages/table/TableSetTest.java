package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileHeader;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.RandomFileReader;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableSetTest {
  private static final int KEY_COUNT = 50_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("risk");
  private final SimulatedDisk disk = simulation.createDisk();
  private final FileStore store = new FileStore(disk);
  private final ModelledTable table = new ModelledTable(process, store);
  private final SplittableRandom random = new SplittableRandom(2);

  TableSetTest() throws IOException {
    process.start(table);
  }

  @Test
  void behavesLikeAMapAndReusesTheRowVacatedLast() {
    for (int round = 0; round < 10; round++) {
      changeRandomRows(20_000);
      table.assertContent();
    }
  }

  @Test
  void snapshotExcludesChangesMadeWhileItIsWritten() throws IOException {
    for (int round = 0; round < 3; round++) {
      assertSnapshotExcludes(() -> changeRandomRows(20_000));
    }
  }

  @Test
  void snapshotSurvivesClearingAndRefillingTheTable() throws IOException {
    for (int changeCount : new int[] {0, 30_000, 100, 30_000}) {
      assertSnapshotExcludes(
          () -> {
            for (int clearCount = 0; clearCount < 2; clearCount++) {
              changeRandomRows(2000);
              table.clear();
              changeRandomRows(changeCount);
            }
          });
      table.assertContent();
    }
  }

  @Test
  void loadedTableReusesTheRowVacatedLast() throws IOException {
    changeRandomRows(200_000);
    ModelledTable loaded = assertSnapshotExcludes(() -> {});

    loaded.changeRandomRows(20_000, 2 * KEY_COUNT, random);

    loaded.assertContent();
  }

  @Test
  void loadBeyondTheMemoryLimitStatesTheNeedAndAllocatesNothing() {
    changeRandomRows(200_000);
    List<StoredFile> snapshot = writeSnapshot(table, () -> {});
    ModelledTable small = new ModelledTable(new TableSet(process, store, () -> 1 << 20));

    small.getTables().preload(snapshot);

    assertThatThrownBy(() -> small.getTables().load(snapshot))
        .isInstanceOf(InsufficientMemoryException.class)
        .hasMessage("too little memory: its tables need 2 MiB, but their share is 1 MiB");
    assertThat(small.getTable().getUsedBytes()).isZero();
  }

  @Test
  void failedLoadClosesItsWorkers() {
    changeRandomRows(200_000);
    List<StoredFile> snapshot = writeSnapshot(table, () -> {});
    long expectedCount = process.countOpenWorkers();
    ModelledTable small = new ModelledTable(new TableSet(process, store, () -> 0));

    assertThatThrownBy(() -> small.getTables().load(snapshot)).isInstanceOf(IOException.class);

    assertThat(process.countOpenWorkers()).isEqualTo(expectedCount);
  }

  @Test
  void changesWaitForASnapshotWhoseUndoLogExceedsTheMemoryLimit() throws IOException {
    ModelledTable small = new ModelledTable(new TableSet(process, store, () -> 2 << 20));
    small.changeRandomRows(200_000, KEY_COUNT, random);
    ModelledTable.Content expected = small.copyContent();
    List<StoredFile> snapshot = new ArrayList<>();
    small.getTables().writeSnapshot(snapshot::addAll, _ -> {});
    assertThat(small.getTables().tryReserveMemory()).isTrue();

    small.changeRandomRows(200_000, KEY_COUNT, random);

    assertThat(small.getTables().tryReserveMemory()).isFalse();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(small.getTables().tryReserveMemory()).isTrue();
    new ModelledTable(process, store).loadSnapshot(snapshot, expected);

    ModelledTable.Content nextExpected = small.copyContent();
    Runnable changes = () -> small.changeRandomRows(20_000, KEY_COUNT, random);
    new ModelledTable(process, store).loadSnapshot(writeSnapshot(small, changes), nextExpected);
  }

  @Test
  void fullDiskFailsOneSnapshotAndNotTheNext() throws IOException {
    changeRandomRows(20_000);
    disk.setCapacityBytes(10_000);

    assertThatThrownBy(() -> writeSnapshot(table, () -> {})).hasCauseInstanceOf(IOException.class);

    disk.setCapacityBytes(1L << 30);
    assertSnapshotExcludes(() -> changeRandomRows(20_000));
  }

  @Test
  void chainStaysBoundedAndEachFileCostsWhatChanged() throws IOException {
    changeRandomRows(200_000);
    long fullBytes = writeSnapshot(table, () -> {}).getLast().length();
    List<StoredFile> snapshot = List.of();

    for (int round = 0; round < 3 * Stripes.SMALL_CHAIN_LENGTH; round++) {
      changeRandomRows(100);
      snapshot = writeSnapshot(table, () -> {});
      assertThat(snapshot).hasSizeLessThanOrEqualTo(Stripes.SMALL_CHAIN_LENGTH);
      assertThat(snapshot.getLast().length()).isLessThan(fullBytes / 20);
    }

    new ModelledTable(process, store).loadSnapshot(snapshot, table.copyContent());
  }

  @Test
  void appendedRowsAreWrittenOnce() {
    IntStream.rangeClosed(1, KEY_COUNT).forEach(key -> table.setValue(key, key));
    long fullBytes = writeSnapshot(table, () -> {}).getLast().length();

    IntStream.rangeClosed(1, KEY_COUNT / 2).forEach(key -> table.setValue(KEY_COUNT + key, key));

    assertThat(writeSnapshot(table, () -> {}).getLast().length()).isLessThan(fullBytes * 6 / 10);
  }

  @Test
  void everyChainLoadsAfterFailedAndSkippedSnapshotsAndClearing() throws IOException {
    for (int round = 0; round < 300; round++) {
      table.getTables().countCheckpoint();
      Runnable changes = () -> table.changeRandomRows(1 << random.nextInt(12), 5000, random);
      switch (random.nextInt(12)) {
        case 0 -> table.clear();
        case 1 -> changes.run();
        case 2 -> {
          disk.setCapacityBytes(0);
          assertThatThrownBy(() -> writeSnapshot(table, changes))
              .hasCauseInstanceOf(IOException.class);
          disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        }
        default -> {
          ModelledTable.Content expected = table.copyContent();
          new ModelledTable(process, store).loadSnapshot(writeSnapshot(table, changes), expected);
        }
      }
    }
  }

  @Test
  void replicaWritesItsPeersFilesAfterALoadAndAfterASkippedSnapshot() throws IOException {
    ModelledTable peer = assertSnapshotExcludes(table.getTables()::countCheckpoint);
    List<Boolean> equalities = new ArrayList<>();

    for (int round = 0; round < 4; round++) {
      for (ModelledTable replica : List.of(table, peer)) {
        replica.changeRandomRows(100, KEY_COUNT, new SplittableRandom(round));
        replica.getTables().countCheckpoint();
      }
      StoredFile file = writeSnapshot(table, () -> {}).getLast();
      equalities.add(round != 1 && writeSnapshot(peer, () -> {}).getLast().equals(file));
    }

    assertThat(equalities).containsExactly(true, false, false, true);
  }

  @Test
  void chainThatLostAFileIsReplacedAndClosingUnpinsIt() throws IOException {
    changeRandomRows(20_000);
    StoredFile lost = writeSnapshot(table, () -> {}).getLast();
    try (RandomFileReader reader = store.openRandomReader(lost)) {
      assertThat(reader.discardCorrupt("injected")).isNotNull();
    }

    List<StoredFile> snapshot = writeSnapshot(table, () -> {});

    assertThat(snapshot).hasSize(1).doesNotContain(lost);
    snapshot.forEach(store::unpin);
    table.getTables().close();
    simulation.runFor(Duration.ofSeconds(1));
    store.deleteUnreferenced(List.of());
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void loadReportsEveryFlippedBitAsCorruption() throws IOException {
    for (int round = 0; round < 300; round++) {
      table.changeRandomRows(10, 300, random);
      List<StoredFile> snapshot = writeSnapshot(table, () -> {});
      StoredFile file = snapshot.getLast();
      long position = random.nextLong(round % 2 == 0 ? Long.BYTES : file.length());
      disk.flipBit(file.hash() + ".data", FileHeader.LENGTH + position);

      assertThatThrownBy(() -> new ModelledTable(process, store).getTables().load(snapshot))
          .isInstanceOf(CorruptFileException.class);
    }
  }

  @Test
  void snapshotDetectsARowThatDiffersFromTheHash() {
    table.setValue(1, 1);
    Rows.putColumn(table.getTable().getUnitAddress(0), 1, 1);

    assertThatThrownBy(() -> writeSnapshot(table, () -> {}))
        .hasCauseInstanceOf(CorruptFileException.class);
  }

  @Test
  void contentHashDistinguishesRowsKeysColumnsAndValues() {
    List<Long> hashes = new ArrayList<>();
    for (int bits = 0; bits < 16; bits++) {
      long[] columns = {1L + (bits & 1), 0, 0};
      columns[1 + ((bits >> 1) & 1)] = 1 + ((bits >> 2) & 1L);
      List<long[]> rows = List.of(columns, new long[] {3, 0, 0});
      ModelledTable other = new ModelledTable(process, store);
      (bits < 8 ? rows : rows.reversed()).forEach(other.getTable()::insertRow);
      hashes.add(other.getTables().getContentHash());
    }
    assertThat(hashes).doesNotHaveDuplicates();
  }

  @Test
  void laterVersionLoadsASnapshotWithFewerColumnsAndTables() throws IOException {
    table.setValue(7, 8);
    TableSet later = new TableSet(process, store);
    LongTable wider = later.createTable(1, 5);
    LongTable added = later.createTable(1, 2);
    later.load(writeSnapshot(table, () -> {}));

    assertThat(later.getContentHash()).isEqualTo(table.getTables().getContentHash());
    assertThat(IntStream.range(0, 5).mapToLong(column -> wider.getValue(wider.findRow(7), column)))
        .containsExactly(7L, 0L, 8L, 0L, 0L);
    assertThat(added.size()).isZero();
  }

  @Test
  void snapshotPreservesValuesOfEveryLengthInEveryColumn() throws IOException {
    TableSet source = new TableSet(process, store);
    LongTable written = source.createTable(1, Rows.MAX_COLUMN_COUNT);
    for (int key = 1; key <= 5000; key++) {
      long[] columns = new long[Rows.MAX_COLUMN_COUNT];
      Arrays.setAll(
          columns, _ -> (random.nextLong() >>> random.nextInt(Long.SIZE)) & -random.nextInt(2));
      columns[0] = key;
      written.insertRow(columns);
    }
    long expectedHash = source.getContentHash();
    TableSet loaded = new TableSet(process, store);
    loaded.createTable(1, Rows.MAX_COLUMN_COUNT);

    loaded.load(source.writeFinalSnapshot());

    assertThat(loaded.getContentHash()).isEqualTo(expectedHash);
  }

  @Test
  void snapshotOfSeveralSlabsExcludesChangesMadeWhileItIsWritten() throws IOException {
    int keyCount = 300_000;
    IntStream.rangeClosed(1, keyCount).forEach(key -> table.setValue(key, key));
    assertSnapshotExcludes(
        () -> IntStream.rangeClosed(keyCount / 3, keyCount).forEach(key -> table.setValue(key, 1)));
    assertSnapshotExcludes(() -> {});
  }

  private void changeRandomRows(int changeCount) {
    table.changeRandomRows(changeCount, KEY_COUNT, random);
  }

  /** Returns the table that it loads from the snapshot. */
  private ModelledTable assertSnapshotExcludes(Runnable laterChanges) throws IOException {
    changeRandomRows(20_000);
    ModelledTable.Content expected = table.copyContent();
    ModelledTable loaded = new ModelledTable(process, store);
    loaded.loadSnapshot(writeSnapshot(table, laterChanges), expected);
    return loaded;
  }

  private List<StoredFile> writeSnapshot(ModelledTable source, Runnable laterChanges) {
    CompletableFuture<List<StoredFile>> result = new CompletableFuture<>();
    source.getTables().writeSnapshot(result::complete, result::completeExceptionally);
    laterChanges.run();
    assertThat(simulation.runUntil(result::isDone, Duration.ofMinutes(1))).isTrue();
    return result.join();
  }
}
