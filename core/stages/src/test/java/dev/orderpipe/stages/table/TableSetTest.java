package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TableSetTest {
  private static final int KEY_COUNT = 50_000;
  private static final int DIRECT_ROW_COUNT = 4096;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("risk");
  private final SimulatedDisk disk = simulation.createDisk();
  private final FileStore store = new FileStore(disk);
  private final TableSet tables = new TableSet(process, store, "tables");
  private final LongTable table = tables.createTable(2, DIRECT_ROW_COUNT);
  private final Map<Long, Long> model = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(2);
  private final List<Object> snapshotResults = new ArrayList<>();

  TableSetTest() throws IOException {
    process.start(tables);
  }

  @Test
  void behavesLikeAMapThroughEvictionsSplitsAndRemovals() {
    for (int round = 0; round < 10; round++) {
      changeRandomRows(20_000);
      assertContent(table, model);
    }
  }

  @Test
  void snapshotExcludesChangesMadeWhileItIsWritten() throws IOException {
    for (int round = 0; round < 3; round++) {
      assertSnapshotDuringChanges(() -> {});
    }
  }

  @Test
  void snapshotSurvivesClearingTheTable() throws IOException {
    assertSnapshotDuringChanges(
        () -> {
          table.clear();
          model.clear();
        });
    assertContent(table, model);
  }

  @Test
  void clearingLeavesHashedRowsToTheSweep() throws IOException {
    for (int round = 0; round < 3; round++) {
      assertSnapshotDuringChanges(
          () -> {
            for (int clearCount = 0; clearCount < 2; clearCount++) {
              changeRandomRows(2000);
              table.clear();
              model.clear();
              assertThat(table.getSnapshot().sweepSegments(1)).isFalse();
              changeRandomRows(30_000);
            }
          });
      assertContent(table, model);
    }
  }

  @Test
  void fullDiskFailsOneSnapshotAndNotTheNext() throws IOException {
    changeRandomRows(20_000);
    disk.setCapacityBytes(10_000);
    tables.writeSnapshot(snapshotResults::add, snapshotResults::add);
    assertThat(changeRowsUntilSnapshotEnds()).isInstanceOf(IOException.class);

    disk.setCapacityBytes(1L << 30);
    assertSnapshotDuringChanges(() -> {});
  }

  @Test
  void contentHashDistinguishesKeysColumnsAndValues() {
    List<Long> hashes = new ArrayList<>();
    for (int bits = 0; bits < 8; bits++) {
      int row = table.findOrInsertRow(1 + (bits & 1));
      table.setValue(row, (bits >> 1) & 1, 1 + (bits >> 2));
      hashes.add(tables.getContentHash());
      table.removeRow(row);
    }
    assertThat(hashes).doesNotHaveDuplicates();
    assertThat(tables.getContentHash()).isZero();
  }

  private Object changeRowsUntilSnapshotEnds() {
    for (int step = 0; step < 100_000 && snapshotResults.isEmpty(); step++) {
      changeRandomRows(50);
      process.wakeUp();
      simulation.runFor(Duration.ofNanos(200_000));
    }
    return snapshotResults.removeFirst();
  }

  private void changeRandomRows(int count) {
    for (int i = 0; i < count; i++) {
      long key = 1L + random.nextInt(KEY_COUNT);
      if (random.nextInt(3) > 0) {
        long value = random.nextLong();
        table.setValue(table.findOrInsertRow(key), 1, value);
        model.put(key, value);
      } else if (model.remove(key) != null) {
        table.removeRow(table.findRow(key));
      }
    }
  }

  private void assertSnapshotDuringChanges(Runnable firstChange) throws IOException {
    changeRandomRows(20_000);
    Map<Long, Long> expected = new HashMap<>(model);
    long expectedHash = tables.getContentHash();
    tables.writeSnapshot(snapshotResults::add, snapshotResults::add);
    firstChange.run();
    Object file = changeRowsUntilSnapshotEnds();

    TableSet loadedTables = new TableSet(process, store, "tables");
    LongTable loaded = loadedTables.createTable(2, DIRECT_ROW_COUNT / 4);
    try (StoredFileReader input = store.openReader((StoredFile) file)) {
      loadedTables.readSnapshot(input);
    }
    assertContent(loaded, expected);
    assertThat(loadedTables.getContentHash()).isEqualTo(expectedHash);
  }

  private static void assertContent(LongTable actual, Map<Long, Long> expected) {
    Map<Long, Long> content = new HashMap<>();
    for (long key = 0; key <= KEY_COUNT; key++) {
      int row = actual.findRow(key);
      if (row != LongTable.ABSENT) {
        content.put(key, actual.getValue(row, 0) + actual.getValue(row, 1));
      }
    }
    assertThat(content).isEqualTo(expected);
    assertThat(actual.size()).isEqualTo(expected.size());
  }
}
