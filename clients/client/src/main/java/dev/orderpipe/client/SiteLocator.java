package dev.orderpipe.client;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SiteMessage.MapRequest;
import dev.orderpipe.protocol.transport.SlotChannel;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the transport of one partition at the primary site. It sends nothing unless a status shows
 * that the cluster has sites, and then asks both, because either may be lost.
 */
final class SiteLocator {
  /** Reacts to a newer map, after the transport has moved to its primary. */
  interface Listener {
    void onMapChanged(SiteMap previous, SiteMap current);
  }

  private static final Logger LOG = LoggerFactory.getLogger(SiteLocator.class);
  private static final long URGENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final SlotChannel channel;
  private final int principal;
  private final Listener listener;
  private volatile SiteMap map = SiteMap.INITIAL;
  private long standbySequence;
  private long lastRequestNs = -IDLE_INTERVAL_NS;
  private int nextReplicaIndex;

  SiteLocator(SlotChannel channel, int principal, Listener listener) {
    this.channel = channel;
    this.principal = principal;
    this.listener = listener;
  }

  SiteMap getMap() {
    return map;
  }

  /**
   * Returns a sequence number through which a promotion of the standby loses nothing, if there is
   * one.
   */
  long getStandbySequence() {
    return map.standby().exists() ? standbySequence : DecisionJournal.NO_STANDBY;
  }

  /**
   * Returns whether {@code status} is that of the known timeline's primary. Asks its sender for a
   * differing map.
   */
  boolean checkStatus(NodeId sequencer, SessionStatusDecoder status, long nowNs) {
    if (status.siteMapVersion() != map.version() && nowNs - lastRequestNs >= URGENT_INTERVAL_NS) {
      lastRequestNs = nowNs;
      channel.sendMessage(new MapRequest(), principal, channel.getAddress(sequencer));
    }
    boolean mayBeStandby = map.version() == 0 && status.siteMapVersion() != 0;
    return !mayBeStandby && Timeline.getGeneration(status.view()) == map.timeline().getGeneration();
  }

  /** {@code isOverdue} is whether an answer is late, as it is at a sealed or lost site. */
  void requestMapIfDue(boolean isOverdue, long nowNs) {
    if (map.standby().exists()
        && nowNs - lastRequestNs >= (isOverdue ? URGENT_INTERVAL_NS : IDLE_INTERVAL_NS)) {
      lastRequestNs = nowNs;
      nextReplicaIndex = (nextReplicaIndex + 1) % NodeId.GROUP_SIZE;
      channel.sendMessage(
          new MapRequest(),
          principal,
          channel.getAddress(NodeId.of(Role.SEQUENCER, nextReplicaIndex)));
      channel.sendMessage(
          new MapRequest(), principal, map.standby().getSequencerAddress(nextReplicaIndex));
    }
  }

  void onMapUpdate(SiteMap received, long receivedSequence) {
    if (received.isNewerThan(map)) {
      SiteMap previous = map;
      map = received;
      standbySequence = map.timeline().equals(previous.timeline()) ? standbySequence : 0;
      if (!map.isPrimary(channel.getSiteId())) {
        LOG.info(
            "The primary site of timeline {} is at {}",
            map.timeline(),
            map.primary().getSequencerAddress(0));
        channel.moveToSite(map.primary());
      }
      listener.onMapChanged(previous, map);
    }
    if (received.timeline().equals(map.timeline())) {
      standbySequence = Math.max(standbySequence, receivedSequence);
    }
  }
}
