package dev.orderpipe.supervisor.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.tuning.HostMemory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;

/** Builds the command lines that run {@code orderpipe} with this process's JVM and class path. */
public final class JavaCommands {
  private static final String MAIN_CLASS = "dev.orderpipe.cli.Main";

  /** The launcher sets it, because asking the JVM for its options would load slow modules. */
  public static final String CLASS_ARCHIVE_PROPERTY = "orderpipe.classArchive";

  private JavaCommands() {}

  /** Returns the command line of a process that handles no stream of requests. */
  public static ProcessBuilder createToolCommand(List<String> arguments) throws IOException {
    return createToolCommand(MAIN_CLASS, arguments);
  }

  static ProcessBuilder createToolCommand(String mainClass, List<String> arguments)
      throws IOException {
    return createCommand(readOptions("tool"), mainClass, arguments);
  }

  static ProcessBuilder createNodeCommand(
      Class<?> mainClass, List<String> arguments, ClusterConfig config, NodeConfig node)
      throws IOException {
    return createCommand(readNodeOptions(config, node), mainClass.getName(), arguments);
  }

  /** Returns the JVM options of a node on this machine, separated by white space. */
  static String readNodeOptions(ClusterConfig config, NodeConfig node) throws IOException {
    StringJoiner options = new StringJoiner("\n");
    for (String name : HostInspector.THIS_HOST.selectProfile(config, node).jvmOptionFiles()) {
      options.add(readOptions(name));
    }
    config.tuning().jvmOptions().forEach(options::add);
    return options.add(System.getenv().getOrDefault("ORDERPIPE_NODE_OPTIONS", "")).toString();
  }

  /** Returns the memory that the nodes of {@code config} would find on this machine. */
  public static HostMemory predictNodeMemory(ClusterConfig config) throws IOException {
    return HostInspector.predictNodeMemory(readNodeOptions(config, config.getNodes().getFirst()));
  }

  private static ProcessBuilder createCommand(
      String jvmOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(jvmOptions.strip().split("\\s+")));
    String classArchive = System.getProperty(CLASS_ARCHIVE_PROPERTY);

    if (classArchive != null) {
      command.add("-XX:SharedArchiveFile=" + classArchive);
      command.add("-D" + CLASS_ARCHIVE_PROPERTY + "=" + classArchive);
    }
    command.add(mainClass);
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // On the command line, the class path would hide the arguments in process listings.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  /** Reads one of the argument files that the launcher script also uses. */
  private static String readOptions(String profile) throws IOException {
    try (InputStream input =
        JavaCommands.class.getResourceAsStream("/jvm/" + profile + ".options")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), UTF_8).replaceAll("#.*", "");
    }
  }
}
