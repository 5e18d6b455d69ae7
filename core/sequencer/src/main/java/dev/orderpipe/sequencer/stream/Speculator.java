package dev.orderpipe.sequencer.stream;

import dev.orderpipe.consensus.EntryHandler;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.RateMonitor;
import dev.orderpipe.multicast.BatchOrigin;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Emits entries before their commit, so that the stages work during the log write. The reply stage
 * holds their answers back until the commit. See journal/speculation.md.
 *
 * <p>Such an entry is in the memory of two sequencers, so it is lost only if both fail. This class
 * then withdraws it, and the replicas that have applied it are outvoted and reload a checkpoint.
 * Entries that can hold a control record wait for their commit, so no checkpoint is speculative.
 */
final class Speculator implements EntryHandler {
  /** Per second. From here on the leader nears its capacity, of which speculation takes a tenth. */
  static final long MIN_PAUSING_RATE = 1_400_000;

  private static final long NONE = 0;

  private final BatchReader reader = new BatchReader();
  private final BatchOrigin origin = new BatchOrigin();
  private final RateMonitor rateMonitor = new RateMonitor(MIN_PAUSING_RATE);
  private final LinkSender link;
  private final ReplicatedLog log;
  private final AtomicLong withdrawnCount;

  private boolean isActive;
  private long commitIndex;
  private long commitDigest;

  /** The newest entry that was emitted and is not committed, or {@code NONE}. */
  private long speculativeIndex = NONE;

  private long speculativeDigest;

  /** The last entry that was found to need its commit. */
  private long heldIndex = NONE;

  Speculator(LinkSender link, ReplicatedLog log, Metrics metrics) {
    this.link = link;
    this.log = log;
    withdrawnCount = metrics.register("sequencer_withdrawn_batches_total");
  }

  /** Takes the last committed sequence number. Nothing is emitted before the first call. */
  void recordSequence(long sequence, long nowNs) {
    isActive = !rateMonitor.pollHighRate(sequence, nowNs);
    log.setAcknowledgesReceipts(isActive);
  }

  /** Follows a reset of the link to the committed entry with {@code index} and {@code digest}. */
  void reset(long index, long digest) {
    speculativeIndex = NONE;
    commitIndex = index;
    commitDigest = digest;
  }

  /** Returns whether the newly committed entry at {@code index} has been emitted already. */
  boolean recordCommit(long index, long digest) {
    withdrawLostEntries();
    boolean wasEmitted = index <= speculativeIndex;
    speculativeIndex = index < speculativeIndex ? speculativeIndex : NONE;
    commitIndex = index;
    commitDigest = digest;
    return wasEmitted;
  }

  void withdrawLostEntries() {
    if (speculativeIndex != NONE && !log.containsEntry(speculativeIndex, speculativeDigest)) {
      withdrawnCount.addAndGet(speculativeIndex - commitIndex);
      speculativeIndex = NONE;
      link.truncateAfter(commitIndex, commitDigest);
    }
  }

  /** Requires that the link has all committed entries. Returns the number of emitted ones. */
  int emitReplicatedEntries() {
    long startIndex = link.getHighestIndex();
    for (long index = startIndex + 1;
        isActive && index == link.getHighestIndex() + 1 && index != heldIndex;
        index++) {
      log.readReplicated(index, this);
    }
    return (int) (link.getHighestIndex() - startIndex);
  }

  @Override
  public void onEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    if (!hasOnlyGatewayRequests(reader.wrap(payload, offset, length))) {
      heldIndex = index;
      return;
    }
    speculativeIndex = index;
    speculativeDigest = digest;
    origin.set(digest, commitIndex, commitDigest);
    link.publish(index, origin, 0, view, digest, payload, offset, length);
  }

  private static boolean hasOnlyGatewayRequests(BatchReader batch) {
    if (batch.isLegacy()) {
      return false;
    }
    while (batch.next()) {
      if (!Sessions.isGateway(batch.getSessionId())) {
        return false;
      }
      batch.skipToLastInRun();
    }
    return true;
  }
}
