package dev.orderpipe.protocol;

import java.util.List;
import java.util.SortedMap;

/**
 * What one node says about itself and its partition.
 *
 * @param caughtUp false while the node is recovering
 * @param leader whether the node is a sequencer that leads {@code view}
 * @param available whether the node believes that the partition accepts requests
 * @param digests the node's own digest at a few recent sequence numbers that all replicas share
 * @param ejections the ejected slots of the committed membership, as far as this node knows it
 * @param detail the progress of a recovery, or of the file verification after it; otherwise empty
 */
public record NodeStatus(
    boolean caughtUp,
    boolean leader,
    boolean available,
    long view,
    int epoch,
    long appliedSequence,
    SortedMap<Long, Long> digests,
    List<Ejection> ejections,
    String detail) {

  /** An ejected slot and the cause. */
  public record Ejection(NodeId node, String cause) {}
}
