package dev.orderpipe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.storage.decision.DecisionStore;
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
