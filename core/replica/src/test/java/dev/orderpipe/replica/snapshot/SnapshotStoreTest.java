package dev.orderpipe.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.simulatedio.ReadFailingDisk;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileHeader;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileWriter;
import dev.orderpipe.storage.UnsupportedFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SnapshotStoreTest {
  private final SimulatedDisk disk = new Simulation(1).createDisk();
  private SnapshotStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new SnapshotStore(disk);
  }

  @Test
  void writtenSnapshotSurvivesPowerLoss() throws IOException {
    Manifest manifest = writeSnapshot(10);
    disk.losePower();
    openStore();

    assertThat(store.readManifest(manifest.getCheckpoint())).isEqualTo(manifest);
    assertThat(store.findMissingFiles(manifest)).isEmpty();
    assertThat(store.listCheckpoints()).containsExactly(manifest.getCheckpoint());
  }

  @Test
  void everyFlippedByteAndTruncationOfAManifestIsDetected() throws IOException {
    byte[] bytes = writeSnapshot(10).encode();
    for (int i = 0; i < bytes.length; i++) {
      byte[] flipped = bytes.clone();
      flipped[i] ^= 1;
      for (byte[] corrupt : List.of(flipped, Arrays.copyOf(bytes, i))) {
        assertThatThrownBy(() -> Manifest.decode("manifest", corrupt))
            .isInstanceOf(CorruptFileException.class);
      }
    }
  }

  @Test
  void unknownFormatVersionIsRefusedAndNothingIsDeleted() throws IOException {
    writeSnapshot(10);
    List<String> names = disk.listFiles();
    ByteBuffer header = ByteBuffer.wrap(FileHeader.encode()).putInt(4, 99);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, 8);
    header.putInt(8, (int) checksum.getValue());
    for (String name : names) {
      try (DiskFile file = disk.open(name, Disk.Mode.WRITE)) {
        file.write(0, header.array(), 0, FileHeader.LENGTH);
      }
    }

    assertThatThrownBy(this::openStore)
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("version 99");
    assertThat(disk.listFiles()).isEqualTo(names);
  }

  @Test
  void keepsTheFallbackTheStableAndTheNewestCheckpoint() throws IOException {
    assertThat(findRetainedIndexes(new Retention(40, 20, 65))).containsExactly(20L, 40L, 60L);
  }

  @Test
  void keepsEveryCheckpointThatMayHaveBecomeStableSinceTheKnownCommitIndex() throws IOException {
    assertThat(findRetainedIndexes(new Retention(10, 0, 35)))
        .containsExactly(10L, 30L, 40L, 50L, 60L);
  }

  @Test
  void manifestOfALostHistoryDoesNotSupersedeANewCheckpoint() throws IOException {
    writeSnapshot(22);
    openStore();
    Manifest pending = writeSnapshot(20);

    store.deleteObsolete(new Retention(10, 0, 25));

    assertThat(store.containsSnapshot(pending.getCheckpoint())).isTrue();
  }

  @Test
  void unreadableManifestKeepsItsFilesUntilItIsObsolete() throws IOException {
    Manifest manifest = writeSnapshot(10);
    ReadFailingDisk device = new ReadFailingDisk(disk);
    device.addBadSector(disk.listFiles("checkpoint-").getFirst(), 0);
    store = new SnapshotStore(device);

    store.deleteObsolete(new Retention(10, 0, 15));
    assertThat(store.findMissingFiles(manifest)).isEmpty();

    store.deleteObsolete(new Retention(30, 20, 35));
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void deletedDirectoryStopsTheProcess(@TempDir Path root) throws IOException {
    try (FileDisk directory = new FileDisk(root.resolve("data"))) {
      store = new SnapshotStore(directory);
      Files.delete(root.resolve("data/.lock"));
      Files.delete(root.resolve("data"));

      assertThatThrownBy(() -> store.deleteObsolete(new Retention(0, 0, 0)))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void serverAnswersAMalformedRequestWithAFailure() {
    SnapshotServer server = new SnapshotServer(store, new Metrics());
    for (byte[] request : new byte[][] {{}, {9}, {SnapshotServer.READ_CHUNK, 0}}) {
      assertThatThrownBy(() -> server.handle(request, new BulkMessage()))
          .isInstanceOf(IOException.class);
    }
  }

  private List<Long> findRetainedIndexes(Retention retention) throws IOException {
    List<Manifest> manifests = new ArrayList<>();
    for (long index = 10; index <= 60; index += 10) {
      manifests.add(writeSnapshot(index));
    }
    store.deleteObsolete(retention);
    for (Manifest manifest : List.copyOf(manifests)) {
      if (!store.findMissingFiles(manifest).isEmpty()) {
        manifests.remove(manifest);
      }
    }
    assertThat(disk.listFiles()).hasSize(2 * manifests.size());
    return manifests.stream().map(manifest -> manifest.position().index()).toList();
  }

  private Manifest writeSnapshot(long index) throws IOException {
    try (StoredFileWriter writer = store.getFileStore().createWriter("state")) {
      writer.writeLong(index);
      StoredFile file = writer.finish();
      Manifest manifest = new Manifest(new StreamPosition(index, 2, 3, 4, 5), 6, List.of(file));
      store.writeManifest(manifest);
      store.getFileStore().unpin(file);
      return manifest;
    }
  }
}
