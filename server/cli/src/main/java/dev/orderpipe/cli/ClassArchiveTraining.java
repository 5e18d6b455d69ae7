package dev.orderpipe.cli;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.process.ChildNodeMain;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.warmup.StageWarmUp;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads the classes that nodes and commands need at their start and in a rejoin, for {@code
 * scripts/build-class-archive}. It runs a whole cluster in this process, in the directory that its
 * argument names.
 */
final class ClassArchiveTraining {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(20);
  private static final Pattern OWN_CLASS_FILE = Pattern.compile("(dev/orderpipe/.*)\\.class");

  private ClassArchiveTraining() {}

  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    String directory = arguments[0];
    Cluster cluster =
        Cluster.create(new ClusterDirectory(Path.of(directory)), TemporaryCluster.createConfig(1));
    loadAllClasses();
    StageWarmUp.warmUpOrderStage(() -> false);
    try {
      startNodes(cluster, node -> !joinsLate(node));
      if (Polling.waitUntil(START_TIMEOUT, () -> runCommand("status", directory, "--json") == 0)) {
        runCommand("bench", directory, "--rate", "1000", "--seconds", "1", "--warmup", "0");
        runCommand("account", directory, "1");
        startNodes(cluster, ClassArchiveTraining::joinsLate);
        if (Polling.waitUntil(START_TIMEOUT, () -> cluster.queryStatus().areAllNodesActive())) {
          runCommand("status", directory);
          runCommand("up", directory, "--no-restart", "--warm-up", "0");
        }
      }
    } finally {
      cluster.clearSharedMemory(cluster.config().getNodes());
    }
  }

  private static boolean joinsLate(NodeConfig node) {
    return node.id().role() != Role.SEQUENCER && node.id().replicaIndex() == 0;
  }

  private static void startNodes(Cluster cluster, Predicate<NodeConfig> filter) {
    cluster.config().getNodes().stream()
        .filter(filter)
        .forEach(
            node -> Thread.ofPlatform().daemon().start(() -> runNode(cluster.directory(), node)));
  }

  /** Covers the code that runs only after a fault. A lambda is archived only if it has run. */
  private static void loadAllClasses() throws IOException, ClassNotFoundException {
    for (String path :
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .toList()) {
      try (ZipFile jar = new ZipFile(path)) {
        for (ZipEntry entry : jar.stream().toList()) {
          Matcher name = OWN_CLASS_FILE.matcher(entry.getName());
          if (name.matches()) {
            loadClass(name.group(1).replace('/', '.'));
          }
        }
      }
    }
  }

  private static void loadClass(String name) throws ClassNotFoundException {
    try {
      ClassLoader.getSystemClassLoader().loadClass(name);
    } catch (NoClassDefFoundError e) {
      System.out.println("Skipping " + name + ", which needs " + e.getMessage());
    }
  }

  private static void runNode(ClusterDirectory directory, NodeConfig node) {
    try {
      ChildNodeMain.main(
          ChildNodeMain.createArguments(directory, node, LaunchMode.FOREGROUND)
              .toArray(String[]::new));
    } catch (Exception e) {
      throw new IllegalStateException(node.name() + " failed", e);
    }
  }

  private static int runCommand(String... arguments) {
    return Main.createCommandLine(arguments).execute(arguments);
  }
}
