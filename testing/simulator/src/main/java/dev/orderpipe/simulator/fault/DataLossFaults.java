package dev.orderpipe.simulator.fault;

import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Empty, old and corrupt disks. Two copies cannot survive two losses, so these faults stay with one
 * node of a group until that node has restarted and caught up.
 */
final class DataLossFaults {
  private final SimulatedCluster cluster;
  private final TargetSelector targets;
  private final RandomGenerator random;
  private final Map<String, SimulatedDisk> backupsByName = new HashMap<>();

  /** By node name: the last process that started before the damage, and so may be unaware of it. */
  private final Map<String, SimulatedProcess> damagedProcesses = new HashMap<>();

  DataLossFaults(SimulatedCluster cluster, TargetSelector targets, RandomGenerator random) {
    this.cluster = cluster;
    this.targets = targets;
    this.random = random;
    cluster.getNodes().forEach(this::backUpDisk);
  }

  /** Makes a later old disk less old, and so harder to tell from a current one. */
  void refreshBackup() {
    backUpDisk(targets.drawNode());
  }

  private void backUpDisk(SimulatedNode node) {
    backupsByName.put(node.getName(), node.getDataDisk().createCopy());
  }

  Fault eraseDisk() {
    SimulatedNode node = drawTarget();
    stopNode(node);
    node.getDataDisk().erase();
    return new Fault(node, node::startIfDown);
  }

  Fault restoreOldDisk() {
    SimulatedNode node = drawTarget();
    stopNode(node);
    SimulatedDisk disk = node.getDataDisk();
    disk.restore(backupsByName.computeIfAbsent(node.getName(), _ -> disk.createCopy()));
    return new Fault(node, node::startIfDown);
  }

  Fault flipBits() {
    SimulatedNode node = drawTarget();
    if (random.nextBoolean()) {
      stopNode(node);
    }
    node.beginDiskFault();
    for (int count = Draws.drawLogUniform(random, 1, 8); count > 0; count--) {
      node.getDataDisk().flipRandomBit();
    }
    node.endDiskFault();
    return new Fault(
        node + (node.getProcess().isAlive() ? ", running" : ", stopped"), node::startIfDown);
  }

  private void stopNode(SimulatedNode node) {
    if (random.nextBoolean()) {
      node.crash();
    } else {
      node.losePower();
    }
  }

  private SimulatedNode drawTarget() {
    SimulatedNode candidate = targets.drawNode();
    SimulatedNode node =
        cluster.getGroup(candidate).stream().filter(this::isDamaged).findFirst().orElse(candidate);
    damagedProcesses.put(node.getName(), node.getProcess());
    return node;
  }

  private boolean isDamaged(SimulatedNode node) {
    if (!node.getProcess().equals(damagedProcesses.get(node.getName()))
        && node.getStatus().filter(NodeStatus::caughtUp).isPresent()) {
      damagedProcesses.remove(node.getName());
    }
    return damagedProcesses.containsKey(node.getName());
  }
}
