package dev.orderpipe.replica;

import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.protocol.Role;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a recovering replica waits for a new checkpoint, because the stable one is old.
 * It has buffered the stream after a new one, so it needs no retransmission and little replay.
 */
final class CheckpointRequest {
  /** Replaying this many batches takes less time than a checkpoint. */
  private static final int MAX_REPLAYED_BATCHES = 256;

  /** Stalled or full disks can prevent a checkpoint although the partition is available. */
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final Role stage;
  private final ClusterView view;
  private final LinkReceiver link;
  private long minIndex;
  private long deadlineNs;
  private long previousTransferNs = Long.MAX_VALUE;

  CheckpointRequest(Role stage, ClusterView view, LinkReceiver link, long nowNs) {
    this.stage = stage;
    this.link = link;
    this.view = view;
    renew(nowNs);
  }

  void renew(long nowNs) {
    minIndex = view.getCommitIndex() - MAX_REPLAYED_BATCHES;
    deadlineNs = nowNs + TIMEOUT_NS;
  }

  /**
   * Renews the request after a long transfer, because the next one copies only the new files.
   * Returns false instead if the upstream rings still hold {@code startIndex}, the commit index at
   * the start of the transfer, or if the transfers no longer halve in duration.
   */
  boolean tryRenewAfterTransfer(long startIndex, long transferNs, long nowNs) {
    if (!view.isAvailable()
        || !link.hasLeftRings(startIndex)
        || transferNs > previousTransferNs / 2) {
      return false;
    }
    previousTransferNs = transferNs;
    renew(nowNs);
    return true;
  }

  boolean isPending(long nowNs) {
    return view.isAvailable()
        && nowNs < deadlineNs
        && view.getNewestCheckpoint().index() < minIndex
        && !isReplayFasterThanCheckpoint();
  }

  /**
   * The order stage replays slowest, and does not wait for the snapshots of the other stages. But
   * the leader starts no checkpoint while another has yet to become stable.
   */
  private boolean isReplayFasterThanCheckpoint() {
    long index = view.getNewestCheckpoint().index();
    return stage == Role.ORDER
        ? index > view.getStableCheckpoint().index() && !link.hasLeftRings(index)
        : link.isRecent(index);
  }

  long getDeadlineNs() {
    return deadlineNs;
  }
}
