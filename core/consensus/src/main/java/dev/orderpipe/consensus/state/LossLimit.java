package dev.orderpipe.consensus.state;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A leader's response to losses that delay the commit. If all running followers lose entries, the
 * network may be congested, so few entries may be uncommitted. If repairs are lost too, new entries
 * fit one datagram: at 20% loss, an entry of nine datagrams needs seven attempts on every link.
 */
public final class LossLimit {
  /** At 1% loss, fewer than one repair in a thousand needs this many requests. */
  private static final int MIN_REQUEST_COUNT = 4;

  private static final int MAX_UNCOMMITTED_ENTRIES = 16;
  private static final long DURATION_NS = 5_000_000_000L;

  // By replica index: the first index of the latest repair request, and how often it was requested.
  private final long[] requestedIndexes = new long[NodeId.GROUP_SIZE];
  private final long[] requestCounts = new long[NodeId.GROUP_SIZE];

  /** By replica index: the time until which the follower counts as lossy. */
  private final long[] lossEndsNs = new long[NodeId.GROUP_SIZE];

  private final int datagramPayloadBytes;
  private final AtomicLong congestionCount;
  private long congestionEndNs;
  private long smallEntriesEndNs;

  LossLimit(int datagramPayloadBytes, Metrics metrics) {
    congestionCount = metrics.register("log_congestion_events_total");
    this.datagramPayloadBytes = datagramPayloadBytes;
  }

  /** Ignores a committed entry, because one lossy follower must not slow the group down. */
  public void recordRepairRequest(
      int replicaIndex, boolean isOnlyFollower, long index, long commitIndex, long nowNs) {
    requestCounts[replicaIndex] =
        index == requestedIndexes[replicaIndex] ? requestCounts[replicaIndex] + 1 : 1;
    requestedIndexes[replicaIndex] = index;
    if (index <= commitIndex) {
      return;
    }
    lossEndsNs[replicaIndex] = nowNs + DURATION_NS;
    long endNs =
        isOnlyFollower
            ? lossEndsNs[replicaIndex]
            : NodeId.getMajorityMark(lossEndsNs[0], lossEndsNs[1], lossEndsNs[2]);
    if (nowNs >= congestionEndNs && nowNs < endNs) {
      congestionCount.incrementAndGet();
    }
    congestionEndNs = endNs;
    if (requestCounts[replicaIndex] >= MIN_REQUEST_COUNT) {
      smallEntriesEndNs = lossEndsNs[replicaIndex];
    }
  }

  public boolean needsSmallEntries(long nowNs) {
    return nowNs < smallEntriesEndNs;
  }

  public boolean admitsEntry(long uncommittedCount, long nowNs) {
    return uncommittedCount < MAX_UNCOMMITTED_ENTRIES || nowNs >= congestionEndNs;
  }

  public int getPayloadBytes(long nowNs) {
    return needsSmallEntries(nowNs) ? datagramPayloadBytes : Integer.MAX_VALUE;
  }
}
