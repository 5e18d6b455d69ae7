package dev.orderpipe.simulator.site;

import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A production node at one of two sites, whose process name includes the site. */
public final class SiteNode {
  private final Simulation simulation;
  private final String name;
  private final NodeIdentity identity;
  private final NodeSettings settings;
  private final NodeHooks hooks;
  private final SimulatedDisk dataDisk;
  private final SimulatedDisk proofDisk;
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;
  private boolean isRetired;

  SiteNode(
      Simulation simulation,
      String siteName,
      NodeIdentity identity,
      NodeSettings settings,
      NodeHooks hooks) {
    this.simulation = simulation;
    this.identity = identity;
    this.settings = settings;
    this.hooks = hooks;
    name = siteName + "-" + identity.node().name();
    dataDisk = simulation.createDisk();
    proofDisk = simulation.createDisk();
    proofDisk.setLatency(Duration.ZERO, Duration.ZERO);
  }

  public NodeId getId() {
    return identity.node().id();
  }

  public String getName() {
    return name;
  }

  public SimulatedProcess getProcess() {
    return Objects.requireNonNull(process, "the node has started");
  }

  public SimulatedDisk getDataDisk() {
    return dataDisk;
  }

  /** Empty while the process is down. */
  public Optional<NodeStatus> getStatus() {
    return node != null && getProcess().isAlive()
        ? Optional.of(node.getStatus())
        : Optional.empty();
  }

  /** Any exception of the node fails the simulation. */
  public void startIfDown() {
    if (!isRetired && (process == null || !process.isAlive())) {
      process = simulation.createProcess(name);
      try {
        node = Node.open(identity, settings, process, new NodeDisks(dataDisk, proofDisk), hooks);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      process.start(node);
    }
  }

  /** Stops the node for good. */
  public void retire() {
    isRetired = true;
    if (process != null) {
      process.crash();
    }
  }

  public boolean isRetired() {
    return isRetired;
  }

  public void losePower() {
    getProcess().crash();
    dataDisk.losePower();
    proofDisk.erase();
  }

  @Override
  public String toString() {
    return name + ": " + getStatus().map(NodeStatus::toString).orElse("down");
  }
}
