package dev.orderpipe.io.system.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class InodeExhaustionTest {
  @TempDir private Path directory;

  /** Runs in the mount namespace of a small file system. */
  static final class FreeSpacePrinter {
    private FreeSpacePrinter() {}

    public static void main(String[] arguments) throws IOException {
      try (FileDisk disk = new FileDisk(Path.of(arguments[0]))) {
        System.out.println("hasSpace=" + (disk.getFreeBytes() > 0));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"100, false", "1000, true"})
  void diskHasSpaceOnlyWithFreeInodes(int inodeCount, boolean hasSpace) throws IOException {
    String output =
        runProcess(
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            "mount -t tmpfs -o size=1m,nr_inodes=%d tmpfs \"$0\" && echo is-mounted && exec \"$@\""
                .formatted(inodeCount),
            directory.toString(),
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FreeSpacePrinter.class.getName(),
            directory.toString());

    assumeTrue(output.contains("is-mounted"), output);
    assertThat(output).contains("hasSpace=" + hasSpace);
  }

  @Test
  void fileSystemWithoutAnInodeLimitIsNotExhausted() {
    assertThat(new InodeCounts(0, 0).areExhausted()).isFalse();
    assertThat(new InodeCounts(1000, 0).areExhausted()).isTrue();
  }

  private static String runProcess(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
