package dev.orderpipe.simulator.cluster;

import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.node.slot.FencedException;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.UnsupportedVersionException;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.simulatedio.SimulatedCore;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.PartitionCheckers;
import dev.orderpipe.simulator.check.ReplicaObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One instance of a slot: its disks, and the production {@link Node} that runs on them. */
public final class SimulatedNode {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedNode.class);
  private static final Duration SUPERVISOR_DELAY = Duration.ofMillis(200);

  private record Disks(SimulatedDisk data, SimulatedDisk proof) {}

  private final Simulation simulation;
  private final SimulatedCore core;
  private final NodeIdentity identity;
  private final NodeSettings settings;
  private final PartitionCheckers checkers;

  private final EventCounts counts;
  private final SimulatedDisk dataDisk;
  private final SimulatedDisk proofDisk;
  private CheckingHooks hooks;
  private SimulatedProcess process;
  private @Nullable Node node;
  private int diskFaultCount;
  private boolean fenced;

  /** Whether this process may have seen an I/O error, which permits it to exit. */
  private boolean exposedToDiskFault;

  SimulatedNode(
      Simulation simulation,
      SimulatedCore core,
      NodeIdentity identity,
      NodeSettings settings,
      PartitionCheckers checkers,
      EventCounts counts)
      throws IOException {
    this(
        simulation,
        core,
        identity,
        settings,
        checkers,
        counts,
        createDisks(simulation, identity.node()));
  }

  private SimulatedNode(
      Simulation simulation,
      SimulatedCore core,
      NodeIdentity identity,
      NodeSettings settings,
      PartitionCheckers checkers,
      EventCounts counts,
      Disks disks) {
    this.checkers = checkers;
    this.simulation = simulation;
    this.core = core;
    this.identity = identity;
    this.settings = settings;
    this.counts = counts;
    NodeId id = identity.node().id();
    hooks =
        new CheckingHooks(
            id, checkers.getLogChecker(), new ReplicaObserver(id, checkers), NodeHooks.NONE);
    dataDisk = disks.data();
    proofDisk = disks.proof();
    proofDisk.setLatency(Duration.ZERO, Duration.ZERO);
    process = simulation.createProcess(getName());
    openNode();
  }

  private static Disks createDisks(Simulation simulation, NodeConfig node) throws IOException {
    Disks disks = new Disks(simulation.createDisk(), simulation.createDisk());
    if (node.generation() == 0) {
      new NodeDisks(disks.data(), disks.proof()).format(node.id().role());
    }
    return disks;
  }

  public NodeConfig getConfig() {
    return identity.node();
  }

  public String getName() {
    return getConfig().getFileName();
  }

  public Role getRole() {
    return getConfig().id().role();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedDisk getDataDisk() {
    return dataDisk;
  }

  public SimulatedDisk getProofDisk() {
    return proofDisk;
  }

  public ReplicaObserver getObserver() {
    return hooks.observer();
  }

  /** Empty while the process is down. */
  public Optional<NodeStatus> getStatus() {
    return node != null && process.isAlive() ? Optional.of(node.getStatus()) : Optional.empty();
  }

  /** Returns whether a committed entry has given the slot to another instance. */
  public boolean isReplaced() {
    return hooks.log().getGeneration(getConfig().id()) > getConfig().generation();
  }

  /** Returns whether this instance has learned that it is replaced, and has stopped permanently. */
  public boolean isFenced() {
    return fenced;
  }

  /** Selects the build of the next start. */
  public void installBuild(NodeHooks build) {
    hooks = hooks.withBuild(build);
  }

  /** Returns 0 while the process is down. */
  public int getActiveVersion() {
    return node != null && process.isAlive() ? node.getActiveVersion() : 0;
  }

  public void startIfDown() {
    if (!fenced && !process.isAlive()) {
      LOG.info("Starting {}", getName());
      process = simulation.createProcess(getName());
      openNode();
    }
  }

  public void crash() {
    process.crash();
  }

  /**
   * Suspends this node as the snapshot of a virtual machine, and starts a node on copies of its
   * disks. Crash the result and resume the suspended process to revert to the snapshot.
   */
  public SimulatedNode forkFromSnapshot() {
    process.suspend();
    return new SimulatedNode(
        simulation,
        core,
        identity,
        settings,
        checkers,
        counts,
        new Disks(dataDisk.createCopy(), proofDisk.createCopy()));
  }

  /** Crashes the machine, which also loses unsynced writes and the memory-backed proof. */
  public void losePower() {
    crash();
    dataDisk.losePower();
    proofDisk.erase();
  }

  /** Until {@link #endDiskFault}, an exit on an I/O error leads to a restart, not to a failure. */
  public void beginDiskFault() {
    diskFaultCount++;
    exposedToDiskFault = true;
  }

  public void endDiskFault() {
    diskFaultCount--;
  }

  @Override
  public String toString() {
    return getName();
  }

  /** Stops the node permanently, and frees its memory. */
  void retire() {
    crash();
    node = null;
    dataDisk.erase();
    fenced = true;
  }

  private void openNode() {
    exposedToDiskFault = diskFaultCount > 0;
    counts.addSource(process.getMetrics());
    process.setCore(core);
    process.setFailureHandler(this::handleExit);
    try {
      node = Node.open(identity, settings, process, new NodeDisks(dataDisk, proofDisk), hooks);
      process.start(node);
    } catch (IOException | FencedException | UnsupportedVersionException e) {
      crash();
      handleExit(e);
    }
  }

  private void handleExit(Exception failure) {
    if (failure instanceof CheckFailure violation) {
      throw violation;
    }
    if (failure instanceof FencedException && isReplaced()) {
      LOG.info("Stopped: {}", failure.getMessage());
      counts.countEvent("simulator_fenced_instances_total");
      retire();
      return;
    }
    if (failure instanceof UnsupportedVersionException) {
      LOG.info("{} stopped: {}", getName(), failure.getMessage());
      counts.countEvent("simulator_exits_on_unsupported_version_total");
      return;
    }
    boolean isIoError = failure instanceof IOException || failure.getCause() instanceof IOException;
    if (!isIoError || !exposedToDiskFault) {
      throw new IllegalStateException(getName() + " exited: " + failure, failure);
    }
    LOG.info("{} exited: {}", getName(), failure.toString());
    counts.countEvent("simulator_exits_on_io_error_total");
    simulation.schedule(SUPERVISOR_DELAY, this::startIfDown);
  }
}
