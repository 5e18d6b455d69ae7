package dev.orderpipe.simulator.keys;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.site.SiteFaults;
import dev.orderpipe.simulator.site.SiteFaults.Target;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts faults of the nodes, the gateways and the command around each step of a procedure. */
public final class KeyFaults {
  private static final Logger LOG = LoggerFactory.getLogger(KeyFaults.class);
  private static final int MAX_DURATION_MS = 2000;

  private enum Kind {
    NODES,
    GATEWAY_RESTART,
    GATEWAY_PAUSE,
    GATEWAY_CUT,
    COMMAND_CRASH,
    COMMAND_PAUSE,
    COMMAND_CUT
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedKeyCommand command;
  private final SiteFaults siteFaults;
  private final List<Target> primary;
  private final List<Target> standby;

  private int activeCount;

  /** Bounds the repetitions of a procedure. */
  private int remainingCount;

  public KeyFaults(SimulatedCluster cluster, SimulatedKeyCommand command, List<Target> standby) {
    this.cluster = cluster;
    this.command = command;
    this.standby = standby;
    simulation = cluster.getSimulation();
    random = simulation.createRandom();
    siteFaults = new SiteFaults(simulation);
    primary = Target.listTargets(cluster, 0);
  }

  /** Lets the following steps start up to {@code count} faults in all. */
  public void setMaxFaultCount(int count) {
    remainingCount = count;
  }

  /** Starts up to two faults within {@code maxDelay}, the duration of the step that begins now. */
  public void scheduleFaults(Duration maxDelay) {
    for (int count = random.nextInt(3); count > 0 && remainingCount > 0; count--) {
      remainingCount--;
      activeCount++;
      simulation.schedule(Duration.ofNanos(random.nextLong(maxDelay.toNanos())), this::runFault);
    }
  }

  public void awaitEnd() {
    simulation.runUntil(() -> activeCount == 0, Duration.ofMinutes(1));
    siteFaults.awaitEnd();
  }

  private void runFault() {
    Kind kind =
        random.nextInt(3) == 0 ? Kind.NODES : Draws.drawElement(random, List.of(Kind.values()));
    LOG.info("Starting the fault {}", kind);
    cluster
        .getCounts()
        .countEvent("simulator_key_faults_" + kind.name().toLowerCase(Locale.ROOT) + "_total");
    Runnable end = startFault(kind);
    simulation.schedule(
        Duration.ofMillis(Draws.drawLogUniform(random, 10, MAX_DURATION_MS)),
        () -> {
          end.run();
          activeCount--;
        });
  }

  /** Returns the action that ends it. */
  private Runnable startFault(Kind kind) {
    return switch (kind) {
      case NODES -> runOnce(() -> siteFaults.scheduleFault(primary, standby, Duration.ofMillis(1)));
      case GATEWAY_RESTART ->
          runOnce(
              () -> cluster.restartGateway(random.nextInt(cluster.getConfig().gatewayCount()) + 1));
      case GATEWAY_PAUSE -> pauseProcess(cluster.getLoadProcess());
      case GATEWAY_CUT -> cutLinks(cluster.getLoadProcess().getName());
      case COMMAND_CRASH -> runOnce(() -> command.findProcess().ifPresent(SimulatedProcess::crash));
      case COMMAND_PAUSE -> command.findProcess().map(KeyFaults::pauseProcess).orElse(() -> {});
      case COMMAND_CUT -> cutLinks(SimulatedKeyCommand.PROCESS_NAME);
    };
  }

  /** Cuts a process off from all machines of the primary, or from one. */
  private Runnable cutLinks(String name) {
    int replicaIndex = random.nextInt(NodeId.GROUP_SIZE + 1);
    List<String> names =
        primary.stream()
            .filter(
                target ->
                    replicaIndex == NodeId.GROUP_SIZE || target.id().replicaIndex() == replicaIndex)
            .map(Target::name)
            .toList();
    siteFaults.setLossBothWays(List.of(name), names, 1);
    return () -> siteFaults.setLossBothWays(List.of(name), names, 0);
  }

  private static Runnable runOnce(Runnable fault) {
    fault.run();
    return () -> {};
  }

  private static Runnable pauseProcess(SimulatedProcess process) {
    process.pause();
    return process::resume;
  }
}
