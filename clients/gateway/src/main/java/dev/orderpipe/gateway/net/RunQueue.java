package dev.orderpipe.gateway.net;

import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The entries that have work for one thread, oldest first and each at most once. Any thread may add
 * to it. The entries are its nodes, so it allocates nothing.
 */
public final class RunQueue<T extends RunQueue.Entry<T>> {
  /** An element of at most one queue at a time. */
  public abstract static class Entry<T> {
    volatile int isQueued;
    @Nullable T nextEntry;
  }

  @SuppressWarnings("rawtypes")
  private static final AtomicIntegerFieldUpdater<Entry> IS_QUEUED =
      AtomicIntegerFieldUpdater.newUpdater(Entry.class, "isQueued");

  /** The latest additions, newest first. */
  private final AtomicReference<@Nullable T> addedEntries = new AtomicReference<>();

  private final Runnable wakeUpAction;

  /** The earlier additions, oldest first. Only the consumer uses it. */
  private @Nullable T takenEntries;

  /** {@code wakeUpAction} must cause calls of {@link #pollEntry} until one returns null. */
  public RunQueue(Runnable wakeUpAction) {
    this.wakeUpAction = wakeUpAction;
  }

  public void addEntry(T entry) {
    if (entry.isQueued != 0 || !IS_QUEUED.compareAndSet(entry, 0, 1)) {
      return;
    }
    T newest;
    do {
      newest = addedEntries.get();
      entry.nextEntry = newest;
    } while (!addedEntries.compareAndSet(newest, entry));
    if (newest == null) {
      wakeUpAction.run();
    }
  }

  public @Nullable T pollEntry() {
    if (takenEntries == null && addedEntries.get() != null) {
      for (T entry = addedEntries.getAndSet(null); entry != null; ) {
        T older = entry.nextEntry;
        entry.nextEntry = takenEntries;
        takenEntries = entry;
        entry = older;
      }
    }
    T oldest = takenEntries;
    if (oldest != null) {
      takenEntries = oldest.nextEntry;
      oldest.nextEntry = null;
      oldest.isQueued = 0;
    }
    return oldest;
  }
}
