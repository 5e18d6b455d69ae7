package dev.orderpipe.io.system.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class GradualDeleterTest {
  /** Such a descriptor shows a file's length without counting as an open handle. */
  private static final int O_PATH = 0x20_0000;

  private final byte[] content = new byte[1 << 20];
  @TempDir Path directory;
  @AutoClose GradualDeleter deleter;
  private Path file;

  @BeforeEach
  void setUp() throws IOException {
    assumeTrue(Linux.isAvailable());
    deleter = new GradualDeleter();
    new Random(1).nextBytes(content);
    file = Files.write(directory.resolve("file"), content).toRealPath();
  }

  @Test
  void stepsGrowWithTheBacklogSoThatNoLargeRestIsFreedAtTheDeadline() {
    long lengthBytes = 1L << 30;
    for (long leftNs = 8_000_000_000L; leftNs > 0 && lengthBytes > 0; leftNs -= 10_000_000) {
      long stepBytes = GradualDeleter.selectStepBytes(lengthBytes, leftNs);
      assertThat(stepBytes).isLessThan(4 << 20);
      lengthBytes -= stepBytes;
    }

    assertThat(lengthBytes).isNotPositive();
    assertThat(GradualDeleter.selectStepBytes(40 << 20, 8_000_000_000L)).isEqualTo(128 << 10);
  }

  @Test
  void startDelaysLeaveHalfOfTheTimeToTheSteps() {
    assertThat(GradualDeleter.selectMaxStartDelayNs(1, 8_000_000_000L)).isEqualTo(1_000_000_000);
    assertThat(GradualDeleter.selectMaxStartDelayNs(100, 8_000_000_000L)).isEqualTo(40_000_000);
    assertThat(GradualDeleter.selectMaxStartDelayNs(1, -5)).isEqualTo(1);
  }

  @Test
  void truncatesAndClosesUnusedFile() throws Exception {
    int observer = Libc.openDescriptor(file, O_PATH);
    try {
      deleter.deleteFile(file);

      assertThat(file).doesNotExist();
      awaitDescriptorCount(1);
      assertThat(Files.size(Path.of("/proc/self/fd/" + observer))).isZero();
    } finally {
      Libc.closeDescriptor(observer);
    }
  }

  @Test
  void closesReplacedFileWithoutTruncatingIt() throws Exception {
    int observer = Libc.openDescriptor(file, O_PATH);
    try {
      deleter.renameFile(Files.writeString(directory.resolve("new"), "text"), file);

      assertThat(file).hasContent("text");
      awaitDescriptorCount(1);
      assertThat(Files.size(Path.of("/proc/self/fd/" + observer))).isEqualTo(content.length);
    } finally {
      Libc.closeDescriptor(observer);
    }
  }

  @Test
  void keepsContentForOpenHandle() throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      deleter.deleteFile(file);

      awaitDescriptorCount(1);
      assertThat(input.readAllBytes()).isEqualTo(content);
    }
  }

  @Test
  void keepsContentForHardLink() throws Exception {
    Path link = Files.createLink(directory.resolve("link"), file);

    deleter.deleteFile(file);

    awaitDescriptorCount(0);
    assertThat(link).hasBinaryContent(content);
  }

  private void awaitDescriptorCount(int expectedCount) throws Exception {
    while (countDescriptors() != expectedCount) {
      Thread.sleep(5);
    }
  }

  private long countDescriptors() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      long count = 0;
      for (Path descriptor : descriptors.toList()) {
        count += refersToFile(descriptor) ? 1 : 0;
      }
      return count;
    }
  }

  private boolean refersToFile(Path descriptor) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith(file.toString());
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
