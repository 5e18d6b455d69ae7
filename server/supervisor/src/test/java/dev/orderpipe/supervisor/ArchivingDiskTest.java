package dev.orderpipe.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivingDiskTest {
  @TempDir private Path dataDirectory;
  @TempDir private Path archiveRoot;
  @AutoClose private FileDisk files;
  private LogArchive archive;
  private Disk disk;

  @BeforeEach
  void openDisk() throws IOException {
    files = new FileDisk(dataDirectory);
    archive = new LogArchive(archiveRoot, "sequencer-1");
    disk = new ArchivingDisk(files, dataDirectory, archive);
  }

  @Test
  void copiesOnlySegmentsBeforeTheyAreReusedOrDeleted() throws IOException {
    disk.rename(writeFile("log-1.segment", "first"), "log-3.segment");
    writeFile("log-3.segment", "reused");
    disk.delete(writeFile("log-2.segment", "second"));
    disk.delete(writeFile("other", "other"));

    assertThat(archive.listSegments()).map(Files::readString).containsExactly("first", "second");
    assertThat(disk.listFiles()).containsExactly("log-3.segment");
  }

  @Test
  void keepsTheOlderArchiveWhenSegmentNumbersRestart() throws IOException {
    disk.delete(writeFile("log-1.segment", "old disk"));
    disk.delete(writeFile("log-1.segment", "new disk"));

    assertThat(archive.listSegments()).map(Files::readString).containsExactly("new disk");
    assertThat(FileTrees.listTree(archiveRoot))
        .filteredOn(LogArchive::isSegment)
        .map(Files::readString)
        .contains("old disk");
  }

  @Test
  void keepsASegmentThatCannotBeArchived() throws IOException {
    Files.createFile(archiveRoot.resolve("sequencer-1"));
    String name = writeFile("log-1.segment", "first");

    assertThatIOException().isThrownBy(() -> disk.delete(name));
    assertThat(disk.listFiles()).containsExactly(name);
  }

  private String writeFile(String name, String content) throws IOException {
    Files.writeString(dataDirectory.resolve(name), content);
    return name;
  }
}
