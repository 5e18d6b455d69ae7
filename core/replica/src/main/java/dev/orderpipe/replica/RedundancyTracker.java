package dev.orderpipe.replica;

import dev.orderpipe.multicast.LinkReceiver;

/**
 * Decides when a recovery has restored the redundancy of the stable checkpoint. This disk may have
 * lost one of the two copies of any checkpoint that was logged before the recovery began.
 */
final class RedundancyTracker {
  private final ClusterView view;
  private final LinkReceiver link;

  /** The end of the stream when the recovery began, or 0 until a sender has announced it. */
  private long startIndex;

  private boolean isRestored;

  RedundancyTracker(ClusterView view, LinkReceiver link) {
    this.view = view;
    this.link = link;
  }

  void startRecovery() {
    startIndex = 0;
    isRestored = false;
  }

  /** Is called in every cycle, also while the replica has no state. */
  void sampleStream() {
    if (startIndex == 0) {
      startIndex = link.getHighestIndex();
    }
  }

  /** Records that the disk holds the checkpoint at {@code storedIndex}. */
  void recordCheckpoint(long storedIndex) {
    long stableIndex = view.getStableCheckpoint().index();
    // A process's first announcement can be a delayed datagram, or that of an isolated sequencer.
    boolean isViewCurrent = view.getCommitIndex() >= startIndex;
    boolean isSuperseded = startIndex > 0 && stableIndex > startIndex;
    isRestored |=
        isViewCurrent && (storedIndex == stableIndex || isSuperseded || !view.isAvailable());
  }

  /** Also returns true once the partition has been unavailable, and so needs this replica. */
  boolean isRestored() {
    return isRestored;
  }
}
