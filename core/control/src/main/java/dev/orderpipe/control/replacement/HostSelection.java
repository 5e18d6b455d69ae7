package dev.orderpipe.control.replacement;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.slot.SlotMessage.HostRequest;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reserves capacity for one slot on the candidate host that runs the fewest nodes, among those that
 * it would not saturate. A supervisor grants the reservation only if its count has not risen since
 * it reported it, so partitions that select at the same time spread over the hosts.
 */
final class HostSelection {
  private static final long ROUND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Their intervals grow to 3.6 s in all, for a first datagram that waits for address resolution.
   */
  private static final int MAX_EMPTY_ROUNDS = 8;

  private static final int NO_CANDIDATE = -1;

  private final NodeId node;
  private final List<InetAddress> candidates;
  private final int capacity;
  private final boolean acceptsSaturated;

  /** The request to a candidate carries this value plus the candidate's index. */
  private final long firstNonce;

  private long nextRoundNs;
  private int emptyRoundCount;
  private int bestIndex = NO_CANDIDATE;
  private int bestNodeCount;
  private boolean bestSaturated;
  private @Nullable InetAddress reservedHost;

  /**
   * Prefers the earlier of equal {@code candidates}, and skips those with {@code capacity} nodes.
   *
   * @param acceptsSaturated whether a saturated host is the last resort
   */
  HostSelection(
      NodeId node,
      List<InetAddress> candidates,
      int capacity,
      boolean acceptsSaturated,
      long firstNonce) {
    this.acceptsSaturated = acceptsSaturated;
    this.node = node;
    this.candidates = candidates;
    this.capacity = capacity;
    this.firstNonce = firstNonce;
  }

  NodeId getNode() {
    return node;
  }

  @Nullable InetAddress getReservedHost() {
    return reservedHost;
  }

  boolean hasFailed() {
    return emptyRoundCount > MAX_EMPTY_ROUNDS;
  }

  /**
   * Once per round, asks the last round's best host to reserve, and the others for their counts.
   */
  void sendRequests(
      BiConsumer<HostRequest, InetAddress> sender, long openOrderCapacity, long nowNs) {
    if (nowNs < nextRoundNs) {
      return;
    }
    for (int index = 0; index < candidates.size(); index++) {
      int maxNodeCount = index == bestIndex ? bestNodeCount : HostRequest.QUERY;
      sender.accept(
          new HostRequest(firstNonce + index, node, maxNodeCount, openOrderCapacity),
          candidates.get(index));
    }
    emptyRoundCount = bestIndex == NO_CANDIDATE ? emptyRoundCount + 1 : 0;
    nextRoundNs = nowNs + Math.max(1, emptyRoundCount) * ROUND_INTERVAL_NS;
    bestIndex = NO_CANDIDATE;
  }

  void onResponse(HostResponse response) {
    long index = response.nonce() - firstNonce;
    if (index < 0 || index >= candidates.size()) {
      return;
    }
    if (response.reserved()) {
      reservedHost = candidates.get((int) index);
    } else if (isEligible(response) && isBetter(response, index)) {
      bestIndex = (int) index;
      bestNodeCount = response.nodeCount();
      bestSaturated = response.saturated();
    }
  }

  private boolean isEligible(HostResponse response) {
    return response.nodeCount() < capacity && (acceptsSaturated || !response.saturated());
  }

  private boolean isBetter(HostResponse response, long index) {
    if (bestIndex == NO_CANDIDATE) {
      return true;
    } else if (response.saturated() != bestSaturated) {
      return bestSaturated;
    }
    return response.nodeCount() < bestNodeCount
        || (response.nodeCount() == bestNodeCount && index < bestIndex);
  }
}
