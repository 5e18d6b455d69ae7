package dev.orderpipe.supervisor;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.memory.MemoryBudget;
import dev.orderpipe.node.split.SplitClient;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.ReportContent;
import dev.orderpipe.node.status.StatusQuery;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.KeyFiles;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.storage.NodeStorage;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.tuning.HostMemory;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** A cluster directory and its configuration. */
public record Cluster(ClusterDirectory directory, ClusterConfig config) {
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(10);

  /** Fails if the configuration contradicts the data on this machine. */
  public static Cluster open(ClusterDirectory directory) throws IOException {
    Cluster cluster = new Cluster(directory, directory.readConfig());
    FixedSettings.checkUnchanged(cluster);
    return cluster;
  }

  /** Writes the keys and the configuration, and formats a single-machine cluster. */
  public static Cluster create(ClusterDirectory directory, ClusterConfig config)
      throws IOException {
    for (Path file : List.of(directory.getConfigFile(), directory.getKeyFiles().getNodeKeyFile())) {
      if (Files.exists(file)) {
        throw CommandException.forFailure(
            directory.path() + " already holds a cluster: " + file + " exists");
      }
    }
    Cluster cluster = new Cluster(directory, config);
    cluster.checkUnformatted(config.getNodes());
    Directories.createDurably(directory.path());
    directory.getKeyFiles().generateKeys(config.gatewayCount());
    directory.writeConfig(config);
    if (config.isSingleMachine()) {
      cluster.formatNodes(config.getNodes());
    }
    return cluster;
  }

  /** Formats all of {@code nodes}, or none if one of them already has data. */
  public void formatNodes(List<NodeConfig> nodes) throws IOException {
    FixedSettings.checkNoMovedData(this);
    checkUnformatted(nodes);
    syncConfiguration();
    for (NodeConfig node : nodes) {
      try (NodeStorage storage = openStorage(node)) {
        storage.getDisks().format(node.id().role());
      }
    }
  }

  /** Declares that the log of a stopped sequencer is current. */
  public void trustLog(NodeConfig sequencer, boolean acceptDataLoss) throws IOException {
    try (NodeStorage storage = openStorage(sequencer)) {
      storage.getDisks().checkOwner(config, sequencer);
      storage.getDisks().trustLog(acceptDataLoss);
    }
  }

  /** Fails if one of {@code nodes} runs, or has the data of another node. */
  public void checkStoppedNodes(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      try (NodeStorage storage = openStorage(node)) {
        storage.getDisks().checkOwner(config, node);
      }
    }
  }

  /** Follows {@link #checkStoppedNodes}. */
  public void acceptDataLoss(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      try (NodeStorage storage = openStorage(node)) {
        storage.getDisks().acceptDataLoss(node.id().role());
      }
    }
  }

  /** Adds the splits that the nodes report. It needs the operator key, and changes no file. */
  public Cluster withCurrentSplits() throws IOException {
    if (!Files.isReadable(directory.getKeyFiles().getClientKeyFile(Principals.OPERATOR))) {
      return this;
    }
    KeySource key = directory.getKeyFiles().readClientKey(Principals.OPERATOR);
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      SplitClient client =
          new SplitClient(
              environment,
              key,
              (agent, condition) -> {
                while (!condition.getAsBoolean()) {
                  environment.runCycle(agent);
                }
              });
      return new Cluster(directory, client.discoverSplits(config).config());
    }
  }

  /** Like {@link #withCurrentSplits}, but fails unless the result has {@code mapVersion} splits. */
  public Cluster awaitMapVersion(int mapVersion) throws IOException {
    return config.getPartitionMap().getVersion() >= mapVersion
        ? this
        : Polling.waitForValue(
                DISCOVERY_TIMEOUT,
                this::withCurrentSplits,
                cluster -> cluster.config.getPartitionMap().getVersion() >= mapVersion)
            .orElseThrow(
                () ->
                    new IOException(
                        "cluster.toml lacks a split, and its partition does not answer"));
  }

  public ClusterStatus queryStatus() throws IOException {
    return queryStatus(config.getNodes(), false);
  }

  /** Asks only {@code nodes}, and reports the others as down without waiting for them. */
  public ClusterStatus queryStatus(List<NodeConfig> nodes, boolean includeMetrics)
      throws IOException {
    return queryStatus(nodes, new ReportContent(includeMetrics, Duration.ZERO));
  }

  public ClusterStatus queryStatus(List<NodeConfig> nodes, ReportContent content)
      throws IOException {
    Keyring key = directory.getKeyFiles().readClientKey(Principals.OPERATOR);
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      StatusQuery query = new StatusQuery(environment, config, key, nodes, content);
      while (!query.isFinished()) {
        environment.runCycle(query);
      }
      if (query.isKeyRevoked()) {
        throw new KeyRevokedException(key.getPrincipal());
      }
      return query.getStatus();
    }
  }

  /** Deletes what stopped nodes have in shared memory, as a reboot of their machine does. */
  public void clearSharedMemory(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      FileTrees.deleteTree(NodeStorage.getProofDirectory(config, node));
    }
  }

  /** Fails unless a node has {@code name}. */
  public NodeConfig selectNode(String name) {
    List<NodeConfig> nodes = config.getNodes();
    for (NodeConfig node : nodes) {
      if (node.name().equals(name)) {
        return node;
      }
    }
    List<String> examples = nodes.stream().limit(NodeId.COUNT).map(NodeConfig::name).toList();
    throw CommandException.forBadInput(
        "unknown node \"" + name + "\"; the names include " + String.join(", ", examples));
  }

  public PidFile getPidFile(NodeConfig node) {
    return PidFile.of(directory, node.getFileName());
  }

  public Path getLogFile(String processName) {
    return directory.getLogDirectory().resolve(processName + ".log");
  }

  /**
   * Makes the configuration and keys durable, because the tool that copied them here may not have.
   * A read-only file system or an unreadable parent directory cannot be synced, which is no error.
   */
  public void syncConfiguration() {
    KeyFiles keys = directory.getKeyFiles();
    Path nodeKey = keys.getNodeKeyFile();
    Stream.of(
            directory.getConfigFile(),
            nodeKey,
            keys.getClientKeyFile(Principals.OPERATOR),
            nodeKey.resolveSibling("."),
            directory.path(),
            directory.path().resolve(".."))
        .filter(Files::exists)
        .forEach(Cluster::trySync);
  }

  private static void trySync(Path path) {
    try {
      Directories.syncPath(path);
    } catch (IOException e) {
      LoggerFactory.getLogger(Cluster.class).warn("Cannot sync {}: {}", path, e.toString());
    }
  }

  /** Fails if {@code memory} is too small for the nodes on the machine of {@code host}. */
  public MemoryBudget createCheckedBudget(HostMemory memory, InetAddress host) {
    MemoryBudget budget = new MemoryBudget(memory, config, host, Set.of());
    Optional<String> shortage = budget.findShortage();
    if (shortage.isPresent()) {
      throw CommandException.forFailure(shortage.get());
    }

    return budget;
  }

  public NodeStorage openStorage(NodeConfig node) throws IOException {
    return NodeStorage.open(directory.getDataDirectory(node), config, node);
  }

  private void checkUnformatted(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      Path dataDirectory = directory.getDataDirectory(node);
      if (Files.exists(dataDirectory) && hasData(node)) {
        throw CommandException.forFailure(
            "data directory "
                + dataDirectory
                + " is not empty, so nothing was formatted. If the cluster has never accepted a"
                + " request, stop it and delete the data directories");
      }
    }
  }

  private boolean hasData(NodeConfig node) throws IOException {
    try (NodeStorage storage = openStorage(node)) {
      return storage.getDisks().hasData();
    }
  }
}
