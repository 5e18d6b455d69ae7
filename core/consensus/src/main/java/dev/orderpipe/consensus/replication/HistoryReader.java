package dev.orderpipe.consensus.replication;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.ReadHandler;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.EntryCursor;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.consensus.transfer.Transfer;
import org.jspecify.annotations.Nullable;

/** Implements {@link ReplicatedLog#readCommitted}. */
public final class HistoryReader implements AutoCloseable {
  private static final int MAX_CACHE_READ_BYTES = 1 << 20;

  private final MemberContext context;
  private final CommittedReader reader;

  /** Calls the handler in the next cycle. */
  private @Nullable Runnable completion;

  private boolean reading;

  public HistoryReader(MemberContext context) {
    this.context = context;
    reader = new CommittedReader(context, "log-history");
  }

  public void startRead(long firstIndex, long maxIndex, ReadHandler handler) {
    check(
        !reading && firstIndex <= maxIndex, "one read of committed entries", firstIndex, maxIndex);
    reading = true;
    completion = () -> readCacheOrDisk(firstIndex, maxIndex, handler);
    context.environment().wakeUp();
  }

  public int doWork() {
    Runnable action = completion;
    if (action == null) {
      return 0;
    }
    completion = null;
    action.run();
    return 1;
  }

  @Override
  public void close() {
    reader.close();
  }

  private void readCacheOrDisk(long firstIndex, long maxIndex, ReadHandler handler) {
    LocalLog log = context.getLog();
    if (!log.isCached(firstIndex)) {
      reader.startRead(
          firstIndex,
          result -> completion = () -> passEntries(result, firstIndex, maxIndex, handler),
          () -> completion = () -> finishRead(firstIndex, handler));
      return;
    }
    long index = firstIndex;
    for (int bytes = 0; index <= maxIndex && bytes < MAX_CACHE_READ_BYTES; index++) {
      Entry entry = log.getEntry(index);
      bytes += entry.getLength();
      Delivery.passEntry(entry, handler);
    }
    finishRead(index, handler);
  }

  private void passEntries(Transfer result, long firstIndex, long maxIndex, ReadHandler handler) {
    long index = firstIndex;
    if (result instanceof Transfer.Entries(EntryCursor cursor, _, _)) {
      for (; cursor.hasEntry() && index <= maxIndex; cursor.advance(), index++) {
        Delivery.passEntry(cursor.getEntry(), handler);
      }
    }
    finishRead(index, handler);
  }

  private void finishRead(long nextIndex, ReadHandler handler) {
    reading = false;
    handler.onReadEnd(nextIndex);
  }
}
