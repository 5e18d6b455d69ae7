package dev.orderpipe.stages.table;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The tables of one state machine, with their common hash and their common snapshot. */
public final class TableSet implements Agent, AutoCloseable {
  private final FileStore store;
  private final LongSupplier memoryLimit;
  private final SnapshotChain chain;
  private final Worker writer;
  private final Worker allocator;
  private final List<LongTable> tables = new ArrayList<>();
  private final List<Slabs> allSlabs = new ArrayList<>();
  private final HashSum.Total contentHash = new HashSum.Total();
  private long checkpointNumber;
  private long snapshotNumber;
  private boolean isAllocating;
  private boolean isWriting;
  private boolean isClosed;

  public TableSet(Environment environment, FileStore store) {
    this(environment, store, () -> Long.MAX_VALUE);
  }

  /** {@code memoryLimit} supplies the bytes of heap that the tables may take, on any thread. */
  public TableSet(Environment environment, FileStore store, LongSupplier memoryLimit) {
    this.memoryLimit = memoryLimit;
    this.store = store;
    chain = new SnapshotChain(environment, store, memoryLimit);
    writer = environment.createWorker("table-writer", Environment.Priority.BACKGROUND);
    allocator = environment.createWorker("table-allocator", Environment.Priority.BACKGROUND);
  }

  /** Returns whether {@code snapshot} has format version 2, and so the tables of that version. */
  public static boolean isFormat2(List<StoredFile> snapshot) {
    return !snapshot.isEmpty() && snapshot.getFirst().name().equals(Format2Reader.FILE_NAME);
  }

  /** Adds a table. The order of the calls is part of the snapshot format. */
  public LongTable createTable(int columnCount) {
    LongTable table = new LongTable(tables.size(), columnCount, contentHash);
    tables.add(table);
    chain.addTable(table);
    allSlabs.addAll(table.listSlabs());
    return table;
  }

  public long getContentHash() {
    return contentHash.getValue();
  }

  /** Prepares the one {@link #load} that must follow, of this or another snapshot. Blocking. */
  public void preload(List<StoredFile> localSnapshot) {
    if (!isFormat2(localSnapshot)) {
      chain.preloadFiles(localSnapshot);
    }
  }

  /**
   * Replaces all rows by those of {@code snapshot}, unless that is empty. A failure closes this
   * set. Blocking.
   */
  public void load(List<StoredFile> snapshot) throws IOException {
    try {
      loadRows(snapshot);
    } catch (IOException e) {
      // No file is pinned yet, and only the polling thread may submit the job of close().
      closeWorkers();
      throw e;
    }
  }

  private void loadRows(List<StoredFile> snapshot) throws IOException {
    if (isFormat2(snapshot)) {
      store.verify(snapshot.getFirst());
      Format2Reader reader = new Format2Reader(tables, store, snapshot.getFirst());
      checkMemoryLimit(reader.readRequiredBytes());
      reader.loadTables();
    } else if (!snapshot.isEmpty()) {
      snapshotNumber = chain.loadFiles(snapshot);
      checkpointNumber = snapshotNumber;
    }
  }

  /**
   * Returns whether a batch of changes fits into the memory limit. Otherwise the snapshot in
   * progress must end first, because it keeps a copy of each changed row.
   *
   * @throws InsufficientMemoryException if the rows alone exceed the limit
   */
  public boolean tryReserveMemory() throws InsufficientMemoryException {
    if (getUsedBytes() > memoryLimit.getAsLong()) {
      if (isWriting) {
        return false;
      }
      tables.forEach(table -> table.getCapture().getSlabs().releaseSlabs());
      checkMemoryLimit(getUsedBytes());
    }
    return true;
  }

  /** Counts a checkpoint record, so that a skipped snapshot does not change all later files. */
  public void countCheckpoint() {
    checkpointNumber++;
  }

  /**
   * Saves the changed rows in the background. The reported files are durable and pinned once. No
   * other snapshot may start before one of the callbacks.
   */
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    tables.forEach(LongTable::beginCapture);
    long number = Math.max(checkpointNumber, snapshotNumber + 1);
    snapshotNumber = number;
    isWriting = true;
    writer.submit(
        store.getTurns().delayTask(() -> chain.appendFile(number)),
        files -> {
          isWriting = false;
          onSuccess.accept(files);
        },
        failure -> {
          isWriting = false;
          onFailure.accept(failure);
        });
  }

  @Override
  public int doWork(long nowNs) {
    for (int i = 0; i < allSlabs.size() && !isAllocating && !isClosed; i++) {
      if (allSlabs.get(i).countMissingSpares() > 0) {
        allocateSpareSlabs(allSlabs.get(i));
      }
    }
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    writer.submit(
        () -> {
          chain.releaseFiles();
          return chain;
        },
        _ -> {},
        _ -> {});
    closeWorkers();
  }

  private void closeWorkers() {
    isClosed = true;
    writer.close();
    allocator.close();
  }

  private long getUsedBytes() {
    long usedBytes = 0;
    for (int i = 0; i < tables.size(); i++) {
      usedBytes += tables.get(i).getUsedBytes();
    }
    return usedBytes;
  }

  private void checkMemoryLimit(long requiredBytes) throws InsufficientMemoryException {
    long maxBytes = memoryLimit.getAsLong();
    if (requiredBytes > maxBytes) {
      throw new InsufficientMemoryException(requiredBytes, maxBytes);
    }
  }

  private void allocateSpareSlabs(Slabs slabs) {
    isAllocating = true;
    int count = slabs.countMissingSpares();
    allocator.submit(
        () -> slabs.allocateSlabs(count),
        spares -> {
          for (long[] slab : spares) {
            slabs.addSlab(slab);
          }
          isAllocating = false;
        },
        _ -> isAllocating = false);
  }
}
