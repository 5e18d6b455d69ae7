package dev.orderpipe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.storage.decision.DecisionStore;
import dev.orderpipe.storage.index.Lookup;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens files that the first release wrote. They must never be regenerated: a change of the format
 * needs a new version and a new sample.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class FormatCompatibilityTest {
  private static final StorageSettings SETTINGS = new StorageSettings(9, 12, 0);
  private static final int ENTRY_COUNT = 4150;
  private static final long KEY_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final List<StoredFile> snapshot = new ArrayList<>();
  private final Path sampleDirectory;
  private SimulatedHost host;

  FormatCompatibilityTest(int version) {
    sampleDirectory = Path.of("src/test/resources/format-" + version);
  }

  @BeforeEach
  void copySample() throws IOException {
    host = new SimulatedHost(1);
    try (var manifest =
        new DataInputStream(Files.newInputStream(sampleDirectory.resolve("files")))) {
      while (manifest.available() > 0) {
        snapshot.add(StoredFile.readFrom(manifest));
        copyFile(ContentDirectory.getDiskName(snapshot.getLast()));
      }
    }
    host.getDisk().syncDirectory();
    host.restartAfterPowerLoss();
  }

  @Test
  void indexHasItsEntriesAndStateHashAlsoAfterAnotherSnapshot() throws IOException {
    RequestIndex index = RequestIndex.load(host.getProcess(), host.getStore(), SETTINGS, snapshot);
    assertSampleContent(index);

    List<StoredFile> nextSnapshot = host.takeSnapshot(index::writeSnapshot);
    assertThat(nextSnapshot)
        .filteredOn(file -> file.name().contains("/run/"))
        .isNotEmpty()
        .isSubsetOf(snapshot);
    index.close();
    assertSampleContent(
        RequestIndex.load(host.getProcess(), host.getStore(), SETTINGS, nextSnapshot));
  }

  private void assertSampleContent(RequestIndex index) throws IOException {
    assertThat(index.getStateHash()).isEqualTo(0xac4a1c84c3bbd3ebL);
    for (int sequence = 1; sequence <= ENTRY_COUNT; sequence++) {
      LookupBatch batch = new LookupBatch();
      Lookup lookup = batch.add(1, sequence * KEY_MULTIPLIER, sequence);
      host.waitUntil(() -> index.resolve(batch));
      assertThat(index.find(lookup)).isTrue();
      assertThat(lookup.getSequence()).isEqualTo(sequence);
      assertThat(lookup.getFingerprint()).isEqualTo(-sequence);
      assertThat(lookup.getTags()).isZero();
    }
  }

  @Test
  void decisionStoreHasItsDecisionsAndStateHash() throws IOException {
    DecisionStore store =
        DecisionStore.load(host.getProcess(), host.getStore(), SETTINGS, snapshot);
    assertThat(store.getStateHash()).isEqualTo(0xa650446d837195c5L);
    for (int i = 1; i <= ENTRY_COUNT; i++) {
      int sequence = i;
      host.waitUntil(
          () -> {
            store.request(sequence);
            return store.isReady();
          });
      assertThat(store.get(sequence)).isEqualTo((byte) sequence);
    }
  }

  private void copyFile(String name) throws IOException {
    byte[] content = Files.readAllBytes(sampleDirectory.resolve(name));
    try (DiskFile file = host.getDisk().open(name, Disk.Mode.WRITE)) {
      file.write(0, content, 0, content.length);
      file.sync();
    }
  }
}
