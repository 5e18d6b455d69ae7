package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.FileHeader;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TablePreloadTest {
  private static final int KEY_COUNT = 5000;

  private record Snapshot(List<StoredFile> files, ModelledTable.Content content) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("risk");
  private final SimulatedDisk disk = simulation.createDisk();
  private final FileStore store = new FileStore(disk);
  private final ModelledTable table = new ModelledTable(process, store);
  private final SplittableRandom random = new SplittableRandom(2);

  TablePreloadTest() throws IOException {
    process.start(table);
  }

  @Test
  void anySnapshotLoadsAfterAnyOtherOfEitherReplica() throws IOException {
    List<ModelledTable> replicas = List.of(table, new ModelledTable(process, store));
    List<Snapshot> snapshots = new ArrayList<>();
    for (int round = 0; round < 120; round++) {
      int changeCount = 1 << random.nextInt(12);
      for (ModelledTable replica : replicas) {
        if (round % 25 == 0) {
          replica.clear();
        }
        replica.changeRandomRows(changeCount, KEY_COUNT, new SplittableRandom(round));
        replica.getTables().countCheckpoint();
        if (random.nextInt(4) > 0) {
          snapshots.add(writeSnapshot(replica));
        }
      }
    }
    for (int i = 0; i < snapshots.size(); i++) {
      int localIndex = Math.clamp(i + random.nextLong(-12, 4), 0, snapshots.size() - 1);
      ModelledTable preloaded = preloadTable(snapshots.get(localIndex));
      if (i % 2 == 0) {
        preloaded.getTables().preload(snapshots.get((localIndex + i) / 2).files());
      }
      assertLoads(preloaded, snapshots.get(i));
      preloaded.changeRandomRows(200, KEY_COUNT, random);
      preloaded.assertContent();
    }
  }

  @Test
  void loadDoesNotReadThePreloadedFilesAgain() throws IOException {
    Snapshot local = changeRowsAndWriteSnapshot(KEY_COUNT);
    Snapshot target = changeRowsAndWriteSnapshot(10);
    ModelledTable preloaded = preloadTable(local);
    corruptLastByte(local.files().getLast());

    assertThat(target.files()).containsAll(local.files());
    assertLoads(preloaded, target);
  }

  @Test
  void corruptLocalFileDoesNotAffectTheLoad() throws IOException {
    Snapshot target = changeRowsAndWriteSnapshot(KEY_COUNT);
    Snapshot local = changeRowsAndWriteSnapshot(100);
    corruptLastByte(local.files().getLast());

    assertLoads(preloadTable(local), target);
  }

  @Test
  void secondPreloadContinuesTheFirst() throws IOException {
    Snapshot first = changeRowsAndWriteSnapshot(KEY_COUNT);
    Snapshot second = changeRowsAndWriteSnapshot(10);
    Snapshot target = changeRowsAndWriteSnapshot(10);
    ModelledTable preloaded = preloadTable(first);
    corruptLastByte(first.files().getLast());
    preloaded.getTables().preload(second.files());
    corruptLastByte(second.files().getLast());

    assertLoads(preloaded, target);
  }

  @Test
  void initialStateLoadsAfterAPreload() throws IOException {
    Snapshot empty = new Snapshot(List.of(), table.copyContent());
    ModelledTable preloaded = preloadTable(changeRowsAndWriteSnapshot(KEY_COUNT));

    assertLoads(preloaded, empty);

    preloaded.changeRandomRows(KEY_COUNT, KEY_COUNT, random);
    preloaded.assertContent();
  }

  private void corruptLastByte(StoredFile file) throws IOException {
    disk.flipBit(file.hash() + ".data", FileHeader.LENGTH + file.length() - 1);
  }

  private ModelledTable preloadTable(Snapshot local) {
    ModelledTable preloaded = new ModelledTable(process, store);
    preloaded.getTables().preload(local.files());
    return preloaded;
  }

  private static void assertLoads(ModelledTable preloaded, Snapshot target) throws IOException {
    preloaded.loadSnapshot(target.files(), target.content());
  }

  private Snapshot changeRowsAndWriteSnapshot(int changeCount) {
    table.changeRandomRows(changeCount, KEY_COUNT, random);
    return writeSnapshot(table);
  }

  private Snapshot writeSnapshot(ModelledTable source) {
    CompletableFuture<List<StoredFile>> result = new CompletableFuture<>();
    source.getTables().writeSnapshot(result::complete, result::completeExceptionally);
    assertThat(simulation.runUntil(result::isDone, Duration.ofMinutes(1))).isTrue();
    return new Snapshot(result.join(), source.copyContent());
  }
}
