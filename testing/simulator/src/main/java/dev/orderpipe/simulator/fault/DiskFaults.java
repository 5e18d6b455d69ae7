package dev.orderpipe.simulator.fault;

import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Disk faults that lose no synced data. */
record DiskFaults(TargetSelector targets, RandomGenerator random) {
  Fault stallDisk() {
    SimulatedNode node = targets.drawNode();
    node.getDataDisk().setStalled(true);
    return new Fault(node, () -> node.getDataDisk().setStalled(false));
  }

  Fault slowDisk() {
    SimulatedNode node = targets.drawNode();
    SimulatedDisk disk = node.getDataDisk();
    Duration maxLatency = Duration.ofMillis(Draws.drawLogUniform(random, 2, 100));
    disk.setLatency(Duration.ZERO, maxLatency);
    return new Fault(
        node + " up to " + maxLatency, () -> disk.setLatency(Duration.ZERO, Duration.ofMillis(1)));
  }

  Fault fillDisk() {
    SimulatedNode node = targets.drawNode();
    SimulatedDisk disk = node.getDataDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + Draws.drawLogUniform(random, 1, 1 << 20));
    return permitIoErrors(node, () -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
  }

  Fault failSyncs() {
    SimulatedNode node = targets.drawNode();
    node.getDataDisk().setSyncFailing(true);
    return permitIoErrors(node, () -> node.getDataDisk().setSyncFailing(false));
  }

  private static Fault permitIoErrors(SimulatedNode node, Runnable repair) {
    node.beginDiskFault();
    return new Fault(
        node,
        () -> {
          repair.run();
          node.endDiskFault();
        });
  }
}
