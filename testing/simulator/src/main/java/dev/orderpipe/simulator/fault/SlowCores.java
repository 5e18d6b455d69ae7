package dev.orderpipe.simulator.fault;

import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Gives each machine the speed of a one-core VM. journal/one-core-failover.md has the figures. */
public final class SlowCores {
  private static final long MIN_DATAGRAM_COST_NS = 60_000;
  private static final long MAX_DATAGRAM_COST_NS = 100_000;

  /** Applies while rarely used code is interpreted, and the compilers share the core. */
  private static final int SLOWDOWN_FACTOR = 2;

  private static final Duration WARM_SLOWDOWN = Duration.ofMillis(700);
  private static final Duration COLD_SLOWDOWN = Duration.ofMillis(2500);

  private final Set<SimulatedHost> coldHosts = new HashSet<>();
  private final Simulation simulation;
  private final List<SimulatedHost> hosts;

  public SlowCores(SimulatedCluster cluster) {
    simulation = cluster.getSimulation();
    hosts = cluster.getHosts();
    RandomGenerator random = simulation.createRandom();
    for (SimulatedHost host : hosts) {
      host.getCore().setDatagramCostNs(random.nextLong(MIN_DATAGRAM_COST_NS, MAX_DATAGRAM_COST_NS));
    }
  }

  /** Records that the processes of {@code host} have only just started. */
  public void markCold(SimulatedHost host) {
    coldHosts.add(host);
  }

  /** Slows all machines down for a while, as a failover or a new slot table does. */
  public void startSlowdown() {
    for (SimulatedHost host : hosts) {
      Duration duration = coldHosts.contains(host) ? COLD_SLOWDOWN : WARM_SLOWDOWN;
      host.getCore().setSlowdown(SLOWDOWN_FACTOR, simulation.getNowNs() + duration.toNanos());
    }
  }

  public void restoreSpeed() {
    hosts.forEach(host -> host.getCore().setDatagramCostNs(0));
  }
}
