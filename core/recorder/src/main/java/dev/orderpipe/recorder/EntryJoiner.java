package dev.orderpipe.recorder;

import dev.orderpipe.consensus.member.LogCursor;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.feed.decisions.DecisionCollector;
import dev.orderpipe.feed.decisions.DecisionQueue;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.ChunkHeaderDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins committed log entries with their confirmed decisions, in order, and fills the ring. */
final class EntryJoiner {
  private static final Logger LOG = LoggerFactory.getLogger(EntryJoiner.class);

  /** Bounds one cycle of the polling thread to about 20 microseconds of copying. */
  private static final int MAX_BYTES_PER_CYCLE = 128 << 10;

  /** The time in which the third reply replica may offer decisions that one of two lacks. */
  private static final long SKIP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private final BatchReader batch = new BatchReader();
  private final LogCursor log;
  private final DecisionCollector decisions;
  private final TradingDayIndex days;
  private final AuditEntryRing ring;

  /** The last time at which an entry was joined, or no decided entry was waiting. */
  private long progressNs;

  private long decisionBytes;
  private long lastJoinedIndex;

  EntryJoiner(
      LogCursor log, DecisionCollector decisions, TradingDayIndex days, AuditEntryRing ring) {
    this.log = log;
    this.decisions = decisions;
    this.days = days;
    this.ring = ring;
  }

  /**
   * Returns the number of joined entries. It keeps the ring's entries from {@code retainedNumber}.
   */
  int joinEntries(long retainedNumber, long nowNs) {
    long startNumber = ring.getEndNumber();
    while (ring.getBytesFrom(startNumber) < MAX_BYTES_PER_CYCLE && tryJoinEntry(retainedNumber)) {
      decisions.skipBatch();
    }
    int entryCount = (int) (ring.getEndNumber() - startNumber);
    if (entryCount > 0 || decisions.getReleasedIndex(nowNs) < decisions.getNextIndex()) {
      progressNs = nowNs;
    } else if (nowNs - progressNs >= SKIP_DELAY_NS) {
      skipUnavailableEntries(nowNs);
    }
    return entryCount;
  }

  /** Returns the index of the ring's last entry, or 0. */
  long getLastJoinedIndex() {
    return lastJoinedIndex;
  }

  /** Returns about how much of a reply replica's memory all joined entries have taken. */
  long getDecisionBytes() {
    return decisionBytes;
  }

  /** Returns whether a new decision would reach the ring without delay. */
  boolean isLive(long nowNs) {
    return decisions.getReleasedIndex(nowNs) >= 0 && nowNs - progressNs < STALL_TIMEOUT_NS;
  }

  private boolean tryJoinEntry(long retainedNumber) {
    DecisionQueue confirmed = decisions.findConfirmedBatch();
    long index = decisions.getNextIndex();
    if (confirmed == null || index < days.getFirstIndex()) {
      return false;
    }
    Entry entry = log.findEntry(index);
    if (entry == null) {
      return false;
    }
    batch.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    batch.next();
    boolean isJoined =
        ring.tryAppend(
            DecidedEntry.holdsSecret(batch) ? copyWithoutSecret(entry) : entry,
            days.advanceTo(index),
            confirmed.getBuffer(),
            confirmed.getDecisionOffset(),
            confirmed.getDecisionBytes(),
            batch.getFirstSequence(),
            retainedNumber);
    if (isJoined) {
      lastJoinedIndex = index;
      decisionBytes += ChunkHeaderDecoder.BLOCK_LENGTH + confirmed.getDecisionBytes();
    }
    return isJoined;
  }

  private Entry copyWithoutSecret(Entry entry) {
    Entry copy = entry.createCopy();
    int bodyOffset = batch.getBodyOffset() - entry.getPayloadOffset() + copy.getPayloadOffset();
    new ConfigureEncoder().wrap(copy.getBuffer(), bodyOffset).hashKeyHigh(0).hashKeyLow(0);
    return copy;
  }

  /**
   * The log and the reply replicas drop only what two other records hold. So the skipped entries
   * become a gap that the peers fill.
   */
  private void skipUnavailableEntries(long nowNs) {
    long firstIndex =
        Math.max(
            decisions.getFirstAvailableIndex(nowNs),
            Math.max(log.getFirstIndex(), days.getFirstIndex()));
    if (firstIndex > decisions.getNextIndex() && firstIndex <= log.getLastIndex() + 1) {
      LOG.info("The audit record skips from batch {} to {}", decisions.getNextIndex(), firstIndex);
      decisions.restartAt(firstIndex);
    }
  }
}
