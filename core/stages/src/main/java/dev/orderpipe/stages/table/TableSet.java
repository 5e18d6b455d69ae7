package dev.orderpipe.stages.table;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables of one state machine, with their common hash and their common snapshot file. */
public final class TableSet implements Agent, AutoCloseable {
  /** Bounds the delay that a sweep step adds to a batch: each segment takes about 1 us. */
  private static final int SEGMENTS_PER_STEP = 32;

  /** Keeps a sweep from taking a whole core, since all replicas sweep at the same time. */
  private static final long STEP_INTERVAL_NS = 200_000;

  private record Callbacks(Consumer<StoredFile> onSuccess, Consumer<IOException> onFailure) {}

  private final SnapshotStream stream;
  private final Worker allocator;
  private final List<LongTable> tables = new ArrayList<>();
  private @Nullable Callbacks snapshot;
  private long nextStepNs;
  private boolean isAllocating;

  public TableSet(Environment environment, FileStore store, String fileName) {
    stream = new SnapshotStream(environment, store, fileName);
    allocator = environment.createWorker("table-allocator", Environment.Priority.BACKGROUND);
  }

  /**
   * Adds a table. The order of the calls is part of the snapshot format. {@code directRowCount} is
   * a power of two, and affects only speed and memory.
   */
  public LongTable createTable(int columnCount, int directRowCount) {
    LongTable table = new LongTable(tables.size(), columnCount, directRowCount, stream);
    tables.add(table);
    return table;
  }

  public long getContentHash() {
    long hash = 0;
    for (int i = 0; i < tables.size(); i++) {
      hash += tables.get(i).getContentHash();
    }
    return hash;
  }

  /** Replaces all rows by those of a verified snapshot file. */
  public void readSnapshot(StoredFileReader input) throws IOException {
    new SnapshotReader(tables, input).readRows();
  }

  /** Starts a snapshot of the current rows, which {@link #doWork} completes. */
  public void writeSnapshot(Consumer<StoredFile> onSuccess, Consumer<IOException> onFailure) {
    snapshot = new Callbacks(onSuccess, onFailure);
    stream.writeLongs(tables.stream().mapToLong(LongTable::size).toArray(), tables.size());
    tables.forEach(table -> table.getSnapshot().begin(table.getContentHash()));
  }

  @Override
  public int doWork(long nowNs) {
    for (int i = 0; i < tables.size() && !isAllocating; i++) {
      if (tables.get(i).getSegments().needsSlab()) {
        allocateSlabInAdvance(tables.get(i).getSegments());
      }
    }
    return advanceSnapshot(nowNs);
  }

  private void allocateSlabInAdvance(Segments segments) {
    isAllocating = true;
    allocator.submit(
        segments::allocateSlab,
        slab -> {
          segments.addSlab(slab);
          isAllocating = false;
        },
        _ -> isAllocating = false);
  }

  private int advanceSnapshot(long nowNs) {
    Callbacks callbacks = snapshot;
    if (callbacks == null || nowNs < getNextDeadlineNs()) {
      return 0;
    }
    nextStepNs = nowNs + STEP_INTERVAL_NS;
    for (int i = 0; i < tables.size(); i++) {
      if (!tables.get(i).getSnapshot().sweepSegments(SEGMENTS_PER_STEP)) {
        return 1;
      }
    }
    snapshot = null;
    if (tables.stream().allMatch(table -> table.getSnapshot().isConsistent())) {
      stream.finish(callbacks.onSuccess(), callbacks.onFailure());
    } else {
      stream.abort(
          new CorruptFileException("snapshot", "the rows differ from the state hash"),
          callbacks.onFailure());
    }
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return snapshot != null && stream.hasCapacity() ? nextStepNs : Long.MAX_VALUE;
  }

  @Override
  public void close() {
    if (snapshot != null) {
      stream.abort(new IOException("closed during the snapshot"), snapshot.onFailure());
      snapshot = null;
    }
    stream.close();
  }
}
