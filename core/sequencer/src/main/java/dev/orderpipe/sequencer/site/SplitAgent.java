package dev.orderpipe.sequencer.site;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.SplitState;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.ChildSite;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.slot.SplitMessage;
import dev.orderpipe.protocol.slot.SplitMessage.ChildStatus;
import dev.orderpipe.protocol.slot.SplitMessage.ParentStatus;
import dev.orderpipe.protocol.slot.SplitMessage.SplitAction;
import dev.orderpipe.protocol.slot.SplitMessage.SplitCommand;
import dev.orderpipe.protocol.slot.SplitMessage.SplitRequest;
import dev.orderpipe.protocol.slot.SplitMessage.SplitStatus;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import dev.orderpipe.protocol.transport.SlotChannel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One sequencer's contact with its parent, with its pending child, and with the clients that ask
 * for splits. It logs nothing: a leader's {@link SplitPolicy} or {@link ChildLearner} does.
 */
public final class SplitAgent {
  /** It adds to the delay of the child's requests at the commit. */
  private static final long LOCAL_LAG_LIMIT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long REMOTE_LAG_LIMIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** By site ID, for the pending split. */
  private final Map<Long, ChildTracker> trackers = new HashMap<>();

  private final NodeId self;
  private final int partition;
  private final ClusterConfig config;
  private final SlotChannel channel;
  private final ReplicatedLog log;
  private final SequencerState committed;
  private final ClusterMonitor monitor;
  private final LongConsumer readListener;
  private final Environment environment;
  private List<SplitUpdate> publishedSplits = List.of();
  private long publishedVersion = -1;
  private @Nullable Split missingSplit;
  private long trackedAttempt;
  private @Nullable LoadSampler sampler;
  private @Nullable ParentStatus parentStatus;
  private @Nullable SplitCommand command;

  /** {@code readListener} gets the time whenever a local child is reading the feed. */
  public SplitAgent(
      NodeId self,
      int partition,
      ClusterConfig config,
      SlotChannel channel,
      ReplicatedLog log,
      SequencerState committed,
      ClusterMonitor monitor,
      LongConsumer readListener,
      Environment environment) {
    this.self = self;
    this.partition = partition;
    this.config = config;
    this.channel = channel;
    this.log = log;
    this.committed = committed;
    this.monitor = monitor;
    this.readListener = readListener;
    this.environment = environment;
  }

  /** Is called after {@code committed} has applied the entry. */
  public void onEntry(Buffer payload, int offset, int length) {
    publishSplits();
    if (trackPendingPlan().exists() && sampler != null) {
      sampler.addBatch(payload, offset, length);
    }
  }

  void onMessage(
      SplitMessage message, int principal, InetSocketAddress source, boolean isCaughtUp) {
    if (committed.getSites().isUnforkedChild()) {
      if (message instanceof ParentStatus status
          && (parentStatus == null || status.lastSequence() >= parentStatus.lastSequence())) {
        parentStatus = status;
      }
      return;
    }
    switch (message) {
      case SplitRequest(int child) ->
          findSplit(child).ifPresent(update -> channel.sendMessage(update, principal, source));
      case SplitCommand received when received.siteId() == channel.getSiteId() && isCaughtUp -> {
        command = log.isLeader() && received.action() != SplitAction.QUERY ? received : command;
        channel.sendMessage(createStatus(received.plan().attempt()), principal, source);
      }
      case ChildStatus status -> onChildStatus(status, source);
      default -> {}
    }
  }

  /**
   * Returns a split of this partition that {@code config} has, and the committed log of this
   * primary lacks. Once the log is complete, that split is lost, and the partition must not decide.
   */
  public @Nullable Split findMissingSplit() {
    publishSplits();
    return committed.getSites().isPrimary() ? missingSplit : null;
  }

  /** Lets the feed's threads name the children to subscribers. */
  void publishSplits() {
    SplitState splits = committed.getSplits();
    if (splits.getVersion() != publishedVersion) {
      publishedVersion = splits.getVersion();
      missingSplit =
          splits
              .findLostSplit(config.getPartitionMap(), partition)
              .filter(split -> !config.isPendingChild(split.child()))
              .orElse(null);
      publishedSplits =
          splits.listSplits().stream()
              .map(split -> findSplit(split.child()).orElse(new SplitUpdate(split, Site.NONE)))
              .toList();
    }
    channel.setSplits(publishedSplits, committed.getLastSequence());
  }

  /** Only {@code config} has the addresses of a site that was created after the split. */
  private Optional<SplitUpdate> findSplit(int child) {
    Optional<Split> configured =
        child < config.getPartitionCount() && !config.isPendingChild(child)
            ? config.getPartitionMap().findOrigin(child)
            : Optional.empty();
    long siteId = channel.getSiteId();
    return configured
        .map(
            split ->
                new SplitUpdate(
                    split, new Site(siteId, config.partitions().get(child).nodeAddresses())))
        .or(
            () ->
                committed
                    .getSplits()
                    .findFork(child)
                    .map(fork -> new SplitUpdate(fork.split(), fork.plan().findSite(siteId))))
        .filter(update -> update.childSite().exists());
  }

  private void onChildStatus(ChildStatus status, InetSocketAddress source) {
    long nowNs = environment.getClock().getMonotonicNs();
    ChildTracker tracker =
        trackPendingPlan().attempt() == status.attempt() ? trackers.get(status.siteId()) : null;
    if (tracker != null) {
      tracker.recordStatus(status, log.getCommitIndex(), nowNs);
    }
    if (status.siteId() == channel.getSiteId()) {
      readListener.accept(nowNs);
      // Followers answer too, because the child may not know the leader's address.
      int leaderReplicaIndex =
          log.getLeaderReplicaIndex() == ReplicatedLog.NO_LEADER
              ? self.replicaIndex()
              : log.getLeaderReplicaIndex();
      channel.sendToPartition(
          status.child(),
          new ParentStatus(getLocalSite(), leaderReplicaIndex, committed.getLastSequence()),
          source);
    }
  }

  private SplitPlan trackPendingPlan() {
    SplitPlan plan = committed.getSplits().getPendingPlan();
    if (plan.attempt() != trackedAttempt) {
      trackedAttempt = plan.attempt();
      trackers.clear();
      if (plan.exists()) {
        try (Worker worker =
            environment.createWorker("split-warm-up", Environment.Priority.BACKGROUND)) {
          worker.submit(new SplitWarmUp(plan));
        }
        var _ = findSplit(plan.child()); // Links its lambdas, which takes 5 ms, before the commit.
      }
      for (ChildSite site : plan.sites()) {
        boolean isLocal = site.siteId() == channel.getSiteId();
        trackers.put(
            site.siteId(), new ChildTracker(isLocal ? LOCAL_LAG_LIMIT_NS : REMOTE_LAG_LIMIT_NS));
      }
      sampler =
          plan.exists() && !committed.getSites().isUnforkedChild()
              ? new LoadSampler(environment.getRandom().nextLong())
              : null;
    }
    return plan;
  }

  private SplitStatus createStatus(long queriedAttempt) {
    SplitState splits = committed.getSplits();
    List<ChildSite> sites = trackPendingPlan().sites();
    long nowNs = environment.getClock().getMonotonicNs();
    int followingSites = 0;
    for (int index = 0; index < sites.size(); index++) {
      followingSites |= getTracker(sites.get(index).siteId()).isFollowing(nowNs) ? 1 << index : 0;
    }
    return new SplitStatus(
        channel.getSiteId(),
        log.isLeader(),
        committed.getSites().isDeciding(),
        splits.getVersion(),
        splits.getMapVersion(),
        splits.getReservedPlan(),
        splits.getPendingPlan(),
        splits.getLastAttempt(),
        queriedAttempt,
        splits.getAttemptState(queriedAttempt),
        followingSites,
        config.replacement().supervisorPort());
  }

  /**
   * Sends to the parent's sequencers at this site, and with {@code toAllSites} at the other one.
   */
  void sendChildStatus(boolean toAllSites) {
    SplitPlan plan = committed.getSplits().getPendingPlan();
    ChildStatus status =
        new ChildStatus(
            channel.getSiteId(),
            plan.attempt(),
            plan.child(),
            NodeId.ALL.stream().allMatch(node -> monitor.getCondition(node) == NodeCondition.LIVE),
            monitor.getCommonMaxVersion(),
            log.getCommitIndex(),
            monitor.getPipelineIndex());
    Site otherSite = committed.getSites().getMap().getOtherSite(channel.getSiteId());
    for (NodeId sequencer : NodeId.getGroup(Role.SEQUENCER)) {
      channel.sendToPartition(
          plan.parent(),
          status,
          parentStatus == null
              ? config.partitions().get(plan.parent()).getAddress(sequencer)
              : parentStatus.parentSite().getSequencerAddress(sequencer.replicaIndex()));
      if (toAllSites && otherSite.exists()) {
        channel.sendToPartition(
            plan.parent(), status, otherSite.getSequencerAddress(sequencer.replicaIndex()));
      }
    }
  }

  /** Returns the newest status of the parent, however old. */
  @Nullable ParentStatus findParentStatus() {
    return parentStatus;
  }

  /** Returns the newest version that the nodes of a pending child support at all sites. */
  int getChildMaxVersion() {
    long nowNs = environment.getClock().getMonotonicNs();
    return listTrackers().stream()
        .mapToInt(tracker -> tracker.getMaxVersion(nowNs))
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /**
   * Returns the boundary once the child of the committed {@code plan} is ready at all sites, and
   * the local one has committed {@code minIndex}.
   */
  OptionalLong selectBoundaryIfReady(SplitPlan plan, HashRange range, long minIndex) {
    long nowNs = environment.getClock().getMonotonicNs();
    return trackPendingPlan().equals(plan)
            && sampler != null
            && listTrackers().stream().allMatch(tracker -> tracker.isReady(nowNs))
            && getTracker(channel.getSiteId()).getCommitIndex() >= minIndex
        ? OptionalLong.of(sampler.selectBoundary(range))
        : OptionalLong.empty();
  }

  /** Omits a standby that was removed after the split was prepared. */
  private List<ChildTracker> listTrackers() {
    return trackPendingPlan().exists()
        ? listSiteIds(committed.getSites().getMap()).stream().map(this::getTracker).toList()
        : List.of();
  }

  /** Returns the sites that need a child, starting with this one. */
  List<Long> listSiteIds(SiteMap map) {
    Site other = map.getOtherSite(channel.getSiteId());
    return other.exists() ? List.of(channel.getSiteId(), other.id()) : List.of(channel.getSiteId());
  }

  private ChildTracker getTracker(long siteId) {
    return Objects.requireNonNull(trackers.get(siteId), "the pending plan names every site");
  }

  /** Returns the local site with the current addresses of its slots. */
  Site getLocalSite() {
    return new Site(channel.getSiteId(), NodeId.ALL.stream().map(channel::getAddress).toList());
  }

  long getLastIndex() {
    return log.getLastIndex();
  }

  /** Takes the operator's last command, unless that expects another {@code version}. */
  @Nullable SplitCommand pollCommand(long version) {
    SplitCommand polled = command;
    command = null;
    return polled != null && polled.expectedVersion() == version ? polled : null;
  }

  void discardCommand() {
    command = null;
  }
}
