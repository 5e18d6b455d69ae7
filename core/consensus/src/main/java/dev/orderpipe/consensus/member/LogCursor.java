package dev.orderpipe.consensus.member;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.consensus.replication.CommittedReader;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.EntryCursor;
import dev.orderpipe.consensus.transfer.Transfer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds committed entries for a reader that follows the log: in the cache, or else by a background
 * read. Polling thread only.
 */
public final class LogCursor {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final MemberContext context;
  private final ReplicatedLog member;
  private final CommittedReader reader;
  private EntryCursor readEntries = EntryCursor.createEmpty();
  private long nextReadNs;

  LogCursor(MemberContext context, ReplicatedLog member, String workerName) {
    this.context = context;
    this.member = member;
    reader = new CommittedReader(context, workerName);
  }

  /** Returns the first entry that is not trimmed. */
  public long getFirstIndex() {
    return context.store().getSnapshots().getBase().getIndex() + 1;
  }

  /** Returns the digest of the entry before {@link #getFirstIndex}. */
  public long getBaseDigest() {
    return context.store().getSnapshots().getBase().getDigest();
  }

  /** Returns the last entry that the log's listener has received. */
  public long getLastIndex() {
    return member.getCommitIndex();
  }

  /**
   * Returns the entry, which is valid until the next call on the log, or null while it is not
   * available. The end of a background read wakes the polling thread.
   */
  public @Nullable Entry findEntry(long index) {
    if (index > getLastIndex()) {
      return null;
    } else if (context.getLog().isCached(index)) {
      return context.getLog().getEntry(index);
    }
    while (readEntries.hasEntry() && readEntries.getEntry().getIndex() < index) {
      readEntries.advance();
    }
    if (readEntries.hasEntry() && readEntries.getEntry().getIndex() == index) {
      return readEntries.getEntry();
    }
    long nowNs = context.environment().getClock().getMonotonicNs();
    if (index >= getFirstIndex() && nowNs >= nextReadNs) {
      startRead(index, nowNs + RETRY_INTERVAL_NS);
    }
    return null;
  }

  private void startRead(long index, long retryNs) {
    readEntries = EntryCursor.createEmpty();
    nextReadNs = Long.MAX_VALUE;
    reader.startRead(
        index,
        result -> {
          if (result instanceof Transfer.Entries(EntryCursor cursor, _, _)) {
            readEntries = cursor;
          }
          nextReadNs = readEntries.hasEntry() ? 0 : retryNs;
        },
        () -> nextReadNs = retryNs);
  }
}
