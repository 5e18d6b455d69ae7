package dev.orderpipe.simulator.split;

import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.SplitHistory;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.cluster.SimulatedReplaceCommand;
import dev.orderpipe.simulator.site.SiteFaults;
import dev.orderpipe.simulator.site.SiteFaults.Target;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts faults of the parent, the child, the gateways and the command at each step of a split. */
public final class SplitFaults implements SplitHistory.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SplitFaults.class);
  private static final Duration STEP_DELAY = Duration.ofMillis(30);

  /** Covers the seeding and the catch-up, which have no record, and the stamping of the commit. */
  private static final int MAX_PENDING_DELAY_MS = 3000;

  private static final int MAX_DURATION_MS = 2000;

  private enum Kind {
    NODES,
    LEADER_CUT,
    SLOT_REPLACEMENT,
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
  private final SplitSites sites;
  private final SiteFaults siteFaults;
  private Supplier<@Nullable SimulatedProcess> command = () -> null;
  private int activeCount;

  public SplitFaults(SimulatedCluster cluster, SplitSites sites) {
    this.cluster = cluster;
    this.sites = sites;
    simulation = cluster.getSimulation();
    random = simulation.createRandom();
    siteFaults = new SiteFaults(simulation);
  }

  public void setCommand(SimulatedSplitCommand running) {
    command = running::findProcess;
  }

  public void awaitEnd() {
    simulation.runUntil(() -> activeCount == 0, Duration.ofMinutes(1));
    siteFaults.awaitEnd();
  }

  @Override
  public void onSplitRecord(SplitRecord record, long sequence) {
    switch (record) {
      case SplitRecord.SplitReserved(SplitPlan plan) ->
          scheduleFaults("reserved", plan, Duration.ZERO);
      case SplitRecord.SplitPrepared(SplitPlan plan) -> {
        scheduleFaults("prepared", plan, Duration.ZERO);
        scheduleFaults("pending", plan, Duration.ofMillis(random.nextInt(MAX_PENDING_DELAY_MS)));
      }
      case SplitRecord.SplitCommitted(SplitCommit commit) ->
          scheduleFaults(commit.isChild() ? "forked" : "committed", commit.plan(), Duration.ZERO);
      case SplitRecord.SplitCancelled _ -> {}
    }
  }

  private void scheduleFaults(String step, SplitPlan plan, Duration delay) {
    for (int count = random.nextInt(3); count > 0; count--) {
      activeCount++;
      simulation.schedule(
          delay.plusNanos(Draws.drawLogUniform(random, 1, (int) STEP_DELAY.toNanos())),
          () -> {
            Kind kind =
                random.nextBoolean()
                    ? Kind.NODES
                    : Draws.drawElement(random, List.of(Kind.values()));
            LOG.info("{} while the split is {}", kind, step);
            cluster
                .getCounts()
                .countEvent(
                    "simulator_split_faults_%s_%s_total"
                        .formatted(step, kind.name().toLowerCase(Locale.ROOT)));
            Runnable end = startFault(kind, plan);
            simulation.schedule(
                Duration.ofMillis(Draws.drawLogUniform(random, 10, MAX_DURATION_MS)),
                () -> {
                  end.run();
                  activeCount--;
                });
          });
    }
  }

  /** Returns the action that ends it. */
  private Runnable startFault(Kind kind, SplitPlan plan) {
    int siteIndex = random.nextInt(sites.getSiteCount());
    List<Target> parent = sites.listTargets(siteIndex, plan.parent());
    List<Target> child = sites.listTargets(siteIndex, plan.child());
    List<String> oneHalf =
        listNames(child.isEmpty() || random.nextBoolean() ? parent : child, _ -> true);
    SimulatedProcess commandProcess = command.get();
    switch (kind) {
      case NODES -> siteFaults.scheduleFault(parent, child, Duration.ofMillis(1));
      case LEADER_CUT -> {
        // The leader still hears the child, so it can stamp a commit that no other member stores.
        return cutLinks(
            listNames(parent, target -> target.isLeader().getAsBoolean()),
            listNames(
                parent,
                target ->
                    target.id().role() == Role.SEQUENCER && !target.isLeader().getAsBoolean()));
      }
      case SLOT_REPLACEMENT -> {
        List<SimulatedNode> group =
            cluster.getGroup(plan.parent(), Draws.drawElement(random, Role.ALL));
        if (!group.isEmpty() && sites.getSiteCount() == 1) {
          return SimulatedReplaceCommand.start(
                      cluster, Draws.drawElement(random, group), cluster.getSpares().getFirst())
                  .process()
              ::crash;
        }
      }
      case GATEWAY_RESTART ->
          cluster.restartGateway(random.nextInt(cluster.getConfig().gatewayCount()) + 1);
      case GATEWAY_PAUSE -> {
        return pauseProcess(cluster.getLoadProcess());
      }
      case GATEWAY_CUT -> {
        return cutLinks(List.of(cluster.getLoadProcess().getName()), oneHalf);
      }
      case COMMAND_CRASH -> Optional.ofNullable(commandProcess).ifPresent(SimulatedProcess::crash);
      case COMMAND_PAUSE -> {
        return commandProcess == null ? () -> {} : pauseProcess(commandProcess);
      }
      case COMMAND_CUT -> {
        return cutLinks(List.of(SimulatedSplitCommand.PROCESS_NAME), oneHalf);
      }
    }
    return () -> {};
  }

  private static List<String> listNames(List<Target> targets, Predicate<Target> filter) {
    return targets.stream().filter(filter).map(Target::name).toList();
  }

  private Runnable cutLinks(List<String> first, List<String> second) {
    siteFaults.setLossBothWays(first, second, 1);
    return () -> siteFaults.setLossBothWays(first, second, 0);
  }

  private static Runnable pauseProcess(SimulatedProcess process) {
    process.pause();
    return process::resume;
  }
}
