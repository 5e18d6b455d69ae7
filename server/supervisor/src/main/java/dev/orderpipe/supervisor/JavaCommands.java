package dev.orderpipe.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds the command lines that run {@code orderpipe} with this process's JVM and class path. */
public final class JavaCommands {
  private static final String MAIN_CLASS = "dev.orderpipe.cli.Main";

  /** The launcher sets it, because asking the JVM for its options would load slow modules. */
  public static final String CLASS_ARCHIVE_PROPERTY = "orderpipe.classArchive";

  private static final int MAX_SMALL_MACHINE_CORES = 2;
  private static final int MAX_MEDIUM_MACHINE_CORES = 4;

  private JavaCommands() {}

  /** Returns the command line of a process that handles no stream of requests. */
  public static ProcessBuilder createToolCommand(List<String> arguments) throws IOException {
    return createCommand(readOptions("tool"), MAIN_CLASS, arguments);
  }

  static ProcessBuilder createNodeCommand(
      Class<?> mainClass, List<String> arguments, boolean hasRemotePeers) throws IOException {
    return createCommand(readNodeOptions(hasRemotePeers), mainClass.getName(), arguments);
  }

  /** Returns the JVM options of a node on this machine, separated by white space. */
  static String readNodeOptions(boolean hasRemotePeers) throws IOException {
    String extraOptions = System.getenv().getOrDefault("ORDERPIPE_NODE_OPTIONS", "");
    boolean hasOneCore = Runtime.getRuntime().availableProcessors() == 1;
    return readOptions("node")
        + (isSmallMachine() ? readOptions("small-node") : "")
        + (hasOneCore ? readOptions("one-core-node") : "")
        + (hasRemotePeers ? readMediumMachineOptions() : "")
        + extraOptions;
  }

  static boolean isSmallMachine() {
    return Runtime.getRuntime().availableProcessors() <= MAX_SMALL_MACHINE_CORES;
  }

  /** The directives are beside the class archive. An option cannot contain white space. */
  private static String readMediumMachineOptions() throws IOException {
    String classArchive = System.getProperty(CLASS_ARCHIVE_PROPERTY);
    if (classArchive == null
        || isSmallMachine()
        || Runtime.getRuntime().availableProcessors() > MAX_MEDIUM_MACHINE_CORES) {
      return "";
    }
    Path directives = Path.of(classArchive).resolveSibling("compiler-directives.json");
    boolean isUsable = Files.exists(directives) && directives.toString().matches("\\S+");
    return readOptions("medium-node")
        + (isUsable ? "-XX:CompilerDirectivesFile=" + directives + "\n" : "");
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
