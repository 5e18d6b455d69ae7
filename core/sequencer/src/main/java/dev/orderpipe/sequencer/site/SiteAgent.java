package dev.orderpipe.sequencer.site;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.slot.SiteMessage;
import dev.orderpipe.protocol.slot.SiteMessage.Action;
import dev.orderpipe.protocol.slot.SiteMessage.Command;
import dev.orderpipe.protocol.slot.SiteMessage.MapRequest;
import dev.orderpipe.protocol.slot.SiteMessage.MapUpdate;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SplitMessage;
import dev.orderpipe.protocol.transport.SlotChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One sequencer's contact with the other site and with the clients that look for the primary. It
 * logs nothing: a leader's {@link SitePolicy} or {@link Learner} acts on what it has received.
 */
public final class SiteAgent implements SlotChannel.SiteListener {
  /** The standby fetches what a status announces, so this interval adds to its lag. */
  private static final long BUSY_STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long IDLE_STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private final NodeId self;
  private final SlotChannel channel;
  private final ReplicatedLog log;
  private final SequencerState committed;
  private final ClusterMonitor monitor;
  private final SplitAgent splits;
  private final Clock clock;
  private final Metrics metrics;
  private final AtomicLong lagMillis;
  private final AtomicLong peakLagMillis;

  /** The newest map that any site is known to have committed. */
  private SiteMap newestMap = SiteMap.INITIAL;

  private @Nullable SiteMap publishedMap;
  private LagMeter lag;
  private @Nullable Status remote;
  private long remoteNs;
  private @Nullable Command command;
  private boolean isCaughtUp;
  private long sentSequence;
  private long sentNs;

  public SiteAgent(
      NodeId self,
      SlotChannel channel,
      ReplicatedLog log,
      SequencerState committed,
      ClusterMonitor monitor,
      SplitAgent splits,
      Environment environment) {
    this.splits = splits;
    this.self = self;
    this.channel = channel;
    this.log = log;
    this.committed = committed;
    this.monitor = monitor;
    clock = environment.getClock();
    metrics = environment.getMetrics();
    SiteMetrics.NAMES.forEach(metrics::register);
    lagMillis = metrics.register(SiteMetrics.LAG_MILLIS);
    peakLagMillis = metrics.register(SiteMetrics.PEAK_LAG_MILLIS);
    remoteNs = clock.getMonotonicNs();
    lag = new LagMeter(remoteNs);
    channel.setSiteListener(this);
  }

  /** Is called at each heartbeat. */
  public void runTick(boolean caughtUp, long nowNs) {
    isCaughtUp = caughtUp;
    adoptMap(getCommittedMap());
    if (!getOtherSite().exists()) {
      lagMillis.set(0);
      peakLagMillis.set(0);
      return;
    }
    lagMillis.set(measureLagMillis(nowNs));
    peakLagMillis.set(lag.updatePeak(lagMillis.get(), nowNs));
    long intervalNs =
        sentSequence == committed.getLastSequence()
            ? IDLE_STATUS_INTERVAL_NS
            : BUSY_STATUS_INTERVAL_NS;
    if (log.isLeader() && nowNs - sentNs >= intervalNs) {
      sentNs = nowNs;
      sentSequence = committed.getLastSequence();
      sendToSequencers(createStatus(nowNs), getOtherSite());
    }
  }

  /** Returns whether the primary must refuse requests, because its standby is too far behind. */
  public boolean exceedsLagLimit() {
    int maxLagMillis = getCommittedMap().maxLagMillis();
    return maxLagMillis > 0 && lagMillis.get() > maxLagMillis && committed.getSites().isDeciding();
  }

  /**
   * Returns the newest version that a standby and a pending child support; 0 while one is silent.
   */
  public int getStandbyMaxVersion() {
    if (!getOtherSite().exists()) {
      return splits.getChildMaxVersion();
    }
    Status status = findRecentStatus();
    return status == null ? 0 : Math.min(status.maxVersion(), splits.getChildMaxVersion());
  }

  @Override
  public void onSiteMessage(SiteMessage message, int principal, InetSocketAddress source) {
    if (committed.getSites().isUnforkedChild() && !(message instanceof SplitMessage)) {
      return;
    }
    long nowNs = clock.getMonotonicNs();
    adoptMap(getCommittedMap());
    switch (message) {
      case MapRequest _ ->
          channel.sendMessage(new MapUpdate(newestMap, getStandbySequence()), principal, source);
      case MapUpdate(SiteMap map, _) -> adoptMap(map);
      case SplitMessage split -> splits.onMessage(split, principal, source, isCaughtUp);
      case Status status -> onStatus(status, source, nowNs);
      case Command received -> {
        if (received.siteId() == getSiteId() && isCaughtUp) {
          command = log.isLeader() && received.action() != Action.QUERY ? received : command;
          channel.sendMessage(createStatus(nowNs), principal, source);
        }
      }
    }
  }

  private void onStatus(Status status, InetSocketAddress source, long nowNs) {
    if (status.map().timeline().id() > newestMap.timeline().id()) {
      // The local leader, which must stop, may be cut off from the sender.
      sendToSequencers(new MapUpdate(status.map(), 0), getLocalSite());
    }
    adoptMap(status.map());
    if (newestMap.isNewerThan(status.map())) {
      channel.sendMessage(new MapUpdate(newestMap, 0), SlotDatagram.NODES, source);
    }
    boolean isCurrent = remote == null || !remote.map().isNewerThan(status.map());
    if (status.siteId() == getOtherSite().id() && isCurrent) {
      remote = status;
      remoteNs = nowNs;
    }
  }

  private void adoptMap(SiteMap map) {
    splits.publishSplits();
    if (committed.getSites().isUnforkedChild()) {
      return; // The map has the parent's nodes.
    }
    if (map.isNewerThan(newestMap)) {
      boolean keepsSites =
          map.primary().id() == newestMap.primary().id()
              && map.standby().id() == newestMap.standby().id();
      if (!keepsSites) {
        remote = null;
        lag = new LagMeter(clock.getMonotonicNs());
      }
      newestMap = map;
      channel.setSiteMap(map);
      publishedMap = null;
    }
    if (!getCommittedMap().equals(publishedMap)) {
      publishMap();
    }
  }

  private void publishMap() {
    SiteMap map = getCommittedMap();
    publishedMap = map;
    metrics
        .register(SiteMetrics.ROLE)
        .set((isRemoved() ? SiteRole.REMOVED : committed.getSites().getRole()).getCode());
    metrics.register(SiteMetrics.TIMELINE_ID).set(map.timeline().id());
    metrics.register(SiteMetrics.ADMISSION).set(map.admission().getCode());
    metrics.register(SiteMetrics.HAS_STANDBY).set(map.standby().exists() ? 1 : 0);
    metrics.register(SiteMetrics.MAX_LAG_MILLIS).set(map.maxLagMillis());
  }

  private long measureLagMillis(long nowNs) {
    long clockMicros = monitor.getClusterClock().getEpochMicros();
    if (!newestMap.isPrimary(getSiteId())) {
      lag.setStandbyTimestamp(committed.getLastTimestampMicros());
      if (remote == null) {
        return lag.computeLagMillis(clockMicros, nowNs);
      } else if (committed.getLastSequence() >= remote.lastSequence()
          && isInRemoteTimeline(remote)) {
        lag.recordCaughtUp(remoteNs);
      }
      return lag.computeLagMillis(
          remote.clockMicros() + TimeUnit.NANOSECONDS.toMicros(nowNs - remoteNs), nowNs);
    }
    if (remote != null && isInRemoteTimeline(remote)) {
      lag.setStandbyTimestamp(remote.lastTimestampMicros());
      if (remote.lastSequence() >= committed.getLastSequence()) {
        lag.recordCaughtUp(nowNs);
      }
    }
    return lag.computeLagMillis(clockMicros, nowNs);
  }

  /** The sequence numbers of another timeline may belong to other records. */
  private boolean isInRemoteTimeline(Status status) {
    return status.map().timeline().id() == getCommittedMap().timeline().id();
  }

  private long getStandbySequence() {
    return remote != null
            && remote.getRole() == SiteRole.STANDBY
            && remote.map().timeline().equals(newestMap.timeline())
        ? remote.lastSequence()
        : 0;
  }

  private Status createStatus(long nowNs) {
    return new Status(
        getSiteId(),
        self.replicaIndex(),
        log.isLeader(),
        monitor.isAvailable(),
        monitor.getCommonMaxVersion(),
        committed.getLastSequence(),
        committed.getLastTimestampMicros(),
        monitor.getClusterClock().getEpochMicros(),
        lagMillis.get(),
        remote != null && isInRemoteTimeline(remote)
            ? TimeUnit.NANOSECONDS.toMillis(nowNs - remoteNs)
            : Long.MAX_VALUE,
        committed.getSplits().getMapVersion(),
        getCommittedMap());
  }

  private void sendToSequencers(SiteMessage message, Site site) {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      channel.sendMessage(message, SlotDatagram.NODES, site.getSequencerAddress(replicaIndex));
    }
  }

  private SiteMap getCommittedMap() {
    return committed.getSites().getMap();
  }

  SplitAgent getSplits() {
    return splits;
  }

  long getSiteId() {
    return channel.getSiteId();
  }

  Site getLocalSite() {
    return splits.getLocalSite();
  }

  Site getOtherSite() {
    return newestMap.getOtherSite(getSiteId());
  }

  long getNewestTimelineId() {
    return newestMap.timeline().id();
  }

  boolean isRemoved() {
    return newestMap.getRole(getSiteId()) == SiteRole.REMOVED;
  }

  long getLagMillis() {
    return lagMillis.get();
  }

  /** Returns the last status of the other site's leader, however old. */
  @Nullable Status findLastStatus() {
    return remote;
  }

  /** Returns null while the other site's leader is silent. */
  @Nullable Status findRecentStatus() {
    return clock.getMonotonicNs() - remoteNs < SILENCE_TIMEOUT_NS ? remote : null;
  }

  /**
   * Takes the operator's last command, unless {@code map} has changed since the operator read it.
   */
  @Nullable Command pollCommand(SiteMap map) {
    Command polled = command;
    command = null;
    return polled != null && polled.expectedVersion() == map.version() ? polled : null;
  }

  /** A command must not wait for a later view, because its operator may have given up by then. */
  public void discardCommand() {
    splits.discardCommand();
    command = null;
  }
}
