package dev.orderpipe.consensus;

import dev.orderpipe.protocol.NodeId;

/**
 * Limits new entries to one datagram while lost repairs delay the commit. A packet is lost with any
 * of its datagrams, so at 20% loss an entry of nine datagrams needs seven attempts on every link.
 */
final class EntrySizeLimit {
  /** At 1% loss, fewer than one repair in a thousand needs this many requests. */
  private static final int MIN_REQUEST_COUNT = 4;

  private static final long DURATION_NS = 5_000_000_000L;

  // By slot: the first index of the latest repair request, and how often it was requested.
  private final long[] requestedIndexes = new long[NodeId.GROUP_SIZE];
  private final long[] requestCounts = new long[NodeId.GROUP_SIZE];

  private final int datagramPayloadBytes;
  private long endNs;

  EntrySizeLimit(int datagramPayloadBytes) {
    this.datagramPayloadBytes = datagramPayloadBytes;
  }

  /** Ignores a committed entry, because one lossy follower must not slow the group down. */
  void recordRepairRequest(int slot, long index, long commitIndex, long nowNs) {
    requestCounts[slot] = index == requestedIndexes[slot] ? requestCounts[slot] + 1 : 1;
    requestedIndexes[slot] = index;
    if (index > commitIndex && requestCounts[slot] >= MIN_REQUEST_COUNT) {
      endNs = nowNs + DURATION_NS;
    }
  }

  boolean isActive(long nowNs) {
    return nowNs < endNs;
  }

  int getPayloadBytes(long nowNs) {
    return isActive(nowNs) ? datagramPayloadBytes : Integer.MAX_VALUE;
  }
}
