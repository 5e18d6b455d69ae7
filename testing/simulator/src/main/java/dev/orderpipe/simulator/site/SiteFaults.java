package dev.orderpipe.simulator.site;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults of two sites and of the link between them. Each starts within a given time, and ends by
 * itself.
 */
public final class SiteFaults {
  private static final Logger LOG = LoggerFactory.getLogger(SiteFaults.class);
  private static final int MAX_DURATION_MS = 4000;

  /** Outlasts the log and the memory of the feed, so that a standby needs the audit files. */
  private static final int MAX_CUT_MS = 40_000;

  /** A node of either site. */
  public record Target(
      NodeId id,
      String name,
      Supplier<SimulatedProcess> process,
      BooleanSupplier isLeader,
      Runnable powerLoss,
      Supplier<SimulatedDisk> dataDisk,
      Runnable start) {
    public static List<Target> listTargets(SimulatedCluster cluster, int partition) {
      return cluster.getNodes().stream()
          .filter(node -> node.getConfig().partition() == partition)
          .map(
              node ->
                  new Target(
                      node.getConfig().id(),
                      node.getName(),
                      node::getProcess,
                      () -> cluster.findLeader(partition).filter(node::equals).isPresent(),
                      node::losePower,
                      node::getDataDisk,
                      node::startIfDown))
          .toList();
    }

    public static List<Target> listTargets(SimulatedSite site) {
      return site.nodes().stream()
          .map(
              node ->
                  new Target(
                      node.getId(),
                      node.getName(),
                      node::getProcess,
                      () -> site.findLeader().filter(node::equals).isPresent(),
                      node::losePower,
                      node::getDataDisk,
                      node::startIfDown))
          .toList();
    }
  }

  private enum Kind {
    LEADER_CRASH,
    LEADER_PAUSE,
    NODE_CRASH,
    DISK_LOSS,
    MACHINE_POWER_LOSS,
    STAGE_CRASH,
    SITE_PAUSE,
    SITE_POWER_LOSS,
    LINK_CUT,
    ONE_WAY_CUT,
    LINK_LOSS
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private int activeCount;

  public SiteFaults(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.createRandom();
  }

  /**
   * Schedules one random fault of either site, which starts within {@code maxDelay}. {@code second}
   * may be empty.
   */
  public void scheduleFault(List<Target> first, List<Target> second, Duration maxDelay) {
    activeCount++;
    boolean hitsFirst = second.isEmpty() || random.nextBoolean();
    Kind drawn = Draws.drawElement(random, List.of(Kind.values()));
    // Two lost disks of one stage can be the only ones with the stable checkpoint.
    Kind kind = drawn == Kind.DISK_LOSS && activeCount > 1 ? Kind.NODE_CRASH : drawn;
    Duration delay =
        Duration.ofNanos(
            1000L * Draws.drawLogUniform(random, 100, (int) (maxDelay.toNanos() / 1000)));
    simulation.schedule(
        delay,
        () -> {
          List<Target> site = hitsFirst ? first : second;
          LOG.info("{} at the site of {}", kind, site.getFirst().name());
          Runnable end = startFault(kind, site, hitsFirst ? second : first);
          simulation.schedule(
              Duration.ofMillis(
                  Draws.drawLogUniform(
                      random, 10, kind == Kind.LINK_CUT ? MAX_CUT_MS : MAX_DURATION_MS)),
              () -> {
                LOG.info("{} ends", kind);
                end.run();
                activeCount--;
              });
        });
  }

  public void awaitEnd() {
    simulation.runUntil(() -> activeCount == 0, Duration.ofMinutes(1));
  }

  /** Sets the loss from each of {@code sources} to each of {@code targets}. */
  public void setLoss(List<String> sources, List<String> targets, double probability) {
    sources.forEach(
        source ->
            targets.forEach(
                target -> simulation.getNetwork().setLinkLoss(source, target, probability)));
  }

  public void setLossBothWays(List<String> first, List<String> second, double probability) {
    setLoss(first, second, probability);
    setLoss(second, first, probability);
  }

  /** Returns the action that ends it. */
  private Runnable startFault(Kind kind, List<Target> site, List<Target> otherSite) {
    NodeId drawn = Draws.drawElement(random, NodeId.ALL.subList(NodeId.GROUP_SIZE, NodeId.COUNT));
    List<String> names = site.stream().map(Target::name).toList();
    List<String> otherNames = otherSite.stream().map(Target::name).toList();
    List<Target> targets =
        site.stream()
            .filter(
                target ->
                    switch (kind) {
                      case LEADER_CRASH, LEADER_PAUSE -> target.isLeader().getAsBoolean();
                      case NODE_CRASH, DISK_LOSS -> target.id().equals(drawn);
                      case MACHINE_POWER_LOSS -> target.id().replicaIndex() == drawn.replicaIndex();
                      case STAGE_CRASH -> target.id().role() == drawn.role();
                      default -> true;
                    })
            .toList();
    switch (kind) {
      case LEADER_CRASH, NODE_CRASH, STAGE_CRASH ->
          targets.forEach(target -> target.process().get().crash());
      case MACHINE_POWER_LOSS, SITE_POWER_LOSS ->
          targets.forEach(target -> target.powerLoss().run());
      case DISK_LOSS ->
          targets.forEach(
              target -> {
                target.powerLoss().run();
                target.dataDisk().get().erase();
              });
      case LEADER_PAUSE, SITE_PAUSE -> {
        List<SimulatedProcess> processes =
            targets.stream().map(target -> target.process().get()).toList();
        processes.forEach(SimulatedProcess::pause);
        return () -> processes.forEach(SimulatedProcess::resume);
      }
      case LINK_CUT, ONE_WAY_CUT, LINK_LOSS -> {
        setLoss(names, otherNames, kind == Kind.LINK_LOSS ? 0.2 : 1);
        setLoss(otherNames, names, kind == Kind.LINK_CUT ? 1 : 0);
        return () -> setLossBothWays(names, otherNames, 0);
      }
    }
    return () -> targets.forEach(target -> target.start().run());
  }
}
