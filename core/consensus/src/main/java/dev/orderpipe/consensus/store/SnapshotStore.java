package dev.orderpipe.consensus.store;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The base snapshot and its successors. Only the base is written to disk: a restart derives the
 * later ones again from the base and the log.
 */
public final class SnapshotStore {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);

  /** Discarding a snapshot only postpones trimming. */
  private static final int MAX_PENDING_COUNT = 16;

  private final NavigableMap<Long, Snapshot> pendingSnapshots = new TreeMap<>();
  private final Disk disk;
  private final LocalLog log;
  private final ExtentIndex extents;
  private final Worker worker;
  private final Metrics metrics;
  private volatile LogBase base;
  private @Nullable Snapshot nextBase;
  private boolean writing;

  SnapshotStore(
      Environment environment, Disk disk, LocalLog log, ExtentIndex extents, LogBase base) {
    this.disk = disk;
    this.log = log;
    this.extents = extents;
    this.base = base;
    worker = environment.createWorker("log-base", Environment.Priority.BACKGROUND);
    metrics = environment.getMetrics();
  }

  /** Thread-safe. */
  public Snapshot getBase() {
    return base.snapshot();
  }

  public void addSnapshot(Snapshot snapshot) {
    pendingSnapshots.put(snapshot.getIndex(), snapshot);
    if (pendingSnapshots.size() > MAX_PENDING_COUNT) {
      pendingSnapshots.pollFirstEntry();
    }
  }

  /** Returns the index of the newest snapshot that this disk alone can reproduce. */
  public long getDurableIndex() {
    Long index = pendingSnapshots.floorKey(log.getDurableIndex());
    return Math.max(index == null ? 0 : index, getBase().getIndex());
  }

  /** Makes the newest snapshot at or before {@code index} the base, once its entry is durable. */
  public void trim(long index) {
    Map.Entry<Long, Snapshot> newest = pendingSnapshots.floorEntry(index);
    if (newest != null) {
      nextBase = newest.getValue();
      pendingSnapshots.headMap(newest.getKey()).clear();
    }
  }

  /**
   * Starts to replace the whole log by a peer's {@code snapshot}, whose entry the log must not
   * contain. Returns false, without effect, while a write is pending.
   */
  public boolean tryInstall(Snapshot snapshot) {
    if (writing || log.getPendingWriteCount() > 0) {
      return false;
    }
    LogBase newBase = new LogBase(snapshot, log.freezeFor(snapshot));
    writeBase(
        newBase,
        () -> log.restartAt(newBase.start()),
        failure -> {
          throw new UncheckedIOException("installing a snapshot of the log failed", failure);
        });
    return true;
  }

  long getFirstRequiredSegment() {
    return base.start().segmentNumber();
  }

  void doWork() {
    Snapshot snapshot = nextBase;
    if (snapshot == null || writing || snapshot.getIndex() > log.getDurableIndex()) {
      return;
    }
    nextBase = null;
    if (snapshot.getIndex() > getBase().getIndex()) {
      LogPosition start = requireNonNull(extents.findExtent(snapshot.getIndex())).start();
      metrics.register("log_trims_total").incrementAndGet();
      writeBase(
          new LogBase(snapshot, start), () -> extents.removeBefore(start), this::onTrimFailure);
    }
  }

  void close() {
    worker.close();
  }

  private void writeBase(LogBase newBase, Runnable onDurable, Consumer<IOException> onFailure) {
    writing = true;
    worker.submit(
        () -> {
          newBase.write(disk);
          return newBase;
        },
        written -> {
          writing = false;
          base = written;
          onDurable.run();
        },
        onFailure);
  }

  /** Both the old and the new base are valid, because no segment has been released. */
  private void onTrimFailure(IOException failure) {
    writing = false;
    metrics.register("log_trim_failures_total").incrementAndGet();
    LOG.warn("Cannot trim the log until the next checkpoint: {}", failure.toString());
  }
}
