package dev.orderpipe.client;

import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * The rank of a process with {@code takeOver} among those with its gateway ID: the pair of an epoch
 * and a random nonce. The pair is fixed before the first session opens, is the same in all
 * partitions, and replaces only lower pairs. So no process fences the one with the highest pair.
 *
 * <p>The epoch is the time of the start in microseconds, or higher if a session that was open at
 * the start requires that. See journal/gateway-epoch.md.
 */
final class GatewayEpoch {
  /** The epoch of an operator, and of a process without {@code takeOver}. */
  static final long NONE = 0;

  /** From the first leader's status, so that a partition that is down does not block the others. */
  private static final long SELECTION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final BitSet unreportedPartitions = new BitSet();
  private final long startNs;
  private final long nonce;
  private long epoch;
  private long selectionDeadlineNs = Long.MAX_VALUE;

  GatewayEpoch(Clock clock, long nonce, int partitionCount) {
    this.nonce = nonce;
    startNs = clock.getMonotonicNs();
    epoch = Math.max(NONE + 1, clock.getEpochMicros());
    unreportedPartitions.set(0, partitionCount);
  }

  /** Takes a status of the leader of {@code partition}. */
  void recordHolder(int partition, SessionStatusDecoder status, long nowNs) {
    if (isSelected(nowNs)) {
      return;
    }
    if (status.nonce() != 0 && status.holderAgeNanos() >= nowNs - startNs) {
      epoch = Math.max(epoch, status.gatewayEpoch() + 1);
    }
    unreportedPartitions.clear(partition);
    selectionDeadlineNs = Math.min(selectionDeadlineNs, nowNs + SELECTION_TIMEOUT_NS);
  }

  /** Returns whether the epoch is final. */
  boolean isSelected(long nowNs) {
    return unreportedPartitions.isEmpty() || nowNs >= selectionDeadlineNs;
  }

  boolean outranks(long holderEpoch, long holderNonce) {
    return epoch != holderEpoch ? epoch > holderEpoch : nonce > holderNonce;
  }

  long getEpoch() {
    return epoch;
  }

  long getNonce() {
    return nonce;
  }
}
