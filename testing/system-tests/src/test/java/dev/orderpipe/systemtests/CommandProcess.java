package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.process.JavaCommands;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** An {@code orderpipe} command in its own process. */
final class CommandProcess implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  record Result(int exitCode, String output, String errorOutput) {
    Result assertExitCode(int expected) {
      assertThat(exitCode).as("exit code; output:%n%s%s", output, errorOutput).isEqualTo(expected);
      return this;
    }
  }

  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  CommandProcess(Path outputDirectory, List<String> arguments) throws IOException {
    this(outputDirectory, JavaCommands.createToolCommand(arguments));
  }

  CommandProcess(Path outputDirectory, ProcessBuilder command) throws IOException {
    outputFile = Files.createTempFile(outputDirectory, "command", ".out");
    errorFile = Files.createTempFile(outputDirectory, "command", ".err");
    process = command.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
  }

  Result awaitResult() throws IOException, InterruptedException {
    boolean exited = process.waitFor(TIMEOUT);
    String output = Files.readString(outputFile);
    String errorOutput = Files.readString(errorFile);
    assertThat(exited).as("exited; output:%n%s%s", output, errorOutput).isTrue();
    return new Result(process.exitValue(), output, errorOutput);
  }

  String readErrorOutput() throws IOException {
    return Files.readString(errorFile);
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Returns the nodes of the temporary cluster that the command starts. */
  List<ProcessHandle> awaitNodes() throws IOException {
    return Polling.waitForValue(
            TIMEOUT,
            () -> getHandle().children().filter(CommandProcess::isNode).toList(),
            children -> children.size() == NodeId.COUNT)
        .orElseThrow();
  }

  /** Deletes a temporary cluster that a command has left. */
  static void deleteCluster(Path directory) throws IOException {
    Cluster cluster = Cluster.open(new ClusterDirectory(directory));
    cluster.clearSharedMemory(cluster.config().getNodes());
    FileTrees.deleteTree(directory);
  }

  /** A zombie has no arguments, although {@link ProcessHandle#isAlive} is true for it. */
  static boolean isNode(ProcessHandle process) {
    return getArguments(process).contains("node");
  }

  static List<String> getArguments(ProcessHandle process) {
    return process.info().arguments().map(Arrays::asList).orElse(List.of());
  }

  /** Sends SIGKILL, and waits for the exit. */
  @Override
  public void close() {
    Signals.killProcess(process);
  }
}
