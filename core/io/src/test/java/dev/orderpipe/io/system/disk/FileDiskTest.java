package dev.orderpipe.io.system.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.system.scheduling.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
  @TempDir Path directory;

  @Test
  void locksDirectoryUntilClosed() throws IOException {
    try (FileDisk _ = new FileDisk(directory)) {
      assertThatThrownBy(() -> new FileDisk(directory))
          .hasMessageContaining(directory + " is in use");
    }
    try (FileDisk disk = new FileDisk(directory)) {
      assertThat(disk.listFiles()).isEmpty();
    }
  }

  @Test
  void excludesOtherProcessAfterRejectingSecondUserInThisProcess() throws Exception {
    try (FileDisk _ = new FileDisk(directory)) {
      assertThatThrownBy(() -> new FileDisk(directory.resolve(".")))
          .hasMessageContaining("is in use");

      assertThat(openInChildProcess()).contains("is in use by another process");
    }
  }

  @Test
  void waitsForSynchronousDescriptorOfEarlierUser() throws Exception {
    DiskFile file;
    try (FileDisk disk = new FileDisk(directory)) {
      file = disk.open("segment", Disk.Mode.WRITE_SYNCHRONOUS);
    }
    FutureTask<FileDisk> successor = new FutureTask<>(() -> new FileDisk(directory));
    try (file) {
      assumeTrue(file.getSynchronousDescriptor() >= 0);
      Threads.startDaemon("successor", successor);
      assertThatThrownBy(() -> successor.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    }
    successor.get(30, TimeUnit.SECONDS).close();
  }

  @Test
  void doesNotWaitForLinkedFileOfRunningUser(@TempDir Path linkDirectory) throws Exception {
    try (FileDisk disk = new FileDisk(directory);
        DiskFile _ = disk.open("segment", Disk.Mode.WRITE_SYNCHRONOUS)) {
      Files.createSymbolicLink(linkDirectory.resolve("segment"), directory.resolve("segment"));
      FutureTask<FileDisk> reader = new FutureTask<>(() -> new FileDisk(linkDirectory));
      Threads.startDaemon("reader", reader);

      try (FileDisk links = reader.get(30, TimeUnit.SECONDS)) {
        assertThat(links.listFiles()).containsExactly("segment");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "../outside", "a/b", ".lock"})
  void rejectsInvalidFileName(String name) throws IOException {
    try (FileDisk disk = new FileDisk(directory.resolve("nested/data"))) {
      assertThatThrownBy(() -> disk.open(name, Disk.Mode.WRITE))
          .hasMessageContaining("invalid file name");
    }
  }

  /** Returns the standard error of a JVM that opens {@code directory}. */
  private String openInChildProcess() throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                DiskOpener.class.getName(),
                directory.toString())
            .start();
    String errorOutput = new String(child.getErrorStream().readAllBytes(), UTF_8);
    child.waitFor();
    return errorOutput;
  }

  static final class DiskOpener {
    public static void main(String[] arguments) throws IOException {
      new FileDisk(Path.of(arguments[0])).close();
    }
  }
}
