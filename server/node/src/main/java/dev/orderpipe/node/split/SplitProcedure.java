package dev.orderpipe.node.split;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.ChildSite;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import dev.orderpipe.protocol.slot.SplitMessage.SplitAction;
import dev.orderpipe.protocol.slot.SplitMessage.SplitCommand;
import dev.orderpipe.protocol.slot.SplitMessage.SplitStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The steps of {@code orderpipe split}. Each iteration reads the logs again and takes one step, so
 * any number of commands may run, die and be repeated. Blocking.
 */
public final class SplitProcedure {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The command's side effects on its own machine. */
  public interface Listener {
    /** Returns the child's addresses at the local site, and then at the standby if there is one. */
    List<ChildSite> placeChild(ClusterConfig config, @Nullable Standby standby) throws IOException;

    /**
     * Precedes every step of {@code plan}. A repeated command passes it to {@link #splitPartition}.
     */
    void onPlan(SplitPlan plan) throws IOException;

    /** Returns {@code config} with the splits that the nodes report. */
    SplitLayout updateLayout(ClusterConfig config) throws IOException;

    /** Names what the command waits for, whenever that changes. */
    void onWait(String cause);
  }

  /** The parent's nodes at the standby site. */
  public record Standby(Site site, int supervisorPort) {}

  /** Ends an iteration that cannot take a step yet. */
  private static final class NotReadyException extends Exception {
    private static final long serialVersionUID = 1;

    NotReadyException(String cause) {
      super(cause, null, false, false);
    }
  }

  private interface Step {
    void runStep() throws IOException, NotReadyException;
  }

  private final SplitClient client;
  private final Listener listener;
  private final int parent;
  private SplitLayout layout;
  private SplitPlan plan = SplitPlan.NONE;

  /** Whether this command has seen {@code plan} pending, so that it must not replace it. */
  private boolean hasJoinedPlan;

  public SplitProcedure(SplitClient client, ClusterConfig config, int parent, Listener listener) {
    this.client = client;
    layout = new SplitLayout(config, SplitPlan.NONE);
    this.parent = parent;
    this.listener = listener;
  }

  /**
   * Returns once both halves decide.
   *
   * @param interrupted the plan of an earlier command that did not return, or {@link
   *     SplitPlan#NONE}
   */
  public Split splitPartition(SplitPlan interrupted, Duration timeout) throws IOException {
    plan = interrupted.parent() == parent ? interrupted : SplitPlan.NONE;
    repeatStep(this::advanceSplit, timeout);
    return layout.config().getPartitionMap().findOrigin(plan.child()).orElseThrow();
  }

  /** Returns false if the partition has no split that can still be cancelled. */
  public boolean cancelSplit(Duration timeout) throws IOException {
    repeatStep(this::advanceCancellation, timeout);
    return plan.exists();
  }

  private void repeatStep(Step step, Duration timeout) throws IOException {
    long deadlineNs = client.getClock().getMonotonicNs() + timeout.toNanos();
    String lastCause = "";
    while (true) {
      layout = listener.updateLayout(layout.config());
      try {
        step.runStep();
        return;
      } catch (NotReadyException e) {
        String cause = String.valueOf(e.getMessage());
        if (client.getClock().getMonotonicNs() >= deadlineNs) {
          throw new SplitException(
              "after %d s, %s. A split that has begun continues; repeat the command to wait for it, or add --cancel"
                  .formatted(timeout.toSeconds(), cause));
        } else if (!cause.equals(lastCause)) {
          listener.onWait(cause);
        }
        lastCause = cause;
      }
      client.pause(POLL_INTERVAL);
    }
  }

  private void advanceSplit() throws IOException, NotReadyException {
    SplitStatus status = queryLeader(parent, plan);
    AttemptState state = plan.exists() ? status.state() : AttemptState.UNKNOWN;
    if (state == AttemptState.COMMITTED) {
      checkChildAnswers();
      return;
    } else if (state == AttemptState.CANCELLED && hasJoinedPlan) {
      throw new SplitException("the split was cancelled, by an operator or a promotion");
    } else if (state == AttemptState.PENDING) {
      hasJoinedPlan = true;
      throw new NotReadyException(describeProgress(status));
    }
    SplitStatus registry = queryPrimary(0, SplitPlan.NONE);
    SplitPlan reserved = registry.reserved();
    if (reserved.exists() && reserved.child() >= layout.config().getPartitionCount()) {
      advanceReservedPlan(reserved);
    }
    reservePlan(registry, status);
    throw new NotReadyException("partition 0 has not reserved a partition number");
  }

  /** Returns only if {@code reserved} is cancelled. It may be that of another parent. */
  private void advanceReservedPlan(SplitPlan reserved) throws IOException, NotReadyException {
    SplitStatus status = queryPrimary(reserved.parent(), reserved);
    if (status.state() == AttemptState.CANCELLED) {
      return;
    } else if (status.state() == AttemptState.COMMITTED) {
      throw new NotReadyException(
          "the addresses of partition " + reserved.child() + " are unknown");
    } else if (reserved.parent() == parent) {
      selectPlan(reserved);
    }
    if (status.state() == AttemptState.PENDING) {
      throw new NotReadyException(describeProgress(status));
    }
    // A restore or a new standby may have changed the sites since the reservation.
    Site standby = querySites(reserved.parent()).standby();
    boolean hasAllSites =
        reserved.findSite(status.siteId()).exists()
            && (!standby.exists() || reserved.findSite(standby.id()).exists());

    sendCommand(
        reserved.parent(),
        status,
        hasAllSites ? SplitAction.PREPARE : SplitAction.CANCEL,
        reserved);
    throw new NotReadyException("partition " + reserved.parent() + " has not logged the plan");
  }

  private void reservePlan(SplitStatus registry, SplitStatus status)
      throws IOException, NotReadyException {
    ClusterConfig config = layout.config();
    // Partition 0 can lose a reservation in a data loss, so each log must confirm the next number.
    for (int partition = 0; partition < config.getPartitionCount(); partition++) {
      SplitStatus other = queryPrimary(partition, SplitPlan.NONE);
      if (other.mapVersion() > config.getPartitionMap().getVersion()) {
        layout =
            new SplitLayout(client.addSplits(config, config.getPartitionCount()), layout.pending());
        throw new NotReadyException("partition " + partition + " has a split that is unknown here");
      } else if (other.pending().exists()) {
        throw new NotReadyException(describeProgress(other));
      }
    }
    HashRange range = config.getPartitionMap().getRange(parent);
    if (range.firstHash() == range.lastHash()
        || config.getPartitionCount() == PartitionMap.MAX_PARTITION_COUNT) {
      throw new SplitException(
          "partition %d has the hashes %s, in a cluster of %d partitions, and cannot be split"
              .formatted(parent, range, config.getPartitionCount()));
    }
    // The time keeps an attempt unique if a data loss has removed its predecessor from the logs.
    long attempt =
        Math.max(
            client.getClock().getEpochMicros(),
            Math.max(registry.reserved().attempt(), status.lastAttempt()) + 1);
    List<ChildSite> sites = listener.placeChild(config, findStandby());
    selectPlan(new SplitPlan(attempt, parent, config.getPartitionCount(), sites));
    sendCommand(0, registry, SplitAction.RESERVE, plan);
  }

  private void advanceCancellation() throws IOException, NotReadyException {
    SplitPlan reserved = queryPrimary(0, SplitPlan.NONE).reserved();
    SplitPlan pending = queryPrimary(parent, SplitPlan.NONE).pending();
    SplitPlan target =
        plan.exists() ? plan : pending.exists() || reserved.parent() != parent ? pending : reserved;
    SplitStatus status = queryPrimary(parent, target);
    if (status.state() == AttemptState.PENDING || status.state() == AttemptState.UNKNOWN) {
      plan = target;
      sendCommand(parent, status, SplitAction.CANCEL, target);
      throw new NotReadyException("partition " + parent + " has not logged the cancellation");
    } else if (status.state() == AttemptState.COMMITTED) {
      plan = SplitPlan.NONE;
    } else if (target.exists() && layout.pending().equals(target)) {
      throw new NotReadyException("the child's nodes have not stopped");
    }
  }

  private void selectPlan(SplitPlan selected) throws IOException {
    if (!selected.equals(plan)) {
      plan = selected;
      listener.onPlan(plan);
    }
  }

  private void checkChildAnswers() throws IOException, NotReadyException {
    if (plan.child() >= layout.config().getPartitionCount()) {
      layout = new SplitLayout(client.addSplits(layout.config(), plan.child()), layout.pending());
      throw new NotReadyException("the addresses of partition " + plan.child() + " are unknown");
    }
    queryLeader(plan.child(), SplitPlan.NONE); // A child answers only after its fork.
  }

  private @Nullable Standby findStandby() throws IOException, NotReadyException {
    Site site = querySites(parent).standby();
    if (!site.exists()) {
      return null;
    }
    return client
        .queryOtherSite(layout.config(), parent, site)
        .map(status -> new Standby(site, status.supervisorPort()))
        .orElseThrow(
            () ->
                new NotReadyException(
                    "the standby of partition "
                        + parent
                        + " does not answer; start it, or run remove-standby"));
  }

  private String describeProgress(SplitStatus status) {
    SplitPlan pending = status.pending();
    for (int index = 0; index < pending.sites().size(); index++) {
      if ((status.followingSites() & 1 << index) == 0) {
        return "the 12 nodes of partition %d on %s do not all follow partition %d"
            .formatted(
                pending.child(),
                pending.sites().get(index).hosts().stream()
                    .distinct()
                    .map(InetAddress::getHostAddress)
                    .collect(Collectors.joining(", ")),
                pending.parent());
      }
    }
    return "partition %d is catching up with partition %d"
        .formatted(pending.child(), pending.parent());
  }

  private SiteMap querySites(int partition) throws IOException, NotReadyException {
    return client
        .querySites(layout.config(), partition)
        .orElseThrow(() -> createSilence(partition));
  }

  private SplitStatus queryPrimary(int partition, SplitPlan queried)
      throws IOException, NotReadyException {
    SplitStatus status = queryLeader(partition, queried);
    if (!status.deciding()) {
      throw new SplitException(
          "partition "
              + partition
              + " is not the primary at this site; run the command at the site that is");
    }
    return status;
  }

  private SplitStatus queryLeader(int partition, SplitPlan queried)
      throws IOException, NotReadyException {
    ClusterConfig config = layout.config();
    if (partition >= config.getPartitionCount()) {
      throw new NotReadyException("the addresses of partition " + partition + " are unknown");
    }
    return client
        .sendToLeader(
            config, partition, new SplitCommand(config.getSiteId(), 0, SplitAction.QUERY, queried))
        .orElseThrow(() -> createSilence(partition));
  }

  private void sendCommand(
      int partition, SplitStatus status, SplitAction action, SplitPlan argument)
      throws IOException {
    client.sendToLeader(
        layout.config(),
        partition,
        new SplitCommand(status.siteId(), status.version(), action, argument));
  }

  private static NotReadyException createSilence(int partition) {
    return new NotReadyException("partition " + partition + " has no leader that answers");
  }
}
