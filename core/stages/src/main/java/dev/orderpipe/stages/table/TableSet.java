package dev.orderpipe.stages.table;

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

/**
 * The tables of one state machine, with their common hash and their common snapshot. After the
 * load, only the polling thread uses it.
 */
public final class TableSet implements AutoCloseable {
  private final FileStore store;
  private final LongSupplier memoryLimit;
  private final SnapshotChain chain;
  private final Worker writer;
  private final SpareSlabs spareSlabs;
  private final long indexSeed;
  private final List<LongTable> tables = new ArrayList<>();
  private final SharedTableState shared = new SharedTableState();
  private long checkpointNumber;
  private long snapshotNumber;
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
    spareSlabs =
        new SpareSlabs(
            environment.createWorker("table-allocator", Environment.Priority.BACKGROUND));
    indexSeed = environment.getRandom().nextLong();
  }

  /**
   * Adds a table, whose {@code columnCount} includes those of its key. The order of the calls is
   * part of the snapshot format, but a new version may append tables and columns.
   */
  public LongTable createTable(int keyColumnCount, int columnCount) {
    LongTable table = new LongTable(tables.size(), keyColumnCount, columnCount, shared, indexSeed);
    tables.add(table);
    chain.addTable(table);
    spareSlabs.addConsumers(table.listSlabConsumers());
    return table;
  }

  public long getContentHash() {
    return shared.contentHash;
  }

  /** Prepares the one {@link #load} that must follow, of this or another snapshot. Blocking. */
  public void preload(List<StoredFile> localSnapshot) {
    chain.preloadFiles(localSnapshot);
  }

  /**
   * Fills the tables, which must be empty, from {@code snapshot}. A failure closes this set.
   * Blocking.
   */
  public void load(List<StoredFile> snapshot) throws IOException {
    try {
      if (!snapshot.isEmpty()) {
        snapshotNumber = chain.loadFiles(snapshot);
        checkpointNumber = snapshotNumber;
      }
    } catch (IOException e) {
      // No file is pinned yet, and only the polling thread may submit the job of close().
      closeWorkers();
      throw e;
    }
  }

  /**
   * Returns whether a batch of changes fits into the memory limit. Otherwise the snapshot in
   * progress must end first, because it keeps a copy of each changed row.
   *
   * @throws InsufficientMemoryException if the rows alone exceed the limit
   */
  public boolean tryReserveMemory() throws InsufficientMemoryException {
    long maxBytes = memoryLimit.getAsLong();
    if (getUsedBytes() > maxBytes) {
      if (isWriting) {
        return false;
      }
      tables.forEach(table -> table.getCapture().getUndoLog().releaseSlabs());
      if (getUsedBytes() > maxBytes) {
        throw new InsufficientMemoryException(getUsedBytes(), maxBytes);
      }
    }
    return true;
  }

  /** Lets a worker allocate the memory for the tables' next growth. Call it often. */
  public void replenishSpareMemory() {
    spareSlabs.replenishSlabs();
  }

  /** Lets the same worker allocate other memory, for which the polling thread might wait 1 ms. */
  public <T> void allocateInBackground(Worker.Task<T> allocation, Consumer<T> onSuccess) {
    spareSlabs.allocateOther(allocation, onSuccess);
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
    isWriting = true;
    writer.submit(
        store.getTurns().delayTask(captureTables()),
        files -> {
          isWriting = false;
          onSuccess.accept(files);
        },
        failure -> {
          isWriting = false;
          onFailure.accept(failure);
        });
  }

  /** Saves the tables and closes this set, without a polling thread. Blocking. */
  public List<StoredFile> writeFinalSnapshot() throws IOException {
    try {
      return captureTables().call();
    } finally {
      chain.releaseFiles();
      closeWorkers();
    }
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

  /** Returns the task that saves the tables as they are now. */
  private Worker.Task<List<StoredFile>> captureTables() {
    shared.beginEpoch();
    for (LongTable table : tables) {
      table.beginCapture();
    }
    long number = Math.max(checkpointNumber, snapshotNumber + 1);
    long contentHash = shared.contentHash;
    snapshotNumber = number;
    return () -> chain.appendFile(number, contentHash);
  }

  private void closeWorkers() {
    isClosed = true;
    writer.close();
    spareSlabs.close();
  }

  private long getUsedBytes() {
    long usedBytes = 0;
    for (int i = 0; i < tables.size(); i++) {
      usedBytes += tables.get(i).getUsedBytes();
    }
    return usedBytes;
  }
}
