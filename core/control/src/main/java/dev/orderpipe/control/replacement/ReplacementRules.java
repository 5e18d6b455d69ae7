package dev.orderpipe.control.replacement;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.FailureDomains;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.slot.SlotTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Function;

/** When a slot may move, and where to. journal/slot-replacement.md gives the reasons. */
final class ReplacementRules {
  private final ClusterHealth health;
  private final FailureDomains domains;
  private final Function<NodeId, InetSocketAddress> addresses;

  ReplacementRules(
      ClusterHealth health, FailureDomains domains, Function<NodeId, InetSocketAddress> addresses) {
    this.health = health;
    this.domains = domains;
    this.addresses = addresses;
  }

  /** Returns whether no sequencer receives the node's reports. */
  boolean isSilent(NodeId node) {
    return isSilent(node, health);
  }

  static boolean isSilent(NodeId node, ClusterHealth health) {
    EjectionCause fault = health.getFault(node);
    return health.getCondition(node) == NodeCondition.UNRESPONSIVE
        && (fault == EjectionCause.SILENCE || fault == EjectionCause.DIGEST_MISMATCH);
  }

  /**
   * Returns whether the group can do without the node's disk. A new instance is not live until it
   * has caught up, so a group replaces one slot at a time.
   */
  boolean isReplaceable(NodeId node, SequencerState state) {
    NodeId first = node.getPeer(0);
    NodeId second = node.getPeer(1);
    if (!isSilent(node) && (needsDiskOf(node, first) || needsDiskOf(node, second))) {
      return false;
    }
    if (node.role() == Role.SEQUENCER) {
      return isLive(first)
          && isLive(second)
          && health.holdsAuditRecord(first)
          && health.holdsAuditRecord(second);
    }
    return (holdsStableCheckpoint(first, state) || holdsStableCheckpoint(second, state))
        && ((isLive(first) && isLive(second))
            || restoresMajority(node, first, state.getSlotTable())
            || restoresMajority(node, second, state.getSlotTable()));
  }

  boolean isSeparateFromPeers(NodeId node, InetAddress host) {
    return !domains.canFailTogether(host, addresses.apply(node.getPeer(0)).getAddress())
        && !domains.canFailTogether(host, addresses.apply(node.getPeer(1)).getAddress());
  }

  boolean isOnHost(NodeId node, InetAddress host) {
    return addresses.apply(node).getAddress().equals(host);
  }

  /**
   * Returns whether a running node must stay because of {@code peer}'s disk. A full sequencer could
   * not store the fence, and beside a full replica no checkpoint for the successor becomes stable.
   */
  private boolean needsDiskOf(NodeId node, NodeId peer) {
    return node.role() == Role.SEQUENCER
        ? health.isLowOnDisk(peer)
        : !health.hasVerifiedFiles(peer) || (health.isLowOnDisk(peer) && !health.isLowOnDisk(node));
  }

  /** Of two silent replicas, one keeps its disk until the stage has a majority again. */
  private boolean restoresMajority(NodeId node, NodeId peer, SlotTable table) {
    return isSilent(node)
        && isSilent(peer)
        && table.getGeneration(node) >= table.getGeneration(peer);
  }

  private boolean holdsStableCheckpoint(NodeId node, SequencerState state) {
    return health.getCondition(node) != NodeCondition.UNRESPONSIVE
        && health.hasVerifiedFiles(node)
        && health.getStoredCheckpoint(node).index() >= state.getCheckpoints().getStable().index();
  }

  private boolean isLive(NodeId node) {
    return health.getCondition(node) == NodeCondition.LIVE;
  }
}
