package dev.orderpipe.control.health;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.transport.LossProbes;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Adds traffic to the node that is most suspected of loss in each direction. The stream alone has
 * too few datagrams to confirm 1% loss within a second; see journal/failure-detection.md.
 */
public final class LossProber {
  private static final int PROBES_PER_ROUND = 32;

  /** A token bucket, which bounds the cost on a network that always loses a little. */
  private static final long REFILL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_CONSECUTIVE_ROUNDS = 50;

  private static final long NEIGHBOR_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  private final NodeId self;
  private final int ticksPerRound;
  private final ClusterMonitor monitor;
  private final Function<NodeId, EjectionCause> ejectionCauses;
  private final LossProbes probes;
  private final AtomicLong roundCount;
  private long tickCount;
  private long bucketFullNs;
  private long nextLossyRoundNs;
  private int lossEjectionCount;
  private long neighborEndNs;
  private int neighborIndex;

  public LossProber(
      NodeId self,
      int ticksPerRound,
      ClusterMonitor monitor,
      Function<NodeId, EjectionCause> ejectionCauses,
      LossProbes probes,
      Metrics metrics) {
    this.self = self;
    this.ticksPerRound = ticksPerRound;
    this.monitor = monitor;
    this.ejectionCauses = ejectionCauses;
    this.probes = probes;
    roundCount = metrics.register("sequencer_loss_probe_rounds_total");
  }

  /** Runs on every heartbeat. */
  public void probeSuspects() {
    if (++tickCount % ticksPerRound != 0) {
      return;
    }
    long nowNs = monitor.getObservedNs();
    refillAfterEjection(nowNs);
    NodeId receiver = keepIfEjectable(monitor.getLosses().findInboundSuspect());
    NodeId sender = keepIfEjectable(monitor.getLosses().findOutboundSuspect());
    if ((receiver != null || sender != null) && tryTakeToken(nowNs)) {
      sendRound(receiver, sender);
    }
    if (nowNs < neighborEndNs) {
      probeNextNeighbor();
    }
    if (nowNs >= nextLossyRoundNs) {
      nextLossyRoundNs = nowNs + REFILL_INTERVAL_NS;
      probeLossyNodes();
    }
  }

  /**
   * Idle traffic takes minutes to show that a loss has ended. These rounds take no token, because
   * another node can remain a suspect for just as long.
   */
  private void probeLossyNodes() {
    for (NodeId node : NodeId.ALL) {
      NodeId receiver = keepIfLossy(node, EjectionCause.INBOUND_LOSS);
      NodeId sender = keepIfLossy(node, EjectionCause.OUTBOUND_LOSS);
      if (receiver != null || sender != null) {
        sendRound(receiver, sender);
      }
    }
  }

  /**
   * A node in the replica index of one that was just ejected for loss may share its machine. A
   * reply replica sends so little that it would otherwise take seconds to become a suspect.
   */
  private void probeNextNeighbor() {
    for (int i = 0; i < NodeId.COUNT; i++) {
      neighborIndex = (neighborIndex + 1) % NodeId.COUNT;
      NodeId node = NodeId.ALL.get(neighborIndex);
      NodeId receiver = keepIfNeighbor(node, EjectionCause.INBOUND_LOSS);
      NodeId sender = keepIfNeighbor(node, EjectionCause.OUTBOUND_LOSS);
      if (receiver != null || sender != null) {
        sendRound(receiver, sender);
        return;
      }
    }
  }

  private @Nullable NodeId keepIfNeighbor(NodeId node, EjectionCause cause) {
    boolean hasLossyNeighbor = false;
    for (Role role : Role.ALL) {
      hasLossyNeighbor |= ejectionCauses.apply(NodeId.of(role, node.replicaIndex())) == cause;
    }
    return hasLossyNeighbor
            && node.replicaIndex() != self.replicaIndex()
            && ejectionCauses.apply(node) == EjectionCause.NONE
            && !monitor.getLosses().hasBackgroundLoss(node)
        ? keepIfEjectable(node)
        : null;
  }

  private void sendRound(@Nullable NodeId receiver, @Nullable NodeId sender) {
    roundCount.incrementAndGet();
    if (receiver != null && !receiver.equals(self)) {
      probes.sendProbes(receiver, PROBES_PER_ROUND);
    }
    if (sender != null && !sender.equals(self)) {
      probes.requestProbes(sender, PROBES_PER_ROUND);
    }
  }

  /** While a peer is down no ejection can follow, and requests wait for the suspect's machine. */
  private @Nullable NodeId keepIfEjectable(@Nullable NodeId suspect) {
    if (suspect == null) {
      return null;
    }
    NodeId first = suspect.getPeer(0);
    NodeId second = suspect.getPeer(1);
    boolean hasLivePeer =
        monitor.getCondition(first) == NodeCondition.LIVE
            || monitor.getCondition(second) == NodeCondition.LIVE;
    return hasLivePeer && isProgressing(first) && isProgressing(second) ? suspect : null;
  }

  private boolean isProgressing(NodeId node) {
    return (monitor.getReachableNodes() & Reachability.getBit(node)) != 0
        && monitor.getCondition(node).isProgressing();
  }

  /**
   * Includes an ejected node, because a leader's probes do not clear one in its own replica index.
   */
  private @Nullable NodeId keepIfLossy(NodeId node, EjectionCause cause) {
    boolean lossy =
        monitor.getLosses().hasFault(node, cause) || ejectionCauses.apply(node) == cause;
    return lossy && !node.equals(self) ? keepIfEjectable(node) : null;
  }

  /** A lossy machine has four nodes, and one bucket confirms only about two. */
  private void refillAfterEjection(long nowNs) {
    int previousCount = lossEjectionCount;
    lossEjectionCount = 0;
    for (int i = 0; i < NodeId.COUNT; i++) {
      EjectionCause cause = ejectionCauses.apply(NodeId.ALL.get(i));
      if (cause == EjectionCause.INBOUND_LOSS || cause == EjectionCause.OUTBOUND_LOSS) {
        lossEjectionCount++;
      }
    }
    if (lossEjectionCount > previousCount) {
      bucketFullNs = nowNs;
      neighborEndNs = nowNs + NEIGHBOR_DURATION_NS;
    }
  }

  private boolean tryTakeToken(long nowNs) {
    if (bucketFullNs - nowNs >= MAX_CONSECUTIVE_ROUNDS * REFILL_INTERVAL_NS) {
      return false;
    }
    bucketFullNs = Math.max(bucketFullNs, nowNs) + REFILL_INTERVAL_NS;
    return true;
  }
}
