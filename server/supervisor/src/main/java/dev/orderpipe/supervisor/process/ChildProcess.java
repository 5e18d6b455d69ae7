package dev.orderpipe.supervisor.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.io.system.linux.ProcessGroups;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Failures;
import dev.orderpipe.tuning.HostInspector;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An {@code orderpipe} command that runs in another JVM.
 *
 * @param outputFile receives its standard output and standard error
 */
public record ChildProcess(String name, Process process, Path outputFile) {
  private static final String DETACH_VARIABLE = "ORDERPIPE_START_PROCESS_GROUP";

  /** Completes, in the child, what {@link #start} has begun. */
  static void detachFromParent() {
    if (System.getenv(DETACH_VARIABLE) != null) {
      ProcessGroups.startGroup();
    }
  }

  /**
   * Starts a command where the terminal's Ctrl-C does not reach it.
   *
   * @param sharesSession whether it stays in this process's session. Linux schedules by session, so
   *     only then do the priorities of one node's threads apply against those of another.
   */
  static ChildProcess start(
      ClusterDirectory directory,
      String name,
      ProcessBuilder builder,
      boolean sharesSession,
      Map<String, String> variables)
      throws IOException {
    Path outputFile = Files.createDirectories(directory.getLogDirectory()).resolve(name + ".out");
    List<String> detachedCommand = new ArrayList<>(builder.command());
    builder.environment().putAll(variables);
    if (sharesSession) {
      builder.environment().put(DETACH_VARIABLE, "1");
    }
    detachedCommand.addFirst(!sharesSession && isInstalled("setsid") ? "setsid" : "nohup");
    Process process =
        builder
            .command(detachedCommand)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    return new ChildProcess(name, process, outputFile);
  }

  static ChildProcess startNode(
      Cluster cluster,
      NodeConfig node,
      LaunchMode mode,
      Class<?> mainClass,
      Map<String, String> variables)
      throws IOException {
    ClusterDirectory directory = cluster.directory();
    List<String> arguments = ChildNodeMain.createArguments(directory, node, mode);

    return start(
        directory,
        node.getFileName(),
        JavaCommands.createNodeCommand(mainClass, arguments, cluster.config(), node),
        sharesSession(cluster, node),
        variables);
  }

  static boolean sharesSession(Cluster cluster, NodeConfig node) {
    return HostInspector.THIS_HOST.selectProfile(cluster.config(), node).polling().hasOwnCore()
        && ProcessGroups.isSupported();
  }

  boolean wasFenced() {
    return !process.isAlive() && process.exitValue() == CommandException.FENCED;
  }

  /** Describes why the process ended. */
  String describeExit() throws IOException {
    String output =
        new String(Files.readAllBytes(outputFile), UTF_8).replace(Failures.PREFIX, "").strip();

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
