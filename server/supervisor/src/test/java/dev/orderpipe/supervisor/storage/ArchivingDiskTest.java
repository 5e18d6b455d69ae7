package dev.orderpipe.supervisor.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.recorder.store.CopyInProgressException;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivingDiskTest {
  @TempDir private Path dataDirectory;
  @TempDir private Path archiveRoot;
  @AutoClose private FileDisk files;
  private AuditArchive archive;
  private Disk disk;

  @BeforeEach
  void openDisk() throws IOException {
    files = new FileDisk(dataDirectory);
    archive = new AuditArchive(archiveRoot, "sequencer-1");
    disk = new ArchivingDisk(files, dataDirectory, archive, /* clusterId= */ 1);
  }

  @Test
  void copiesOnlyAuditFilesBeforeTheyAreDeleted() throws IOException {
    deleteFile(writeFile("audit-1.record", "x".repeat(600_000)));
    deleteFile(writeFile("log-1.segment", "log"));

    assertThat(listArchive()).map(Files::readString).containsExactly("x".repeat(600_000));
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void keepsBothFilesThatStartAtOneSequenceNumber() throws IOException {
    deleteFile(writeFile("audit-1.record", "old disk"));
    deleteFile(writeFile("audit-1.record", "refilled disk"));

    assertThat(listArchive()).map(Files::readString).contains("old disk", "refilled disk");
  }

  @Test
  void keepsAFileUntilItsCopySucceeds() throws IOException {
    Path obstacle = Files.createFile(archive.getDirectory());
    String name = writeFile("audit-1.record", "first");
    assertThatIOException().isThrownBy(() -> deleteFile(name));
    assertThat(disk.listFiles()).containsExactly(name);

    Files.delete(obstacle);
    deleteFile(writeFile("audit-2.record", "second"));
    deleteFile(name);

    assertThat(listArchive()).map(Files::readString).containsExactly("first", "second");
  }

  @Test
  void failsWhileTheArchiveBlocks() throws Exception {
    Path pipe = blockArchive();
    disk =
        new ArchivingDisk(files, dataDirectory, archive, /* clusterId= */ 1, Duration.ofMillis(10));
    String name = writeFile("audit-1.record", "first");

    assertThatIOException().isThrownBy(() -> deleteFile(name)).withMessageContaining("Timeout");
    assertThatIOException().isThrownBy(() -> deleteFile(name)).withMessageContaining("blocked");
    assertThat(disk.listFiles()).containsExactly(name);
    Files.newInputStream(pipe).close(); // Ends the copying thread.
  }

  /** The deleting thread also backfills the record. */
  @Test
  void doesNotWaitForABlockedArchive() throws Exception {
    Path pipe = blockArchive();
    String name = writeFile("audit-1.record", "first");

    assertThatIOException()
        .isThrownBy(() -> disk.delete(name))
        .isInstanceOf(CopyInProgressException.class);

    assertThat(disk.listFiles()).containsExactly(name);
    Files.newInputStream(pipe).close();
  }

  /** The pauses of this copy alone take 128 ms. */
  @Test
  void usesACopyThatEndsAfterItsTimeout() throws IOException {
    disk =
        new ArchivingDisk(files, dataDirectory, archive, /* clusterId= */ 1, Duration.ofMillis(10));
    String name = writeFile("audit-1.record", "x".repeat(8 << 20));

    assertThat(Polling.waitUntil(Duration.ofSeconds(60), () -> tryDeleteFile(name))).isTrue();
    assertThat(listArchive()).map(Files::size).containsExactly(8L << 20);
  }

  @Test
  void copiesAFileAgainIfItHasChangedSinceItsCopy() throws IOException {
    String name = writeFile("audit-1.record", "x".repeat(8 << 20));
    tryDeleteFile(name);
    Polling.waitUntil(
        Duration.ofSeconds(60),
        () -> !FileTrees.listFiles(archive.getDirectory(), "*.record").isEmpty());

    deleteFile(writeFile(name, "repaired"));

    assertThat(listArchive()).map(Files::size).containsExactlyInAnyOrder(8L, 8L << 20);
  }

  private Path blockArchive() throws Exception {
    Path pipe = Files.createDirectory(archive.getDirectory()).resolve("copy.partial");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    return pipe;
  }

  /** Repeats the deletion while its copy runs, as the retention does. */
  private void deleteFile(String name) throws IOException {
    while (disk.listFiles().contains(name)) {
      try {
        disk.delete(name);
      } catch (CopyInProgressException _) {
        assertThat(disk.listFiles()).contains(name);
      }
    }
  }

  private boolean tryDeleteFile(String name) {
    try {
      disk.delete(name);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private List<Path> listArchive() throws IOException {
    return FileTrees.listFiles(archive.getDirectory(), "*");
  }

  private String writeFile(String name, String content) throws IOException {
    Files.writeString(dataDirectory.resolve(name), content);
    return name;
  }
}
