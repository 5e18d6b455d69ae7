package dev.orderpipe.consensus.store;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One member's copy of the log. Every entry that is not both committed and durable is cached, so
 * the protocol never waits for a disk read to compare or truncate entries.
 */
public final class LocalLog {
  private final EntryCache cache;
  private final ExtentIndex extents;
  private final FrameWriter writer;
  private final AtomicLong truncatedEntries;
  private long commitIndex;

  /** True while a snapshot that replaces the log is being written. The log must not change. */
  private boolean frozen;

  LocalLog(LogScan scan, FrameWriter writer, Metrics metrics) {
    this.writer = writer;
    cache = scan.getCache();
    extents = scan.getExtents();
    commitIndex = scan.getCommitIndex();
    truncatedEntries = metrics.register("log_truncated_entries_total");
    check(hasDigest(commitIndex), "uncommitted entries fit the cache", commitIndex, getLastIndex());
  }

  public long getFirstCachedIndex() {
    return cache.getFirstIndex();
  }

  public long getLastIndex() {
    return cache.getLastIndex();
  }

  /** Returns a total of the entries' lengths, of which only differences have a meaning. */
  public long getTotalBytes() {
    return cache.getTotalBytes();
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public long getDurableIndex() {
    return writer.getDurableIndex();
  }

  public long getDurableFrameNumber() {
    return writer.getDurableFrameNumber();
  }

  /** Returns the number of the frame with which all truncations so far are durable. */
  public long getTruncationFrameNumber() {
    return writer.getTruncationFrameNumber();
  }

  /** Returns the number of writes in flight, plus 1 if another one is waiting to start. */
  public int getPendingWriteCount() {
    return writer.getPendingWriteCount();
  }

  public boolean isFrozen() {
    return frozen;
  }

  public boolean isCached(long index) {
    return index >= cache.getFirstIndex() && index <= cache.getLastIndex();
  }

  public boolean hasDigest(long index) {
    return cache.hasDigest(index);
  }

  /** Requires {@link #hasDigest}. */
  public long getDigest(long index) {
    return cache.getDigest(index);
  }

  public long getLastDigest() {
    return cache.getDigest(cache.getLastIndex());
  }

  public boolean containsDigest(long index, long digest) {
    return cache.containsDigest(index, digest);
  }

  /** Requires {@link #isCached}. The result is valid until the next call on this log. */
  public Entry getEntry(long index) {
    return cache.getEntry(index);
  }

  /** Returns whether entries of {@code length} bytes may be appended now. */
  public boolean hasCapacity(int length) {
    return !frozen && cache.hasCapacity(Math.min(commitIndex, getDurableIndex()) + 1, length);
  }

  /** Stamps a new entry. Requires {@link #hasCapacity}. */
  public Entry appendNew(long view, Buffer payload, int offset, int length) {
    check(hasCapacity(Entry.HEADER_BYTES + length), "a new entry fits the cache");
    return cache.appendNew(view, payload, offset, length);
  }

  /** Appends a peer's entry, unless there is no space for it. */
  public boolean tryAppend(Entry entry) {
    if (!hasCapacity(entry.getLength())) {
      return false;
    }
    check(
        entry.isSuccessorOf(getLastDigest()),
        "an entry continues the hash chain",
        entry.getIndex(),
        getLastIndex());
    cache.appendCopy(entry);
    return true;
  }

  public void truncateAfter(long index) {
    check(!frozen && index >= commitIndex, "committed entries are final", index, commitIndex);
    if (index < getLastIndex()) {
      truncatedEntries.addAndGet(getLastIndex() - index);
      cache.truncateAfter(index);
      writer.truncateAfter(index);
    }
  }

  public void advanceCommitIndex(long index) {
    check(index <= getLastIndex(), "the log holds each committed entry", index, getLastIndex());
    commitIndex = Math.max(commitIndex, index);
  }

  /** Starts writing what has changed, as far as writers and segments are available. */
  public void flush() {
    if (!frozen) {
      writer.flush(commitIndex);
    }
  }

  /** Returns the position at which the log will continue after {@code snapshot}. */
  LogPosition freezeFor(Snapshot snapshot) {
    frozen = true;
    LogPosition end = writer.getEnd();
    return end.restartAfter(snapshot, end.frameNumber() + 1);
  }

  /** Discards all entries, once the base file refers to the result of {@link #freezeFor}. */
  void restartAt(LogPosition position) {
    cache.reset(position.index(), position.digest());
    extents.clear();
    writer.moveTo(position);
    commitIndex = position.index();
    frozen = false;
  }
}
