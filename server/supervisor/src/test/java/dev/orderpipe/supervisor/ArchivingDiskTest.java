package dev.orderpipe.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.supervisor.support.FileTrees;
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
    disk.delete(writeFile("audit-1.record", "x".repeat(600_000)));
    disk.delete(writeFile("log-1.segment", "log"));

    assertThat(listArchive()).map(Files::readString).containsExactly("x".repeat(600_000));
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void keepsBothFilesThatStartAtOneSequenceNumber() throws IOException {
    disk.delete(writeFile("audit-1.record", "old disk"));
    disk.delete(writeFile("audit-1.record", "refilled disk"));

    assertThat(listArchive()).map(Files::readString).contains("old disk", "refilled disk");
  }

  @Test
  void keepsAFileUntilItsCopySucceeds() throws IOException {
    Path obstacle = Files.createFile(archive.getDirectory());
    String name = writeFile("audit-1.record", "first");
    assertThatIOException().isThrownBy(() -> disk.delete(name));
    assertThat(disk.listFiles()).containsExactly(name);

    Files.delete(obstacle);
    disk.delete(writeFile("audit-2.record", "second"));
    disk.delete(name);

    assertThat(listArchive()).map(Files::readString).containsExactly("first", "second");
  }

  @Test
  void failsWhileTheArchiveBlocks() throws Exception {
    Path pipe = Files.createDirectory(archive.getDirectory()).resolve("copy.partial");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    disk =
        new ArchivingDisk(files, dataDirectory, archive, /* clusterId= */ 1, Duration.ofMillis(10));
    String name = writeFile("audit-1.record", "first");

    assertThatIOException().isThrownBy(() -> disk.delete(name)).withMessageContaining("Timeout");
    assertThatIOException().isThrownBy(() -> disk.delete(name)).withMessageContaining("blocked");
    assertThat(disk.listFiles()).containsExactly(name);
    Files.newInputStream(pipe).close(); // Ends the copying thread.
  }

  private List<Path> listArchive() throws IOException {
    return FileTrees.listFiles(archive.getDirectory(), "*");
  }

  private String writeFile(String name, String content) throws IOException {
    Files.writeString(dataDirectory.resolve(name), content);
    return name;
  }
}
