package dev.orderpipe.monitor;

import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * A node in relation to the other nodes of its partition.
 *
 * @param lag how many sequence numbers it is behind the most advanced node
 */
record NodeView(
    String name,
    Role role,
    NodeState state,
    boolean leader,
    long lag,
    Digest digest,
    String detail) {
  /** The result of comparing a node's recent digests with those of its group. */
  enum Digest {
    /** It agrees with at least one peer, and so with a majority. */
    AGREES,
    DIFFERS,
    /** No peer reported a digest at the same sequence number. */
    UNKNOWN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static NodeView of(NodeSummary node, List<NodeSummary> partition) {
    long newestSequence =
        partition.stream().mapToLong(NodeView::getAppliedSequence).max().orElse(0);
    return new NodeView(
        node.node().name(),
        node.node().id().role(),
        node.getState(),
        node.leader(),
        node.report() == null ? 0 : newestSequence - getAppliedSequence(node),
        compareDigests(node, partition),
        node.ejectionCause() == null
            ? node.findStatus().map(NodeStatus::detail).orElse("")
            : "ejected for " + node.ejectionCause());
  }

  private static Digest compareDigests(NodeSummary node, List<NodeSummary> partition) {
    return partition.stream()
        .filter(
            peer ->
                peer.node().id().role() == node.node().id().role()
                    && !peer.node().equals(node.node()))
        .map(peer -> compareDigests(getDigests(node), getDigests(peer)))
        .sorted()
        .findFirst()
        .orElse(Digest.UNKNOWN);
  }

  private static Digest compareDigests(Map<Long, Long> own, Map<Long, Long> peer) {
    List<Long> sequences = own.keySet().stream().filter(peer::containsKey).toList();
    if (sequences.isEmpty()) {
      return Digest.UNKNOWN;
    }
    return sequences.stream()
            .allMatch(sequence -> Objects.equals(own.get(sequence), peer.get(sequence)))
        ? Digest.AGREES
        : Digest.DIFFERS;
  }

  private static Map<Long, Long> getDigests(NodeSummary node) {
    return node.findStatus().map(NodeStatus::digests).orElse(Collections.emptySortedMap());
  }

  private static long getAppliedSequence(NodeSummary node) {
    return node.findStatus().map(NodeStatus::appliedSequence).orElse(0L);
  }
}
