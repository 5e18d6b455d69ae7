package dev.orderpipe.simulatedio.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskContractTest extends IoContract {
  private Disk disk;

  @BeforeEach
  void selectDisk() {
    disk = fixture.getDisk();
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "WRITE_SYNCHRONOUS", "DIRECT"})
  void readsWrittenBytesAndZerosInHoles(Disk.Mode mode) throws IOException {
    byte[] expected = createBytes(300 * Disk.BLOCK_SIZE, 1);
    try (DiskFile file = disk.open("file", mode)) {
      file.write(Disk.BLOCK_SIZE, expected, Disk.BLOCK_SIZE, expected.length - Disk.BLOCK_SIZE);
      file.sync();
    }
    Arrays.fill(expected, 0, Disk.BLOCK_SIZE, (byte) 0);
    assertThat(readFile("file")).isEqualTo(expected);
  }

  @Test
  void readsWholeBlocksDirectlyAndFailsOnPartialLastBlock() throws IOException {
    byte[] content = createBytes(Disk.BLOCK_SIZE + 100, 1);
    writeFile("file", content);
    byte[] block = new byte[Disk.BLOCK_SIZE];
    try (DiskFile file = disk.open("file", Disk.Mode.READ_DIRECT)) {
      file.read(0, block, 0, block.length);
      assertThat(content).startsWith(block);
      assertThatThrownBy(() -> file.read(block.length, block, 0, block.length))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void failsToReadBeyondTruncatedEnd() throws IOException {
    writeFile("file", createBytes(100, 1));
    try (DiskFile file = disk.open("file", Disk.Mode.WRITE)) {
      file.truncate(40);
      assertThat(file.getLength()).isEqualTo(40);
      assertThatThrownBy(() -> file.read(31, new byte[10], 0, 10)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void failsToOpenMissingFileForReading() {
    assertThatThrownBy(() -> disk.open("missing", Disk.Mode.READ))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void renameReplacesTarget() throws IOException {
    for (String name : List.of("c", "b", "a")) {
      writeFile(name, createBytes(10, name.hashCode()));
    }
    byte[] expected = readFile("b");
    disk.rename("b", "c");
    disk.syncDirectory();
    assertThat(disk.listFiles()).containsExactly("a", "c");
    assertThat(disk.listFiles("c")).containsExactly("c");
    assertThat(readFile("c")).isEqualTo(expected);
  }

  @Test
  void deletedFileStaysReadableWhileOpen() throws IOException {
    writeFile("file", createBytes(10, 1));
    byte[] actual = new byte[10];
    try (DiskFile file = disk.open("file", Disk.Mode.READ)) {
      disk.delete("file");
      disk.delete("file");
      file.read(0, actual, 0, actual.length);
    }
    assertThat(actual).isEqualTo(createBytes(10, 1));
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void cachedReadReturnsExactBytesOrFalse() throws IOException {
    byte[] content = createBytes(100, 1);
    writeFile("file", content);
    byte[] actual = new byte[20];
    try (DiskFile file = disk.open("file", Disk.Mode.READ)) {
      if (!file.readIfCached(50, actual, 0, 20)) {
        file.read(50, actual, 0, 20);
      }
      assertThat(actual).isEqualTo(Arrays.copyOfRange(content, 50, 70));
      assertThat(file.readIfCached(90, actual, 0, 20)).isFalse();
    }
  }

  private void writeFile(String name, byte[] content) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.WRITE)) {
      file.write(0, content, 0, content.length);
    }
  }

  private byte[] readFile(String name) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.READ)) {
      byte[] content = new byte[(int) file.getLength()];
      file.read(0, content, 0, content.length);
      return content;
    }
  }
}
