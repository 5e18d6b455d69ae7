package dev.orderpipe.sequencer.stream;

import dev.orderpipe.consensus.ReadHandler;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.sequencer.stream.EntryQueue.Entry;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Supplies committed entries to an emitter that is behind the commit index. Old entries are read
 * ahead from the log. The newest are kept in memory, because reads alone would never reach the end
 * of a growing log.
 */
final class ReplaySource implements ReadHandler {
  private static final long READ_AHEAD_BYTES = 1 << 20;
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReplicatedLog log;
  private final long maxRecentBytes;
  private final EntryQueue readEntries = new EntryQueue();
  private final EntryQueue recentEntries = new EntryQueue();
  private boolean reading;
  private boolean readCancelled;
  private long nextReadNs;

  ReplaySource(ReplicatedLog log, long maxRecentBytes) {
    this.log = log;
    this.maxRecentBytes = maxRecentBytes;
  }

  void addRecentEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    recentEntries.addEntry(index, view, digest, payload, offset, length);
    recentEntries.trimToBytes(maxRecentBytes);
  }

  /** Returns the available entry with the lowest index from {@code index} on. */
  @Nullable Entry findEntry(long index) {
    Entry read = readEntries.skipToIndex(index);
    Entry recent = recentEntries.skipToIndex(index);
    return read == null || (recent != null && recent.index() < read.index()) ? recent : read;
  }

  /** Continues reading the entries from {@code firstIndex} on, unless enough are buffered. */
  void readAhead(long firstIndex, long nowNs) {
    long index = Math.max(firstIndex, readEntries.getLastIndex() + 1);
    boolean needed =
        index <= log.getCommitIndex() && readEntries.getPayloadBytes() < READ_AHEAD_BYTES;
    if (needed && !reading && nowNs >= nextReadNs) {
      reading = true;
      readCancelled = false;
      nextReadNs = nowNs + RETRY_INTERVAL_NS;
      log.readCommitted(index, this);
    }
  }

  /** Discards the entries read so far if they start after {@code index}, which is needed next. */
  void discardReadsAfter(long index) {
    Entry first = readEntries.skipToIndex(index);
    if (first != null && first.index() > index) {
      cancelReads();
    }
  }

  void clear() {
    cancelReads();
    recentEntries.trimToBytes(0);
  }

  private void cancelReads() {
    readEntries.trimToBytes(0);
    readCancelled = true;
  }

  @Override
  public void onEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    nextReadNs = 0;
    if (!readCancelled) {
      readEntries.addEntry(index, view, digest, payload, offset, length);
    }
  }

  @Override
  public void onReadEnd(long nextIndex) {
    reading = false;
  }
}
