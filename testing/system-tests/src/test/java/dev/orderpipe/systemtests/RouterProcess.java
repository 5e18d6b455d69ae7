package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.examples.router.Router;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The example router of one partition, in a process that has only its gateway's and the feed's key.
 */
final class RouterProcess implements AutoCloseable {
  private final Path directory;
  private final Process process;

  /** Keeps its files in {@code directory}, and continues from the position that is saved there. */
  RouterProcess(Path clusterPath, Path directory, int gatewayId, int partition) throws IOException {
    this.directory = directory;
    Files.createDirectories(directory.resolve("keys"));
    for (String file :
        List.of("cluster.toml", "keys/feed.key", "keys/gateway-" + gatewayId + ".key")) {
      Files.copy(
          clusterPath.resolve(file), directory.resolve(file), StandardCopyOption.REPLACE_EXISTING);
    }
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Router.class.getName(),
                directory.toString(),
                String.valueOf(gatewayId),
                String.valueOf(partition),
                getPositionFile().toString())
            .redirectOutput(directory.resolve("output").toFile())
            .redirectError(directory.resolve("errors").toFile())
            .start();
  }

  Path getPositionFile() {
    return directory.resolve("position");
  }

  /**
   * Waits until the events through {@code sequence} are handled, and returns the output's lines.
   */
  List<String> awaitRouted(long sequence) throws IOException {
    Path file = getPositionFile();
    boolean isRouted =
        Polling.waitUntil(
            CommandProcess.TIMEOUT,
            () ->
                Files.exists(file)
                    && FeedPosition.parse(Files.readString(file).strip()).sequence() >= sequence);
    assertThat(isRouted)
        .as("routed; errors: %s", Files.readString(directory.resolve("errors")))
        .isTrue();
    return Files.readAllLines(directory.resolve("output"));
  }

  /** Sends SIGKILL, and waits for the exit. */
  void killProcess() {
    Signals.killProcess(process);
  }

  @Override
  public void close() {
    killProcess();
  }
}
