package dev.orderpipe.consensus.replication;

import dev.orderpipe.consensus.EntryHandler;
import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.EntryCursor;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.consensus.transfer.Transfer;
import org.jspecify.annotations.Nullable;

/** Passes the committed entries to the listener in order, from the cache or else from a disk. */
public final class Delivery implements AutoCloseable {
  public static final int MAX_ENTRIES_PER_CYCLE = 512;

  private static final long RETRY_DELAY_NS = 20_000_000;

  private final MemberContext context;
  private final LocalLog log;
  private final CommittedReader reader;
  private @Nullable Transfer readResult;
  private long nextReadNs;
  private long deliveredIndex;
  private long deliveredDigest;

  public Delivery(MemberContext context) {
    this.context = context;
    log = context.getLog();
    reader = new CommittedReader(context, "log-delivery");
  }

  public static void passEntry(Entry entry, EntryHandler handler) {
    handler.onEntry(
        entry.getIndex(),
        entry.getView(),
        entry.getDigest(),
        entry.getBuffer(),
        entry.getPayloadOffset(),
        entry.getPayloadLength());
  }

  public long getDeliveredIndex() {
    return deliveredIndex;
  }

  public long getDeliveredDigest() {
    return deliveredDigest;
  }

  /** Returns whether the listener is behind the cache. */
  public boolean isReplaying() {
    return deliveredIndex + 1 < log.getFirstCachedIndex();
  }

  public int doWork(LogListener listener) {
    int count = restoreSnapshot(context.store().getSnapshots().getResumeSnapshot(), listener);
    count += deliverReadResult(listener);
    for (;
        count < MAX_ENTRIES_PER_CYCLE && deliveredIndex < log.getCommitIndex() && !isReplaying();
        count++) {
      deliverEntry(log.getEntry(deliveredIndex + 1), listener);
    }
    if (isReplaying() && readResult == null && context.clock().getNowNs() >= nextReadNs) {
      startRead();
    }
    return count;
  }

  @Override
  public void close() {
    reader.close();
  }

  private int deliverReadResult(LogListener listener) {
    int count = 0;
    if (readResult instanceof Transfer.Entries(EntryCursor cursor, _, _)) {
      for (; cursor.hasEntry() && count < MAX_ENTRIES_PER_CYCLE; cursor.advance(), count++) {
        if (cursor.getEntry().getIndex() == deliveredIndex + 1) {
          deliverEntry(cursor.getEntry(), listener);
        }
      }
      readResult = cursor.hasEntry() ? readResult : null;
    } else if (readResult instanceof Transfer.Base(Snapshot snapshot)
        && snapshot.getIndex() <= log.getCommitIndex()) {
      readResult = null;
      count = restoreSnapshot(snapshot, listener);
    }
    return count;
  }

  private int restoreSnapshot(Snapshot snapshot, LogListener listener) {
    if (snapshot.getIndex() <= deliveredIndex) {
      return 0;
    }
    deliveredIndex = snapshot.getIndex();
    deliveredDigest = snapshot.getDigest();
    listener.restoreSnapshot(deliveredIndex, deliveredDigest, snapshot.copyState());
    return 1;
  }

  private void deliverEntry(Entry entry, LogListener listener) {
    deliveredIndex = entry.getIndex();
    deliveredDigest = entry.getDigest();
    passEntry(entry, listener);
  }

  private void startRead() {
    nextReadNs = Long.MAX_VALUE;
    reader.startRead(
        deliveredIndex + 1,
        result -> {
          readResult = result;
          nextReadNs = 0;
        },
        () -> nextReadNs = context.clock().getNowNs() + RETRY_DELAY_NS);
  }
}
