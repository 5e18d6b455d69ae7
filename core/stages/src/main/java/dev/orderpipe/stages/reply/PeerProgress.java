package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.control.ReplyProgressDecoder;
import java.util.concurrent.TimeUnit;

/** What another reply replica has reported in this epoch. */
final class PeerProgress {
  private static final int SMOOTHING_DIVISOR = 16;

  /** A sample counts as at most twice the average plus this, so that a stall has little effect. */
  private static final long MAX_SAMPLE_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final RecentBatches batches;

  // The latest digest, and the oldest one that is not compared yet. The latest one alone would
  // confirm nothing while the peer stays ahead.
  private long latestSequence;
  private long latestDigest;
  private long pendingSequence;
  private long pendingDigest;

  private long confirmedSequence;
  private long deliveredStartSequence;
  private long deliveredEndSequence;
  private long meanDelayNs;

  PeerProgress(RecentBatches batches) {
    this.batches = batches;
  }

  void applyReport(ReplyProgressDecoder report, long nowNs) {
    if (report.releasedSequence() >= latestSequence) {
      latestSequence = report.releasedSequence();
      latestDigest = report.digest();
    }
    if (report.deliveredEndSequence() > deliveredEndSequence) {
      long index =
          batches.findReleasedBatchAfter(
              Math.max(deliveredEndSequence, report.deliveredStartSequence()));
      long delayNs = index == RecentBatches.NOT_FOUND ? 0 : nowNs - batches.getReleaseNs(index);
      long sampleNs = Math.min(delayNs, 2 * meanDelayNs + MAX_SAMPLE_EXCESS_NS);
      meanDelayNs += (sampleNs - meanDelayNs) / SMOOTHING_DIVISOR;
      deliveredStartSequence = report.deliveredStartSequence();
      deliveredEndSequence = report.deliveredEndSequence();
    }
  }

  /** Returns the sequence number through which the peer has computed this replica's replies. */
  long confirmReplies(long releasedSequence) {
    if (pendingSequence <= releasedSequence) {
      compareDigest(pendingSequence, pendingDigest);
      pendingSequence = latestSequence;
      pendingDigest = latestDigest;
    }
    if (latestSequence <= releasedSequence) {
      compareDigest(latestSequence, latestDigest);
    }
    return confirmedSequence;
  }

  /** Returns {@code sentSequence}, or the end of the peer's deliveries if they leave no gap. */
  long skipDeliveredReplies(long sentSequence) {
    return sentSequence >= deliveredStartSequence
        ? Math.max(sentSequence, deliveredEndSequence)
        : sentSequence;
  }

  long getDeliveredEndSequence() {
    return deliveredEndSequence;
  }

  /** Returns the mean time from this replica's release to the report of the peer's delivery. */
  long getMeanDelayNs() {
    return meanDelayNs;
  }

  private void compareDigest(long sequence, long digest) {
    if (sequence > confirmedSequence) {
      long index = batches.findReleasedBatchAt(sequence);
      if (index != RecentBatches.NOT_FOUND && batches.getDigest(index) == digest) {
        confirmedSequence = sequence;
      }
    }
  }
}
