package dev.orderpipe.replica;

import dev.orderpipe.multicast.LinkReceiver;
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

  /** Replaying the traffic of this time takes longer than another checkpoint and its transfer. */
  private static final long MIN_REPEATED_TRANSFER_NS = TimeUnit.SECONDS.toNanos(4);

  private final ClusterView view;
  private final LinkReceiver link;
  private long minIndex;
  private long initialStableIndex;
  private long deadlineNs;
  private long previousTransferNs = Long.MAX_VALUE;
  private long previousPreloadNs = Long.MAX_VALUE;

  CheckpointRequest(ClusterView view, LinkReceiver link, long nowNs) {
    this.link = link;
    this.view = view;
    renew(nowNs);
  }

  void renew(long nowNs) {
    minIndex = view.getCommitIndex() - MAX_REPLAYED_BATCHES;
    initialStableIndex = view.getStableCheckpoint().index();
    deadlineNs = nowNs + TIMEOUT_NS;
  }

  /**
   * Renews the request after a long transfer, because the next one copies only the new files.
   * Returns false instead if it was short and the upstream rings still hold {@code startIndex}, the
   * commit index at the start of the transfer, or if the transfers no longer halve in duration.
   */
  boolean tryRenewAfterTransfer(long startIndex, long transferNs, long nowNs) {
    if (!view.isAvailable()
        || (transferNs < MIN_REPEATED_TRANSFER_NS && !link.hasLeftRings(startIndex))
        || transferNs > previousTransferNs / 2) {
      return false;
    }
    previousTransferNs = transferNs;
    renew(nowNs);
    return true;
  }

  /**
   * Renews the request after a long preload, because the next one reads only the new files. Returns
   * false instead if it was short, or if the preloads no longer halve in duration.
   */
  boolean tryRenewAfterPreload(long preloadNs, long nowNs) {
    if (!view.isAvailable()
        || preloadNs < MIN_REPEATED_TRANSFER_NS
        || preloadNs > previousPreloadNs / 2) {
      return false;
    }
    previousPreloadNs = preloadNs;
    // The next transfer copies the changes of that time.
    previousTransferNs = Long.MAX_VALUE;
    renew(nowNs);
    return true;
  }

  boolean isPending(long nowNs) {
    return view.isAvailable()
        && nowNs < deadlineNs
        && view.getNewestCheckpoint().index() < minIndex
        && !isReplayFasterThanCheckpoint();
  }

  /** One that was not stable yet at the request is almost as new as the next one would be. */
  private boolean isReplayFasterThanCheckpoint() {
    long index = view.getNewestCheckpoint().index();
    return index > initialStableIndex && !link.hasLeftRings(index);
  }

  long getDeadlineNs() {
    return deadlineNs;
  }
}
