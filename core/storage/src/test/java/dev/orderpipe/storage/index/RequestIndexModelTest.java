package dev.orderpipe.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.storage.SimulatedStoreHost;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.index.CheckedIndex.DayKey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random batches, day changes, snapshots, reloads and power losses at random sizes and timings. */
class RequestIndexModelTest {
  private static final int STEP_COUNT = 150;

  private record State(Map<DayKey, Long> model, int day, long hash) {}

  private SplittableRandom random;
  private SimulatedStoreHost host;
  private CheckedIndex checked;
  private int day;
  private State snapshotState;
  private List<StoredFile> snapshotFiles;

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void indexBehavesLikeMap(@ForAll long seed) throws IOException {
    random = new SplittableRandom(seed);
    host = new SimulatedStoreHost(seed);
    long memoryCapBytes = random.nextBoolean() ? random.nextInt(10_000) : Long.MAX_VALUE;
    checked = new CheckedIndex(host, new StorageSettings(random.nextInt(4, 10), 4, memoryCapBytes));
    day = 1;
    snapshotState = captureState();
    snapshotFiles = List.of();
    for (int i = 0; i < STEP_COUNT; i++) {
      checked.applyBatch(createBatch());
      runRandomEvent();
    }
    checked.applyBatch(checked.listKeys());
    checked.getIndex().close();
    host.assertNothingIsPinned();
  }

  private void runRandomEvent() throws IOException {
    switch (random.nextInt(50)) {
      case 0 -> checked.dropDaysBefore(day++);
      case 1 -> {
        host.restartAfterPowerLoss();
        loadSnapshot();
      }
      case 2 -> {
        checked.getIndex().close();
        loadSnapshot();
      }
      case 3, 4, 5, 6, 7, 8 -> takeSnapshotDuringInserts();
      case 9, 10, 11 -> host.getStore().deleteUnreferenced(snapshotFiles);
      case 12, 13, 14, 15 ->
          checked.getIndex().prefetch(CheckedIndex.fillBatch(new LookupBatch(), createBatch()));
      case 16 -> host.finishBackgroundWork();
      default -> host.runFor(Duration.ofNanos(random.nextInt(500_000)));
    }
  }

  /** Mixes new keys, repeated keys, and keys that the locators cannot tell from existing ones. */
  private List<DayKey> createBatch() {
    List<DayKey> knownKeys = checked.listKeys();
    List<DayKey> batch = new ArrayList<>();
    for (int i = random.nextInt(1, 80); i > 0; i--) {
      int keyDay =
          switch (random.nextInt(10)) {
            case 0 -> Math.max(1, day - 1);
            case 1 -> 0;
            default -> day;
          };
      DayKey key = new DayKey(keyDay, random.nextLong(), random.nextInt());
      DayKey known = knownKeys.isEmpty() ? key : knownKeys.get(random.nextInt(knownKeys.size()));
      batch.add(
          switch (random.nextInt(20)) {
            case 0, 1, 2, 3 -> known;
            case 4 -> new DayKey(keyDay, known.high(), known.low());
            case 5 -> new DayKey(keyDay, known.high(), key.low());
            case 6 -> new DayKey(keyDay, known.high() ^ 1, known.low());
            case 7 -> batch.isEmpty() ? key : batch.getFirst();
            default -> key;
          });
    }
    return batch;
  }

  private void takeSnapshotDuringInserts() throws IOException {
    snapshotState = captureState();
    CompletableFuture<List<StoredFile>> snapshot =
        host.startSnapshot(checked.getIndex()::writeSnapshot);
    while (random.nextInt(8) == 0) {
      checked.dropDaysBefore(day++);
    }
    checked.applyBatch(createBatch());
    snapshotFiles = host.finishSnapshot(snapshot);
  }

  private void loadSnapshot() throws IOException {
    checked.load(snapshotFiles, snapshotState.model());
    day = snapshotState.day();
    assertThat(checked.getIndex().getStateHash()).isEqualTo(snapshotState.hash());
  }

  private State captureState() {
    return new State(checked.copyModel(), day, checked.getIndex().getStateHash());
  }
}
