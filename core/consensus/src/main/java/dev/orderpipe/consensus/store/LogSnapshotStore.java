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
 * The base snapshot and its successors. Only the base and the resume point are written to disk: a
 * restart derives the later snapshots again from the resume point and the log.
 */
public final class LogSnapshotStore {
  private static final Logger LOG = LoggerFactory.getLogger(LogSnapshotStore.class);

  /** Discarding a snapshot only postpones trimming. */
  private static final int MAX_PENDING_COUNT = 16;

  private final NavigableMap<Long, Snapshot> pendingSnapshots = new TreeMap<>();
  private final Disk disk;
  private final LocalLog log;
  private final ExtentIndex extents;
  private final Worker worker;
  private final Metrics metrics;
  private volatile BaseFile file;
  private @Nullable Snapshot nextBase;
  private @Nullable Snapshot nextResumePoint;
  private boolean writing;

  LogSnapshotStore(
      Environment environment, Disk disk, LocalLog log, ExtentIndex extents, BaseFile file) {
    this.disk = disk;
    this.log = log;
    this.extents = extents;
    this.file = file;
    addSnapshot(getResumeSnapshot());
    worker = environment.createWorker("log-base", Environment.Priority.BACKGROUND);
    metrics = environment.getMetrics();
  }

  /** Thread-safe. */
  public Snapshot getBase() {
    return file.base().snapshot();
  }

  /** Returns the snapshot that a restart restores. Thread-safe. */
  public Snapshot getResumeSnapshot() {
    return file.resumePoint().snapshot();
  }

  public void addSnapshot(Snapshot snapshot) {
    pendingSnapshots.put(snapshot.getIndex(), snapshot);
    if (pendingSnapshots.size() > MAX_PENDING_COUNT) {
      pendingSnapshots.pollFirstEntry();
    }
  }

  /** Returns the index of the newest snapshot that this disk alone can reproduce. */
  public long getDurableIndex() {
    Long index = pendingSnapshots.isEmpty() ? null : pendingSnapshots.lastKey();
    // Unlike floorKey, this boxes no index.
    while (index != null && index > log.getDurableIndex()) {
      index = pendingSnapshots.lowerKey(index);
    }
    return Math.max(index == null ? 0 : index, getBase().getIndex());
  }

  /**
   * Makes the newest snapshot at or before {@code index} the base, and the newest of all the resume
   * point, once their entries are durable.
   */
  public void trim(long index) {
    Map.Entry<Long, Snapshot> newest = pendingSnapshots.floorEntry(index);
    if (newest != null) {
      nextBase = newest.getValue();
      pendingSnapshots.headMap(newest.getKey()).clear();
    }
    nextResumePoint = pendingSnapshots.lastEntry().getValue();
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
        new BaseFile(newBase),
        () -> log.restartAt(newBase.start()),
        failure -> {
          throw new UncheckedIOException("installing a snapshot of the log failed", failure);
        });
    return true;
  }

  long getFirstRequiredSegment() {
    return file.base().start().segmentNumber();
  }

  void doWork() {
    if (writing || !(isDurable(nextBase) || isDurable(nextResumePoint))) {
      return;
    }
    LogBase base = advanceTo(file.base(), nextBase);
    LogBase resumePoint = advanceTo(advanceTo(file.resumePoint(), nextBase), nextResumePoint);
    nextBase = isDurable(nextBase) ? null : nextBase;
    nextResumePoint = isDurable(nextResumePoint) ? null : nextResumePoint;
    boolean trims = base.snapshot().getIndex() > getBase().getIndex();
    if (trims) {
      metrics.register("log_trims_total").incrementAndGet();
    }
    if (trims || resumePoint.snapshot().getIndex() > getResumeSnapshot().getIndex()) {
      writeBase(
          new BaseFile(base, resumePoint, extents.listExtents(base.start(), resumePoint.start())),
          () -> extents.removeBefore(base.start()),
          this::onTrimFailure);
    }
  }

  void close() {
    worker.close();
  }

  private boolean isDurable(@Nullable Snapshot snapshot) {
    return snapshot != null && snapshot.getIndex() <= log.getDurableIndex();
  }

  /** Returns {@code current} unless {@code next} is newer and durable. */
  private LogBase advanceTo(LogBase current, @Nullable Snapshot next) {
    return next != null && isDurable(next) && next.getIndex() > current.snapshot().getIndex()
        ? new LogBase(next, requireNonNull(extents.findExtent(next.getIndex())).start())
        : current;
  }

  private void writeBase(BaseFile newBase, Runnable onDurable, Consumer<IOException> onFailure) {
    writing = true;
    worker.submit(
        () -> {
          newBase.write(disk);
          return newBase;
        },
        written -> {
          writing = false;
          file = written;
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
