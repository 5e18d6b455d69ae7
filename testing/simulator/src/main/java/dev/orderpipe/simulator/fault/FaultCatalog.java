package dev.orderpipe.simulator.fault;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The kinds of faults, aimed mostly at one group. */
final class FaultCatalog {
  record FaultKind(String name, Supplier<Fault> injection) {}

  private final ProcessFaults processes;
  private final NetworkFaults network;
  private final DiskFaults disks;
  private final DataLossFaults dataLoss;
  private final ClientFaults clients;
  private final SlowMachineFaults slowMachines;

  FaultCatalog(SimulatedCluster cluster, Role focus, RandomGenerator random) {
    TargetSelector targets = new TargetSelector(cluster, focus, random);
    processes = new ProcessFaults(targets, random);
    network = new NetworkFaults(cluster.getSimulation().getNetwork(), targets, random);
    disks = new DiskFaults(targets, random);
    dataLoss = new DataLossFaults(cluster, targets, random);
    clients = new ClientFaults(cluster, random);
    slowMachines = new SlowMachineFaults(cluster, targets, random);
  }

  /** Returns the kinds that cause a view change when they hit the leader. */
  List<FaultKind> listFailoverKinds() {
    List<FaultKind> kinds = new ArrayList<>(listOutageKinds());
    kinds.add(new FaultKind("empty_disk", dataLoss::eraseDisk));
    kinds.add(new FaultKind("old_disk", dataLoss::restoreOldDisk));
    kinds.add(new FaultKind("bit_flip", dataLoss::flipBits));
    return kinds;
  }

  /** Returns the failover kinds that lose no synced data. */
  List<FaultKind> listOutageKinds() {
    return List.of(
        new FaultKind("crash", processes::crashNodes),
        new FaultKind("power_loss", processes::cutPower),
        new FaultKind("pause", processes::pauseProcess),
        new FaultKind("isolation", network::isolateProcess),
        new FaultKind("group_partition", network::separateFromGroup),
        new FaultKind("partial_partition", network::cutLinks),
        new FaultKind("stalled_disk", disks::stallDisk),
        new FaultKind("delayed_machine", slowMachines::delayDatagrams),
        new FaultKind("slow_processor", slowMachines::slowProcessor));
  }

  List<FaultKind> listOtherKinds() {
    return List.of(
        new FaultKind("clock_skew", processes::skewClock),
        new FaultKind("wrong_decision", processes::injectWrongDecision),
        new FaultKind("inbound_loss", network::dropInbound),
        new FaultKind("outbound_loss", network::dropOutbound),
        new FaultKind("degraded_network", network::degradeAllLinks),
        new FaultKind("corrupt_datagram", network::corruptDatagrams),
        new FaultKind("slow_disk", disks::slowDisk),
        new FaultKind("full_disk", disks::fillDisk),
        new FaultKind("failing_sync", disks::failSyncs),
        new FaultKind("gateway_restart", clients::restartGateway),
        new FaultKind("duplicate_gateway", clients::duplicateGateway),
        new FaultKind("end_of_day", clients::expireOrders));
  }

  void refreshBackup() {
    dataLoss.refreshBackup();
  }
}
