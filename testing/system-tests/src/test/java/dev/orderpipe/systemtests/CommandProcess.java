package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.JavaCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
    outputFile = Files.createTempFile(outputDirectory, "command", ".out");
    errorFile = Files.createTempFile(outputDirectory, "command", ".err");
    process =
        JavaCommands.createToolCommand(arguments)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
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

  /** Sends SIGKILL, and waits for the exit. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
