package dev.orderpipe.multicast;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.multicast.codec.MarksDecoder;
import dev.orderpipe.protocol.Buffer;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Buffers the batches of a {@link LinkReceiver}'s three senders, and accepts the first copy of each
 * that continues the digest chain.
 */
final class StreamMerger {
  private final ReceivedBatch batch = new ReceivedBatch();
  private final MarksDecoder marks = new MarksDecoder();
  private final BatchOrigin consumedOrigin = new BatchOrigin();
  private final BatchWindow window;
  private final DigestChain chain;
  private final SenderRings rings;
  private final Confirmation confirmation;
  private final AtomicLong windowOverflows;
  private boolean isPositioned;
  private long consumedBytes;

  /** After the window overflowed, repair pauses until the consumer has reached this index. */
  private long repairResumeIndex;

  StreamMerger(
      BatchWindow window,
      DigestChain chain,
      SenderRings rings,
      Confirmation confirmation,
      Metrics metrics) {
    this.window = window;
    this.chain = chain;
    this.rings = rings;
    this.confirmation = confirmation;
    windowOverflows = metrics.register("link_window_overflows_total");
  }

  void reset(long epoch, long index, long digest) {
    clearPosition();
    if (epoch != rings.getEpoch()) {
      startEpoch(epoch);
    }
    isPositioned = true;
    window.slideTo(index + 1);
    chain.reset(index, digest);
    extendChain();
  }

  void clearPosition() {
    if (confirmation.isOutvoted()) {
      window.clear();
    }
    isPositioned = false;
    repairResumeIndex = 0;
    confirmation.clear();
  }

  boolean isPositioned() {
    return isPositioned;
  }

  boolean readAcceptedBatch(long index, ReceivedBatch target) {
    return isPositioned && index <= chain.getLastIndex() && readWindow(index, target);
  }

  void consumeThrough(long index) {
    Invariants.check(
        isPositioned && index >= getConsumedIndex() && index <= chain.getLastIndex(),
        "only accepted batches are consumed",
        index,
        chain.getLastIndex());
    for (long i = window.getFirstIndex(); i <= index; i++) {
      consumedBytes += window.getLength(i);
    }
    if (readWindow(index, batch)) {
      batch.readOrigin(consumedOrigin);
    }
    window.slideTo(index + 1);
  }

  BatchOrigin getConsumedOrigin() {
    return consumedOrigin;
  }

  long getConsumedBytes() {
    return consumedBytes;
  }

  /** Returns whether an announced batch is missing, and the window can take it. */
  boolean needsRepair() {
    return isPositioned
        && getMissingIndex() <= Math.min(rings.getHighestIndex(), window.getLimitIndex())
        && getConsumedIndex() >= repairResumeIndex;
  }

  long getMissingIndex() {
    return chain.getLastIndex() + 1;
  }

  void onBatch(int replicaIndex, Buffer buffer, int offset, int length) {
    batch.wrap(buffer, offset, length);
    long index = batch.getIndex();
    if (!acceptEpoch(batch.getEpoch())) {
      return;
    }
    rings.onBatch(replicaIndex, index);
    if (confirmation.prefersCopyOf(replicaIndex, index) && contradictsUnconsumedBatch()) {
      window.removeAfter(index - 1);
      chain.truncateAfter(index - 1);
      confirmation.lowerMarks(index - 1);
    }
    if (isRedundant(index)) {
      return;
    }
    if (!isPositioned) {
      window.putEvictingOldest(index, buffer, offset, length);
    } else if (index == getMissingIndex()) {
      onMissingBatch(replicaIndex, index, buffer, offset, length);
    } else if (!confirmation.isDiverged(replicaIndex)) {
      window.putEvictingNewest(index, buffer, offset, length);
    }
  }

  void onMarks(int replicaIndex, Buffer buffer, int offset) {
    marks.wrap(buffer, offset, MarksDecoder.BLOCK_LENGTH, MarksDecoder.SCHEMA_VERSION);
    if (acceptEpoch(marks.epoch())) {
      rings.onMarks(replicaIndex, marks.oldestIndex(), marks.highestIndex());
      if (isPositioned) {
        confirmation.onMarks(replicaIndex, marks);
      }
    }
  }

  /** Undoes the acceptance of an outvoted copy, unless the consumer has already applied it. */
  void discardUnconfirmedBatches() {
    long index = confirmation.getCommonIndex();
    if (index >= getConsumedIndex() && index < chain.getLastIndex() && chain.contains(index)) {
      window.removeAfter(index);
      chain.truncateAfter(index);
      confirmation.onChainTruncated(index);
      repairResumeIndex = 0;
    }
  }

  /** Returns whether {@link #batch} differs from an accepted copy that can still be replaced. */
  private boolean contradictsUnconsumedBatch() {
    long index = batch.getIndex();
    return isPositioned
        && index > getConsumedIndex()
        && chain.contains(index - 1)
        && chain.contains(index)
        && chain.getDigest(index) != batch.getDigest();
  }

  private boolean isRedundant(long index) {
    return index < window.getFirstIndex() || window.contains(index);
  }

  private void onMissingBatch(int replicaIndex, long index, Buffer buffer, int offset, int length) {
    if (!window.putEvictingNewest(index, buffer, offset, length)) {
      repairResumeIndex = (getConsumedIndex() + index) / 2;
      windowOverflows.incrementAndGet();
      return;
    }
    extendChain();
    if (getMissingIndex() == index) {
      confirmation.recordMismatch(replicaIndex, index - 1);
    }
  }

  /** Accepts the contiguous buffered batches. Discards one that does not continue the chain. */
  private void extendChain() {
    while (readWindow(getMissingIndex(), batch)) {
      if (!chain.tryAppend(batch)) {
        window.remove(getMissingIndex());
      }
    }
    confirmation.onChainAdvanced();
  }

  private boolean readWindow(long index, ReceivedBatch target) {
    if (!window.contains(index)) {
      return false;
    }
    target.wrap(window.getBuffer(index), window.getOffset(index), window.getLength(index));
    return true;
  }

  private boolean acceptEpoch(long epoch) {
    if (!isPositioned && epoch > rings.getEpoch()) {
      startEpoch(epoch);
    }
    return epoch == rings.getEpoch();
  }

  private void startEpoch(long epoch) {
    rings.startEpoch(epoch);
    window.clear();
    window.slideTo(1);
  }

  private long getConsumedIndex() {
    return window.getFirstIndex() - 1;
  }
}
