package dev.orderpipe.simulator.fault;

import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.cluster.Prober;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.random.RandomGenerator;

/** Disruptive actions of gateways and operators. */
record ClientFaults(SimulatedCluster cluster, RandomGenerator random) {
  Fault restartGateway() {
    int gatewayId = drawGatewayId();
    cluster.restartGateway(gatewayId);
    return new Fault("gateway " + gatewayId, () -> {});
  }

  /** Starts a second process under a gateway's ID. It later crashes without closing its session. */
  Fault duplicateGateway() {
    int gatewayId = drawGatewayId();
    SimulatedProcess process = cluster.getSimulation().createProcess("duplicate-gateway");
    try {
      process.start(new Prober(process, cluster.createAccess(gatewayId), cluster.getCheckers()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Fault(
        "gateway " + gatewayId,
        () -> {
          process.crash();
          cluster.restartGateway(gatewayId);
        });
  }

  Fault expireOrders() {
    int partition = random.nextInt(cluster.getConfig().getPartitionCount());
    cluster.getProber().expireOrders(partition);
    return new Fault("partition " + partition, () -> {});
  }

  private int drawGatewayId() {
    return random.nextInt(cluster.getConfig().gatewayCount()) + 1;
  }
}
