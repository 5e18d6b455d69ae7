package dev.orderpipe.simulator.cluster;

import dev.orderpipe.io.Agent;
import dev.orderpipe.node.slot.HostAgent;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.simulatedio.SimulatedCore;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.tuning.HostMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** One machine: its supervisor, with the production {@link HostAgent}, and all nodes it has had. */
public final class SimulatedHost {
  /** Starts a node on empty disks. */
  interface NodeFactory {
    SimulatedNode createNode(ClusterConfig config, NodeConfig node, SimulatedCore core);
  }

  private static final HostMemory MEMORY = new HostMemory(64L << 30, 32L << 30);

  private final Map<NodeConfig, SimulatedNode> nodes = new LinkedHashMap<>();
  private final SimulatedCore core = new SimulatedCore();
  private final Simulation simulation;
  private final ClusterConfig config;
  private final InetAddress address;
  private final KeySource nodeKey;
  private final NodeFactory factory;
  private final SimulatedDisk disk;
  private SimulatedProcess supervisor;
  private HostAgent agent;

  SimulatedHost(
      Simulation simulation,
      ClusterConfig config,
      InetAddress address,
      KeySource nodeKey,
      NodeFactory factory) {
    this.simulation = simulation;
    this.config = config;
    this.address = address;
    this.nodeKey = nodeKey;
    this.factory = factory;
    disk = simulation.createDisk();
    supervisor = simulation.createProcess(toString());
    agent = openAgent();
    startIfDown();
  }

  public InetAddress getAddress() {
    return address;
  }

  /** Returns the processor that this machine's nodes share. */
  public SimulatedCore getCore() {
    return core;
  }

  public void crashSupervisor() {
    supervisor.crash();
  }

  public void losePower() {
    crashSupervisor();
    disk.losePower();
    nodes.values().forEach(SimulatedNode::losePower);
  }

  /** Starts the supervisor, and with it the nodes that its stored tables assign to this machine. */
  public void startIfDown() {
    startSupervisor();
    agent.getNodes().forEach(node -> getOrCreateNode(node).startIfDown());
  }

  /** Leaves stopped nodes as they are. */
  public void startSupervisor() {
    if (!supervisor.isAlive()) {
      supervisor = simulation.createProcess(toString());
      agent = openAgent();
    }
  }

  @Override
  public String toString() {
    return address.getHostAddress();
  }

  private HostAgent openAgent() {
    try {
      supervisor.start(observeAssignments());
      return new HostAgent(config, address, MEMORY, nodeKey, supervisor, disk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Agent observeAssignments() {
    return new Agent() {
      @Override
      public int doWork(long nowNs) {
        // A node opens its disks with blocking calls, which a polling thread must not make.
        simulation.schedule(Duration.ZERO, SimulatedHost.this::createAssignedNodes);
        return agent.doWork(nowNs);
      }

      @Override
      public long getNextDeadlineNs() {
        return agent.getNextDeadlineNs();
      }
    };
  }

  private void createAssignedNodes() {
    if (supervisor.isAlive()) {
      agent.getNodes().forEach(this::getOrCreateNode);
    }
  }

  private SimulatedNode getOrCreateNode(NodeConfig node) {
    return nodes.computeIfAbsent(node, this::createNode);
  }

  /** Like the real supervisor, this kills an earlier instance that still holds the port. */
  private SimulatedNode createNode(NodeConfig node) {
    nodes.values().stream()
        .filter(earlier -> earlier.getConfig().address().equals(node.address()))
        .forEach(SimulatedNode::retire);
    return factory.createNode(agent.getConfig(), node, core);
  }
}
