package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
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
    process.start(table.getTables());
  }

  @Test
  void behavesLikeAMapAndAllocatesTheLowestVacantRow() {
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
  void loadedTableAllocatesTheLowestVacantRow() throws IOException {
    changeRandomRows(200_000);
    ModelledTable loaded = assertSnapshotExcludes(() -> {});

    loaded.changeRandomRows(20_000, 2 * KEY_COUNT, random);

    loaded.assertContent();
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
  void snapshotDetectsARowThatDiffersFromTheHash() {
    table.setValue(1, 1);
    table.getTable().getRows().addToValue(0, 0, 1);

    assertThatThrownBy(() -> writeSnapshot(table, () -> {}))
        .hasCauseInstanceOf(CorruptFileException.class);
  }

  @Test
  void contentHashDistinguishesKeysColumnsAndValues() {
    LongTable rows = table.getTable();
    List<Long> hashes = new ArrayList<>();
    for (int bits = 0; bits < 8; bits++) {
      int row = rows.findOrInsertRow(1 + (bits & 1));
      rows.setValue(row, (bits >> 1) & 1, 1 + (bits >> 2));
      hashes.add(rows.getContentHash());
      rows.removeRow(row);
    }

    assertThat(hashes).doesNotHaveDuplicates();
    assertThat(rows.getContentHash()).isZero();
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
