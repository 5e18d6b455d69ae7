package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The digests that the replicas reported for one batch index. */
final class DigestRow {
  private static final int ABSENT = 0;

  private final int[] stateNonces = new int[NodeId.COUNT];
  private final long[] inputDigests = new long[NodeId.COUNT];
  private final long[] outputDigests = new long[NodeId.COUNT];
  private long index;

  long getIndex() {
    return index;
  }

  void reset(long index) {
    this.index = index;
    Arrays.fill(stateNonces, ABSENT);
  }

  /** Stores a sample, and returns whether it is new. */
  boolean putSample(NodeId node, int stateNonce, long inputDigest, long outputDigest) {
    boolean added = stateNonces[node.index()] != stateNonce;
    stateNonces[node.index()] = stateNonce;
    inputDigests[node.index()] = inputDigest;
    outputDigests[node.index()] = outputDigest;
    return added;
  }

  /**
   * Compares from upstream to downstream. A replica votes only if it consumed the upstream
   * majority's output: otherwise two consumers of a wrong copy would outvote the correct replica.
   */
  void compareSamples(DigestTable.ResultHandler handler) {
    if (hasDifferentLogEntries()) {
      return;
    }
    NodeId upstream = null;
    for (int i = 0; i < Role.STAGES.size(); i++) {
      Role stage = Role.STAGES.get(i);
      NodeId reference = findMajorityMember(stage, upstream);
      for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
        NodeId node = NodeId.of(stage, replicaIndex);
        DigestResult result = getResult(node, upstream, reference);
        if (result != null) {
          handler.onResult(node, stateNonces[node.index()], index, result);
        }
      }
      if (reference == null) {
        return;
      }
      upstream = reference;
    }
  }

  /** A sample of a lost speculative entry is no wrong output. The link outvotes that replica. */
  private boolean hasDifferentLogEntries() {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      int first = NodeId.of(Role.ORDER, replicaIndex).index();
      int second = NodeId.of(Role.ORDER, replicaIndex).getPeer(0).index();
      if (stateNonces[first] != ABSENT
          && stateNonces[second] != ABSENT
          && inputDigests[first] != inputDigests[second]) {
        return true;
      }
    }
    return false;
  }

  private @Nullable DigestResult getResult(
      NodeId node, @Nullable NodeId upstream, @Nullable NodeId reference) {
    if (stateNonces[node.index()] == ABSENT) {
      return null;
    }
    if (!canVote(node, upstream)) {
      return DigestResult.WRONG_INPUT;
    }
    if (reference != null) {
      return hasEqualOutput(node, reference) ? DigestResult.CONFIRMED : DigestResult.WRONG_OUTPUT;
    }
    boolean contradicted = canVote(node.getPeer(0), upstream) || canVote(node.getPeer(1), upstream);
    return contradicted ? DigestResult.DISPUTED : null;
  }

  private @Nullable NodeId findMajorityMember(Role stage, @Nullable NodeId upstream) {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      NodeId node = NodeId.of(stage, replicaIndex);
      NodeId peer = node.getPeer(0);
      if (canVote(node, upstream) && canVote(peer, upstream) && hasEqualOutput(node, peer)) {
        return node;
      }
    }
    return null;
  }

  /** {@code upstream} is null for the order stage, whose input is the log. */
  private boolean canVote(NodeId node, @Nullable NodeId upstream) {
    return stateNonces[node.index()] != ABSENT
        && (upstream == null || inputDigests[node.index()] == outputDigests[upstream.index()]);
  }

  private boolean hasEqualOutput(NodeId first, NodeId second) {
    return outputDigests[first.index()] == outputDigests[second.index()];
  }
}
