package dev.orderpipe.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.storage.SimulatedStoreHost;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexPreloadTest {
  private static final int RUN_BITS = 6;
  private static final String MEMORY_METRIC = "index_locator_memory_bytes";

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedStoreHost host = new SimulatedStoreHost(1);
  private CheckedIndex checked = createIndex(Long.MAX_VALUE);

  IndexPreloadTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void preloadLeavesNeitherMemoryNorPinsOfMergedLocators(long memoryCapBytes) throws IOException {
    checked = createIndex(memoryCapBytes);
    RequestIndex.Loader loader = checked.preload(addRunsAndTakeSnapshot(11));
    List<StoredFile> target = addRunsAndTakeSnapshot(7);
    reloadAndFindAllKeys(loader, target);
    long memoryBytes = host.getMetric(MEMORY_METRIC);
    reloadAndFindAllKeys(checked.preload(List.of()), target);

    assertThat(memoryBytes).isEqualTo(host.getMetric(MEMORY_METRIC));
    checked.getIndex().close();
    host.assertNothingIsPinned();
  }

  @Test
  void loadDoesNotReadAPreloadedSegmentAgain() throws IOException {
    List<StoredFile> local = addRunsAndTakeSnapshot(8);
    RequestIndex.Loader loader = checked.preload(local);
    List<StoredFile> target = addRunsAndTakeSnapshot(1);
    host.corruptFile(findSegment(local), 0);

    assertThat(target).contains(findSegment(local));
    reloadAndFindAllKeys(loader, target);
  }

  @Test
  void corruptLocalSegmentDoesNotAffectTheLoad() throws IOException {
    List<StoredFile> local = addRunsAndTakeSnapshot(3);
    local.forEach(host.getStore()::pin);
    List<StoredFile> target = addRunsAndTakeSnapshot(5);
    long memoryBytes = host.getMetric(MEMORY_METRIC);
    host.corruptFile(findSegment(local), 0);
    reloadAndFindAllKeys(checked.preload(local), target);

    assertThat(host.getMetric(MEMORY_METRIC)).isEqualTo(memoryBytes);
  }

  private CheckedIndex createIndex(long memoryCapBytes) throws IOException {
    return new CheckedIndex(host, new StorageSettings(RUN_BITS, 4, memoryCapBytes));
  }

  private static StoredFile findSegment(List<StoredFile> snapshot) {
    return snapshot.stream()
        .filter(file -> file.name().contains("locator"))
        .findFirst()
        .orElseThrow();
  }

  private List<StoredFile> addRunsAndTakeSnapshot(int runCount) throws IOException {
    for (int i = 0; i < runCount; i++) {
      checked.applyBatch(CheckedIndex.createKeys(random, 1, 1 << RUN_BITS));
    }
    host.finishBackgroundWork();
    return checked.takeSnapshot();
  }

  private void reloadAndFindAllKeys(RequestIndex.Loader loader, List<StoredFile> snapshot)
      throws IOException {
    checked.getIndex().close();
    checked.load(loader, snapshot, checked.copyModel());
    checked.applyBatch(checked.listKeys());
    host.finishBackgroundWork();
  }
}
