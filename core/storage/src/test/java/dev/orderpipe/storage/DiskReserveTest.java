package dev.orderpipe.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.simulatedio.SimulatedDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskReserveTest {
  private static final int RESERVE_BYTES = 1 << 20;

  private final SimulatedStoreHost host = new SimulatedStoreHost(1);
  private final FileStore store = host.getStore();

  DiskReserveTest() throws IOException {
    store.extendReserve(RESERVE_BYTES, /* minFreeBytes= */ 0);
  }

  @ParameterizedTest
  @EnumSource(CachePolicy.class)
  void fileContinuesInTheReserveWhenTheDiskFills(CachePolicy cachePolicy) throws IOException {
    host.getDisk().setCapacityBytes(RESERVE_BYTES + 200_000);
    byte[] content = createContent(700_001);

    StoredFile file = writeFile(content, cachePolicy);

    assertThat(host.getDisk().listFiles()).containsExactly(ReserveFile.NAME);
    store.discardMissingFiles();
    assertThat(readFile(file)).isEqualTo(content);
  }

  @Test
  void blocksOfADeletedFileAreReused() throws IOException {
    host.getDisk().setCapacityBytes(0);
    StoredFile first = writeFile(createContent(700_000), CachePolicy.KEEP);
    byte[] content = createContent(800_000);
    assertThatThrownBy(() -> writeFile(content, CachePolicy.KEEP)).hasMessageContaining("full");

    store.unpin(first);
    store.deleteUnreferenced(List.of());

    assertThat(readFile(writeFile(content, CachePolicy.KEEP))).isEqualTo(content);
  }

  @Test
  void persistedFileStaysReadableAndSurvivesPowerLoss() throws IOException {
    host.getDisk().setCapacityBytes(0);
    byte[] content = createContent(700_000);
    StoredFile file = writeFile(content, CachePolicy.KEEP);
    RandomFileReader reader = store.openRandomReader(file);
    assertThatThrownBy(() -> store.persistFile(file)).hasMessageContaining("No space");

    host.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    store.persistFile(file);
    host.getDisk().setCapacityBytes(0);
    writeFile(createContent(900_000), CachePolicy.KEEP);

    byte[] bytes = new byte[10_000];
    reader.read(5000, bytes, 0, bytes.length);
    assertThat(bytes).isEqualTo(Arrays.copyOfRange(content, 5000, 15_000));
    host.restartAfterPowerLoss();
    assertThat(readFile(file)).isEqualTo(content);
  }

  @Test
  void snapshotFilesDoNotTakeTheReserve() {
    host.getDisk().setCapacityBytes(0);

    assertThatThrownBy(() -> host.writeFile("a", createContent(1)))
        .hasMessageContaining("No space");
  }

  @Test
  void reserveLeavesTheMinimumFree() throws IOException {
    host.getDisk().setCapacityBytes(5 * RESERVE_BYTES);

    store.extendReserve(4 * RESERVE_BYTES, /* minFreeBytes= */ 2 * RESERVE_BYTES);

    assertThat(host.getDisk().getUsedBytes()).isEqualTo(RESERVE_BYTES);
  }

  private StoredFile writeFile(byte[] content, CachePolicy cachePolicy) throws IOException {
    try (StoredFileWriter writer = store.createWriter("a", cachePolicy)) {
      writer.write(content);
      return writer.finish();
    }
  }

  private byte[] readFile(StoredFile file) throws IOException {
    try (StoredFileReader reader = host.getStore().openReader(file)) {
      return reader.readAllBytes();
    }
  }

  private static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new SplittableRandom(length).nextBytes(content);
    return content;
  }
}
