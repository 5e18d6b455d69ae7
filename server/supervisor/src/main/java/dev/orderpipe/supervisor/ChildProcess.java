package dev.orderpipe.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Failures;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * An {@code orderpipe} command that runs in another JVM.
 *
 * @param outputFile receives its standard output and standard error
 */
public record ChildProcess(String name, Process process, Path outputFile) {
  /** Starts a command in its own session, where the terminal's Ctrl-C does not reach it. */
  static ChildProcess start(ClusterDirectory directory, String name, ProcessBuilder builder)
      throws IOException {
    Path outputFile = Files.createDirectories(directory.getLogDirectory()).resolve(name + ".out");
    List<String> detachedCommand = new ArrayList<>(builder.command());
    detachedCommand.addFirst(isInstalled("setsid") ? "setsid" : "nohup");
    Process process =
        builder
            .command(detachedCommand)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    return new ChildProcess(name, process, outputFile);
  }

  static ChildProcess startNode(
      Cluster cluster, NodeConfig node, LaunchMode mode, Class<?> mainClass) throws IOException {
    ClusterDirectory directory = cluster.directory();
    List<String> arguments = ChildNodeMain.createArguments(directory, node, mode);

    return start(
        directory,
        node.getFileName(),
        JavaCommands.createNodeCommand(mainClass, arguments, cluster.config(), node));
  }

  boolean wasFenced() {
    return !process.isAlive() && process.exitValue() == CommandException.FENCED;
  }

  /** Describes why the process ended. */
  String describeExit() throws IOException {
    String output =
        new String(Files.readAllBytes(outputFile), UTF_8)
            .replaceFirst("\\d+ compiler directives added", "")
            .replace(Failures.PREFIX, "")
            .strip();
    return name
        + " exited with code "
        + process.exitValue()
        + (output.isEmpty() ? "" : ": " + output);
  }

  private static boolean isInstalled(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }
}
