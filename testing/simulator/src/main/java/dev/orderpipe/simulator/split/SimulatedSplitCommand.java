package dev.orderpipe.simulator.split;

import dev.orderpipe.node.split.SplitClient;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.node.split.SplitProcedure;
import dev.orderpipe.node.split.SplitProcedure.Standby;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.ChildSite;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the production {@link SplitProcedure} for one parent, each time in a new process. */
public final class SimulatedSplitCommand implements SplitProcedure.Listener {
  public static final String PROCESS_NAME = "split-command";

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedSplitCommand.class);

  private final Simulation simulation;
  private final SplitSites sites;
  private final int parent;
  private @Nullable SimulatedProcess process;
  private @Nullable SplitClient client;

  /** The content of the file that outlives the process. */
  private SplitPlan requestedPlan = SplitPlan.NONE;

  /** Unwinds the procedure of a crashed process. */
  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public SimulatedSplitCommand(Simulation simulation, SplitSites sites, int parent) {
    this.simulation = simulation;
    this.sites = sites;
    this.parent = parent;
  }

  /** Returns null between runs. */
  public @Nullable SimulatedProcess findProcess() {
    return process != null && process.isAlive() ? process : null;
  }

  /** Returns false if the process crashed first. */
  public boolean trySplit() throws IOException {
    try {
      startProcedure().splitPartition(requestedPlan, TIMEOUT);
      return true;
    } catch (Crash _) {
      return false;
    } finally {
      Objects.requireNonNull(process).crash();
    }
  }

  /** Returns false if the process crashed first, or if there was nothing to cancel. */
  public boolean tryCancel() throws IOException {
    try {
      return startProcedure().cancelSplit(TIMEOUT);
    } catch (Crash _) {
      return false;
    } finally {
      Objects.requireNonNull(process).crash();
    }
  }

  private SplitProcedure startProcedure() {
    SimulatedProcess started = simulation.createProcess(PROCESS_NAME);
    process = started;
    client =
        sites.createClient(
            started,
            () -> {
              if (!started.isAlive()) {
                throw new Crash();
              }
            });
    return new SplitProcedure(client, sites.getStaleConfig(), parent, this);
  }

  @Override
  public List<ChildSite> placeChild(ClusterConfig config, @Nullable Standby standby) {
    int child = config.getPartitionCount();
    ChildSite local = createSite(config.getSiteId(), config.clusterId(), child);
    return standby == null
        ? List.of(local)
        : List.of(local, createSite(standby.site().id(), config.clusterId(), child));
  }

  private static ChildSite createSite(long siteId, long clusterId, int child) {
    List<InetAddress> hosts =
        IntStream.rangeClosed(1, NodeId.GROUP_SIZE)
            .mapToObj(
                host ->
                    InetAddress.ofLiteral(
                        "127.%d.%d.%d".formatted(child, siteId == clusterId ? 0 : 1, host)))
            .toList();
    return new ChildSite(siteId, hosts, /* basePort= */ 9200);
  }

  @Override
  public void onPlan(SplitPlan plan) {
    requestedPlan = plan;
  }

  @Override
  public SplitLayout updateLayout(ClusterConfig config) throws IOException {
    sites.updateChildren();
    return Objects.requireNonNull(client).discoverSplits(config);
  }

  @Override
  public void onWait(String cause) {
    LOG.info("The split of partition {} waits: {}", parent, cause);
  }
}
