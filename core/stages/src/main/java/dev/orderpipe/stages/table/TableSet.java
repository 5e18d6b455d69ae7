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
  private final SlabPopulator populator;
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

  /** {@code memoryLimit} supplies the bytes that the tables may take, on any thread. */
  public TableSet(Environment environment, FileStore store, LongSupplier memoryLimit) {
    this.memoryLimit = memoryLimit;
    this.store = store;
    chain = new SnapshotChain(environment, store, memoryLimit);
    writer = environment.createWorker("table-writer", Environment.Priority.BACKGROUND);
    populator =
        new SlabPopulator(
            environment.createWorker("table-allocator", Environment.Priority.BACKGROUND),
            memoryLimit);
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
    table.addSlabsTo(populator);
    return table;
  }

  /**
   * Returns an array of longs for derived state, which grows like a table and is in no snapshot.
   */
  public Slabs createLongArray() {
    Slabs array = new Slabs(shared.memory, Long.BYTES);
    populator.addSlabs(array);
    return array;
  }

  public LoadQueue createLoadQueue() {
    return new LoadQueue(shared.memory);
  }

  /** Returns the bytes of the off-heap memory that has been used or populated. */
  public long computeResidentBytes() {
    return shared.memory.computeResidentBytes();
  }

  public long getContentHash() {
    return shared.getContentHash();
  }

  /**
   * Prepares the one {@link #load} that must follow, of this or another snapshot. A further call
   * reads only the files that continue the previous snapshot. Blocking.
   */
  public void preload(List<StoredFile> localSnapshot) {
    chain.preloadFiles(localSnapshot);
  }

  /**
   * Fills the tables, which must be empty, from {@code snapshot}. A failure closes this set.
   * Blocking.
   */
  public void load(List<StoredFile> snapshot) throws IOException {
    try {
      snapshotNumber = chain.loadFiles(snapshot);
      checkpointNumber = snapshotNumber;
    } catch (IOException e) {
      // No file is pinned yet, and only the polling thread may submit the job of close().
      closeWorkers();
      shared.memory.discardContent();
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
      tables.forEach(table -> table.getCapture().getUndoLog().discardContent());
      if (getUsedBytes() > maxBytes) {
        throw new InsufficientMemoryException(getUsedBytes(), maxBytes);
      }
    }
    return true;
  }

  /** Lets a worker populate the memory for the tables' next growth. Call it often. */
  public void replenishSpareMemory() {
    populator.populateSpareUnits();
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
        store.getScheduler().delayTask(captureTables()),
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
      shared.memory.discardContent();
    }
  }

  /** Releases the files and the memory. The rows are undefined afterwards. */
  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    writer.submit(
        () -> {
          chain.releaseFiles();
          shared.memory.discardContent();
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
    long contentHash = shared.getContentHash();
    snapshotNumber = number;
    return () -> chain.appendFile(number, contentHash);
  }

  private void closeWorkers() {
    isClosed = true;
    writer.close();
    populator.close();
  }

  private long getUsedBytes() {
    long usedBytes = 0;
    for (int i = 0; i < tables.size(); i++) {
      usedBytes += tables.get(i).getUsedBytes();
    }
    return usedBytes;
  }
}
