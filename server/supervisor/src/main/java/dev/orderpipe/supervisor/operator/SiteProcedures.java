package dev.orderpipe.supervisor.operator;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.site.SiteOperation;
import dev.orderpipe.node.site.SiteOperation.Plan;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.slot.SiteMessage.Action;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.sequencer.site.SitePolicy;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The operator's procedures of docs/operating/standby.md at the site of {@code cluster}. Each is
 * safe to repeat.
 */
public record SiteProcedures(Cluster cluster, Duration timeout) {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  /** A standby that has reported within this time counts as running. */
  private static final long MAX_SILENCE_MILLIS = 1000;

  /** Registers {@code standby} in every partition, in place of one that does not follow. */
  public void addStandby(ClusterConfig standby) throws IOException {
    for (Status status : queryPrimary()) {
      if (status.map().standby().exists() && status.silenceMillis() < MAX_SILENCE_MILLIS) {
        throw CommandException.forFailure(
            "%s already has a running standby; stop that, or run: orderpipe remove-standby %<s"
                .formatted(getPath()));
      }
    }
    runPlan(
        Plan.addStandby(standby),
        "has not registered the standby, which it does not do during a split");
  }

  public void removeStandby() throws IOException {
    queryPrimary();
    runPlan(Plan.removeStandby(), "has not removed its standby");
  }

  /** A {@code maxLag} of 0 removes the limit. */
  public void limitLag(Duration maxLag) throws IOException {
    List<Status> statuses = queryPrimary();
    for (int partition = 0; partition < statuses.size() && maxLag.isPositive(); partition++) {
      Status status = statuses.get(partition);
      if (!status.map().standby().exists()
          || status.silenceMillis() >= MAX_SILENCE_MILLIS
          || status.lagMillis() > maxLag.toMillis()) {
        throw createFailure(partition, "would refuse requests at once: " + describeStandby(status));
      }
    }
    runPlan(Plan.limitLag(Math.toIntExact(maxLag.toMillis())), "has not set the limit");
  }

  /** Makes {@code target} the primary without a loss, and returns its statuses by partition. */
  public List<Status> switchOver(Cluster target) throws IOException {
    long targetId = target.config().getSiteId();
    List<Status> statuses = queryStatuses();
    for (int partition = 0; partition < statuses.size(); partition++) {
      Status status = statuses.get(partition);
      if (status.map().getOtherSite(status.siteId()).id() != targetId
          || status.getRole() == SiteRole.SUPERSEDED
          || status.getRole() == SiteRole.REMOVED) {
        throw CommandException.forBadInput(
            "%s is not the standby of %s in partition %d"
                .formatted(target.directory().path(), getPath(), partition));
      }
    }
    // Sealing only some partitions would leave the cluster divided between the sites.
    SiteProcedures successor = new SiteProcedures(target, timeout);
    successor.runPlan(Plan.waitUntil(Status::available), "is not ready, so nothing was changed");
    runPlan(
        Plan.waitUntil(
            status ->
                status.getRole() != SiteRole.PRIMARY
                    || (status.silenceMillis() < MAX_SILENCE_MILLIS
                        && status.lagMillis() <= SitePolicy.MAX_SWITCHOVER_LAG_MILLIS)),
        "cannot switch over, so nothing was changed");
    runPlan(Plan.seal(), "is not sealed; repeat the command");
    return successor.runPlan(
        Plan.waitUntil(status -> status.getRole() == SiteRole.PRIMARY && status.available()),
        "has not taken over from the sealed site; see docs/operating/standby.md");
  }

  /** Makes this site the primary without the other one, and returns its statuses by partition. */
  public List<Status> promote() throws IOException {
    List<Status> statuses = queryStatuses();
    for (int partition = 0; partition < statuses.size(); partition++) {
      SiteMap map = statuses.get(partition).map();
      if (statuses.get(partition).getRole() == SiteRole.REMOVED || !map.primary().exists()) {
        throw CommandException.forBadInput(
            "%s is not a standby site in partition %d".formatted(getPath(), partition));
      }
    }
    return runPlan(
        Plan.promote(),
        "is not promoted. A sealed or superseded site is promoted only while the other one is"
            + " stopped, and a site that the primary has removed or replaced is not promoted");
  }

  public void reconcile(boolean admitsOnlyOperators) throws IOException {
    queryPrimary();
    runPlan(
        admitsOnlyOperators ? Plan.admitOperators() : Plan.admitAll(), "has not lifted the block");
  }

  private List<Status> queryPrimary() throws IOException {
    List<Status> statuses = queryStatuses();
    for (int partition = 0; partition < statuses.size(); partition++) {
      if (statuses.get(partition).getRole() != SiteRole.PRIMARY) {
        throw createFailure(
            partition, "is not the primary: its role is " + statuses.get(partition).getRole());
      }
    }
    return statuses;
  }

  private List<Status> queryStatuses() throws IOException {
    return new SiteProcedures(cluster, Collections.min(List.of(timeout, QUERY_TIMEOUT)))
        .runPlan(Plan.waitUntil(_ -> true), "does not answer");
  }

  /**
   * Also covers the partitions of splits that the configuration lacks, or that commit meanwhile.
   */
  private List<Status> runPlan(Plan plan, String failure) throws IOException {
    ClusterConfig config = cluster.config();
    while (true) {
      List<Status> statuses = runPlanOnce(config, plan, failure);
      int mapVersion = statuses.stream().mapToInt(Status::mapVersion).max().orElseThrow();
      if (mapVersion <= config.getPartitionMap().getVersion()) {
        return statuses;
      } else if (plan.action() == Action.ADD_STANDBY) {
        throw CommandException.forFailure(
            "a split has added a partition meanwhile; repeat the command");
      }
      config = new Cluster(cluster.directory(), config).awaitMapVersion(mapVersion).config();
    }
  }

  private List<Status> runPlanOnce(ClusterConfig config, Plan plan, String failure)
      throws IOException {
    KeySource key = cluster.directory().getKeyFiles().readClientKey(Principals.OPERATOR);
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      SiteOperation operation = new SiteOperation(environment, config, key, plan);
      long deadlineNs = System.nanoTime() + timeout.toNanos();
      while (!operation.isFinished() && System.nanoTime() - deadlineNs < 0) {
        environment.runCycle(operation);
      }
      int pending = operation.findPendingPartition();
      if (pending >= 0) {
        throw createFailure(
            pending,
            "%s (after %d s: %s)"
                .formatted(
                    failure,
                    timeout.toSeconds(),
                    operation
                        .findStatus(pending)
                        .map(SiteProcedures::describeStatus)
                        .orElse("no leader answers")));
      }
      return IntStream.range(0, config.getPartitionCount())
          .mapToObj(partition -> operation.findStatus(partition).orElseThrow())
          .toList();
    }
  }

  private static String describeStatus(Status status) {
    return "its role is "
        + status.getRole()
        + (status.available() ? "" : ", a group lacks a majority")
        + (status.getRole() == SiteRole.PRIMARY ? ", and " + describeStandby(status) : "");
  }

  private static String describeStandby(Status status) {
    if (!status.map().standby().exists()) {
      return "it has no standby";
    }
    return status.silenceMillis() < MAX_SILENCE_MILLIS
        ? "its standby is " + status.lagMillis() + " ms behind"
        : "its standby does not follow";
  }

  private CommandException createFailure(int partition, String predicate) {
    return CommandException.forFailure(
        "partition " + partition + " of " + getPath() + " " + predicate);
  }

  private Path getPath() {
    return cluster.directory().path();
  }
}
