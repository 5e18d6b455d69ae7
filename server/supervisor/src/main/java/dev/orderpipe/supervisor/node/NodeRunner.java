package dev.orderpipe.supervisor.node;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.node.memory.BudgetMonitor;
import dev.orderpipe.node.memory.MemoryBudget;
import dev.orderpipe.node.slot.FencedException;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.UnsupportedVersionException;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.transport.ZstdLibrary;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.Ports;
import dev.orderpipe.supervisor.storage.ArchivingDisk;
import dev.orderpipe.supervisor.storage.AuditArchive;
import dev.orderpipe.supervisor.storage.NodeStorage;
import dev.orderpipe.supervisor.storage.PreUpgradeFiles;
import dev.orderpipe.supervisor.storage.PublicFiles;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Logging;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.tuning.HostMemory;
import dev.orderpipe.tuning.TuningProfile;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in this process. A node has no shutdown procedure: every exit is a crash. */
public final class NodeRunner {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRunner.class);

  private final HostMemory memory = HostInspector.readNodeMemory();
  private final Cluster cluster;
  private final NodeConfig node;
  private final TuningProfile profile;

  /** Has the newest splits. Only the worker of the {@link BudgetMonitor} uses it. */
  private ClusterConfig budgetConfig;

  public NodeRunner(Cluster cluster, NodeConfig node) {
    this.cluster = cluster;
    this.node = node;
    budgetConfig = cluster.config();
    profile = HostInspector.THIS_HOST.selectProfile(cluster.config(), node);
  }

  /** Returns only by an exception. */
  public void runNode(LaunchMode mode, NodeOpener opener) throws IOException {
    if (mode == LaunchMode.ATTACHED) {
      Thread.ofPlatform().name("parent-monitor").daemon().start(NodeRunner::exitAtEndOfInput);
    }
    if (node.generation() > 0 && !Ports.isLocal(node.address().getAddress())) {
      throw CommandException.forFencedNode(
          node.name()
              + " is fenced on this machine: its slot has moved to "
              + node.formatAddress());
    }
    MemoryBudget budget = cluster.createCheckedBudget(memory, node.address().getAddress());
    KeySource key = cluster.directory().getKeyFiles().readNodeKey();

    try (Closeable _ = acquirePidFile(mode)) {
      Ports.checkBindable(node.name(), node.address());
      startLogging(mode);
      if (cluster.config().isPendingChild(node.partition())) {
        prepareChild();
      }
      NodeIdentity identity = createIdentity(key);
      try (NodeStorage storage = cluster.openStorage(node);
          SystemEnvironment environment = new SystemEnvironment(profile.polling())) {
        // On a saturated machine every cycle waits for a core, and sampling would add a tenth.
        if (!profile.timers().defersWakeUps()) {
          environment.recordLongCycles();
        }
        CollectionSchedule.start(
            node.id(),
            profile,
            memory.machineBytes() / Math.max(1, countLocalNodes()),
            environment.getMetrics().register(LinkSender.RING_BYTES_METRIC)::get);

        if (node.id().role() == Role.SEQUENCER || cluster.config().compression()) {
          ZstdLibrary.loadLibrary();
        }
        cluster.syncConfiguration();
        PublicFiles.revokeAccess(cluster.directory());
        PreUpgradeFiles.preserveFiles(cluster.directory().getDataDirectory(node));
        NodeDisks disks =
            addArchive(storage.getDisks())
                .withStoredSlotTables(cluster.directory()::applyStoredSlotTables);
        environment.run(openNode(identity, budget, environment, disks, opener));
      } catch (FencedException e) {
        LOG.warn("Stopping: {}", e.getMessage());
        cluster.clearSharedMemory(List.of(node));
        throw CommandException.forFencedNode(String.valueOf(e.getMessage()));
      } catch (UnsupportedVersionException e) {
        LOG.error("Stopping: {}", e.getMessage());
        throw CommandException.forFailure(String.valueOf(e.getMessage()));
      } catch (RuntimeException | Error e) {
        LOG.error("{} stops after a failure", node.name(), e);
        throw e;
      }
    }
  }

  private void prepareChild() throws IOException {
    CompletableFuture<Void> warmUp =
        canWarmUp()
            ? ChildWarmUp.startWarmUp(
                node.id().role(), cluster.config(), profile, getWarmUpDirectory())
            : CompletableFuture.completedFuture(null);
    ChildStarter.seedNode(cluster, node);
    warmUp.join();
  }

  private boolean canWarmUp() {
    return !NodeWarmUp.getLimit(profile).isZero()
        && NodeWarmUp.fitsMemory(memory, countLocalNodes());
  }

  private Path getWarmUpDirectory() {
    return cluster.directory().getRunDirectory().resolve(node.getFileName() + ".warm-up");
  }

  /** The seed of a child may have brought its parent's slot table. */
  private NodeIdentity createIdentity(KeySource key) {
    ClusterConfig config = cluster.config();
    if (config.isPendingChild(node.partition())) {
      config = cluster.directory().applyStoredSlotTables(config);
    }
    return new NodeIdentity(config, node, key, ProcessHandle.current().pid());
  }

  private NodeDisks addArchive(NodeDisks disks) {
    AuditArchive archive = AuditArchive.of(cluster.directory(), node);
    Path dataDirectory = cluster.directory().getDataDirectory(node);
    return archive.isEnabled()
        ? disks.withData(
            new ArchivingDisk(disks.data(), dataDirectory, archive, cluster.config().clusterId()))
        : disks;
  }

  private Agent addWarmUp(Node opened, SystemEnvironment environment, boolean isNewNode) {
    NodeWarmUp warmUp =
        new NodeWarmUp(opened, environment.getMetrics(), isNewNode, environment::claimOwnCore);
    if (node.id().role() == Role.RISK) {
      StageWarmUpStarter.startSweepWarmUp(
          environment.getMetrics(), cluster.config().isPendingChild(node.partition()));
    }
    if (!canWarmUp()) {
      return warmUp;
    }

    StageWarmUpStarter.startWarmUp(node.id().role(), environment.getMetrics());
    if (!cluster.config().isPendingChild(node.partition())) {
      warmUp.start(cluster.config(), profile, getWarmUpDirectory());
    }
    return warmUp;
  }

  private Agent openNode(
      NodeIdentity identity,
      MemoryBudget budget,
      SystemEnvironment environment,
      NodeDisks disks,
      NodeOpener opener)
      throws IOException {
    LOG.info("This machine has memory for {}", budget);
    budget
        .findMissingHeadroom()
        .ifPresent(need -> LOG.warn("The kernel can kill a node under load: {}", need));
    environment.getMetrics().register(SummaryMetrics.MAX_GATEWAYS).set(budget.getMaxGatewayCount());
    environment
        .getMetrics()
        .register(SummaryMetrics.MACHINE_MEMORY_BYTES)
        .set(memory.machineBytes());
    BudgetMonitor monitor = new BudgetMonitor(node.id(), budget, this::readBudget, environment);
    NodeSettings settings =
        NodeSettings.createDefault(cluster.config(), node.partition(), profile)
            .withMemoryBudget(budget, monitor::getTableCapacity);

    boolean isNewNode = disks.isNew();
    Node opened = opener.openNode(identity, settings, environment, disks);
    Agent agent = addWarmUp(opened, environment, isNewNode);
    return canBudgetFall() ? monitor.monitorNode(agent, opened::getStatus) : agent;
  }

  /** A machine can get further nodes by a replacement or a split. */
  private boolean canBudgetFall() {
    return node.id().role() == Role.ORDER || node.id().role() == Role.RISK;
  }

  private MemoryBudget readBudget() throws IOException {
    budgetConfig = cluster.directory().readConfigIfSplit(budgetConfig);
    ClusterConfig current = cluster.directory().applyStoredSlotTables(budgetConfig);
    return new MemoryBudget(memory, current, node.address().getAddress(), Set.of());
  }

  private int countLocalNodes() {
    return cluster.config().getNodesOn(node.address().getAddress()).size();
  }

  private Closeable acquirePidFile(LaunchMode mode) throws IOException {
    PidFile pidFile = cluster.getPidFile(node);
    Optional<Closeable> lock = pidFile.tryAcquire(mode);
    if (lock.isEmpty()) {
      throw CommandException.forFailure(
          "data directory %s is in use: %s is already running%s"
              .formatted(
                  cluster.directory().getDataDirectory(node),
                  node.name(),
                  pidFile.findOwner().map(owner -> " as process " + owner.pid()).orElse("")));
    }
    return lock.get();
  }

  private void startLogging(LaunchMode mode) {
    if (mode == LaunchMode.FOREGROUND) {
      Logging.logEventsToConsole();
    } else {
      Logging.logEventsToFile(cluster.getLogFile(node.getFileName()));
    }
    LOG.info(
        "Starting {} on {} as process {}",
        node.name(),
        node.formatAddress(),
        ProcessHandle.current().pid());
    LOG.info(
        "Using the {} profile on {} cores, with the JVM option files {}",
        profile.name(),
        HostInspector.THIS_HOST.coreCount(),
        profile.jvmOptionFiles());
    // Linking the toString methods of these records takes a tenth of the start.
    LOG.debug("{} selects {}", HostInspector.THIS_HOST, profile);
  }

  /** The kernel closes the parent's end of the pipe however the parent ends. */
  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LOG.warn("Cannot read the pipe from the parent process", e);
    }
    Runtime.getRuntime().halt(0);
  }
}
