package dev.orderpipe.sequencer;

import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.health.LossProber;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DiskSpaceMonitor;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.sequencer.session.ClientEndpoint;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's periodic work: it assesses the cluster, and informs peers, replicas and clients. */
final class Heartbeat {
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeat.class);
  private static final long BUSY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long IDLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Applies while the partition is available and nothing commits. A change is sent at once. */
  private static final long IDLE_CLUSTER_STATE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Clock clock;
  private final Announcer announcer;
  private final ClusterMonitor monitor;
  private final LossProber lossProber;
  private final DiskSpaceMonitor diskSpace;
  private boolean wasAuditRecordAtLimit;
  private final ClientEndpoint clients;
  private long lastTickNs;
  private long nextTickNs;
  private long lastClusterStateNs;
  private long nextClusterStateNs;
  private boolean available;

  Heartbeat(
      Clock clock,
      Announcer announcer,
      ClusterMonitor monitor,
      LossProber lossProber,
      DiskSpaceMonitor diskSpace,
      ClientEndpoint clients) {
    this.clock = clock;
    this.announcer = announcer;
    this.monitor = monitor;
    this.lossProber = lossProber;
    this.diskSpace = diskSpace;
    this.clients = clients;
  }

  long getNextTickNs() {
    return nextTickNs;
  }

  boolean isAvailable() {
    return available;
  }

  /** Selects the shorter interval for the next tick. */
  void markBusy() {
    nextTickNs = Math.min(nextTickNs, lastTickNs + BUSY_INTERVAL_NS);
    nextClusterStateNs = Math.min(nextClusterStateNs, lastClusterStateNs + IDLE_INTERVAL_NS);
  }

  /** Makes a tick that informs the replicas due at once. */
  void requestTick() {
    nextTickNs = 0;
    nextClusterStateNs = 0;
  }

  /** With {@code refusesRequests}, clients are told that the partition is unavailable. */
  void runTick(boolean caughtUp, boolean refusesRequests, long nowNs) {
    if (wasAuditRecordAtLimit != announcer.isAuditRecordAtLimit()) {
      wasAuditRecordAtLimit = !wasAuditRecordAtLimit;
      diskSpace.expireMeasurement(); // The status must show whether a full disk is the cause.
    }
    diskSpace.pollFreeSpace(nowNs);
    announcer.sendReport(caughtUp, diskSpace.isLow());
    monitor.updateAssessment();
    lossProber.probeSuspects();
    updateAvailability(caughtUp && monitor.isAvailable() && announcer.acceptsSessions());
    clients.setClusterTime(monitor.getClusterClock().getAgreedMicros());
    clients.setSignals(available && !refusesRequests, monitor.hasLowDisk());
    if (caughtUp && nowNs >= nextClusterStateNs) {
      announcer.sendClusterState(available);
      lastClusterStateNs = nowNs;
      nextClusterStateNs = nowNs + (available ? IDLE_CLUSTER_STATE_INTERVAL_NS : IDLE_INTERVAL_NS);
    }
    lastTickNs = nowNs;
    boolean isIdle = available && !announcer.awaitsCopiedCheckpoint();
    nextTickNs = nowNs + (isIdle ? clock.getAlignedDelayNs(IDLE_INTERVAL_NS) : BUSY_INTERVAL_NS);
  }

  private void updateAvailability(boolean nowAvailable) {
    if (available == nowAvailable) {
      return;
    }
    available = nowAvailable;
    nextClusterStateNs = 0;
    if (available) {
      LOG.info("The partition is available");
    } else {
      LOG.warn("The partition is unavailable: {}", describeInactiveNodes());
    }
  }

  private String describeInactiveNodes() {
    return NodeId.ALL.stream()
        .filter(node -> monitor.getCondition(node) != NodeCondition.LIVE)
        .map(node -> node + " is " + monitor.getCondition(node))
        .collect(Collectors.joining(", "));
  }
}
