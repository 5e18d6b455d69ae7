package dev.orderpipe.storage.index;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.ReadPool.Purpose;
import dev.orderpipe.storage.block.StoreRuntime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbered tables that map a 96-bit key to a sequence number, a fingerprint and 64 bits of tags,
 * which take no space in a run file if they are 0. Entries are never changed, and are removed a
 * table at a time. After the load, only the polling thread uses the index, and no method waits for
 * the disk.
 *
 * <p>For each batch of records, add every key that it may search in an existing table to a {@link
 * LookupBatch}, and call {@link #resolve} until it returns true. Then apply the records with {@link
 * #findEntry}, {@link #insertEntry} and {@link #dropTable}. Results and the state hash depend only
 * on the sequence of those calls.
 */
public final class RequestIndex implements AutoCloseable {
  private static final int CACHE_SIZE = 32;

  private final IndexContext context;
  private final List<IndexTable> tables = new ArrayList<>();
  private final FoundEntry recentEntry = new FoundEntry();
  private final AtomicLong writeStallCount;
  private LookupBatch resolvedBatch = new LookupBatch();

  /** A direct-mapped cache of {@link #tables}; see {@link #getCacheIndex}. */
  private final @Nullable IndexTable[] cachedTables = new IndexTable[CACHE_SIZE];

  private long stateHash;
  private int batchInsertCount;
  private boolean hasStartedMaintenance;

  private RequestIndex(IndexContext context, List<StoredFile> snapshot) throws IOException {
    this.context = context;
    writeStallCount = context.runtime().registerMetric("write_stalls_total");
    // The table with the highest ID gets memory first.
    for (int tableId : IndexFileNames.listTableIds(snapshot).reversed()) {
      tables.add(IndexTable.load(context, tableId, snapshot));
    }
    stateHash = tables.stream().mapToLong(IndexTable::getStateHash).sum();
  }

  /** Loads the files of {@code snapshot} whose names start with "index/". Blocking. */
  public static RequestIndex load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    return preload(environment, store, settings, List.of()).load(snapshot);
  }

  /** Loads one snapshot. */
  public interface Loader {
    RequestIndex load(List<StoredFile> snapshot) throws IOException;
  }

  /** Reads the locators of {@code localSnapshot}, most of which a later one shares. Blocking. */
  public static Loader preload(
      Environment environment,
      FileStore store,
      StorageSettings settings,
      List<StoredFile> localSnapshot)
      throws IOException {
    IndexContext context =
        StoreRuntime.load(
            "index", environment, store, runtime -> IndexContext.create(runtime, settings));
    context.segmentLoader().preloadSegments(localSnapshot);
    return snapshot -> {
      context.segmentLoader().releaseSegmentsNotIn(snapshot);
      return context.runtime().runLoader(_ -> new RequestIndex(context, snapshot));
    };
  }

  /**
   * Continues the lookups of {@code batch}. Returns whether all are resolved and inserts may
   * follow. {@code batch} must then stay unchanged until its records are applied.
   *
   * @throws IOException if a read or write has failed, after which the index is unusable
   */
  public boolean resolve(LookupBatch batch) throws IOException {
    if (!hasStartedMaintenance) {
      // A load leaves merges to repeat, but cannot submit jobs from its worker.
      hasStartedMaintenance = true;
      context.maintenance().startNextStep();
    }
    context.runtime().checkFailure();
    if (isWriteStalled()) {
      writeStallCount.incrementAndGet();
      return false;
    }
    if (batch.markStarted()) {
      for (int i = 0; i < tables.size(); i++) {
        tables.get(i).beginBatch();
      }
    }
    boolean isResolved = continueLookups(Purpose.STAMPED, batch, /* isPrefetch= */ false);
    context.runtime().checkFailure();
    resolvedBatch = batch;
    batchInsertCount = 0;
    return isResolved;
  }

  /** Returns whether {@link #resolve} waits for a read that is still in progress. */
  public boolean hasRunningReads() {
    return context.stampedResolver().hasRunningReads();
  }

  /** Reads the blocks of a later {@code batch} into the page cache. It may be reused at once. */
  public void prefetch(LookupBatch batch) {
    continueLookups(Purpose.STAMPED, batch, /* isPrefetch= */ true);
  }

  /**
   * Continues lookups whose results are only hints, without delaying {@link #resolve}. Returns
   * whether all their reads have ended.
   */
  public boolean resolveUnstamped(LookupBatch batch) {
    return continueLookups(Purpose.UNSTAMPED, batch, /* isPrefetch= */ false);
  }

  /** Returns the entry of a key of the resolved batch, which is valid until the next call. */
  public @Nullable FoundEntry findEntry(int tableId, long keyHigh, int keyLow) {
    IndexTable table = findTable(tableId);
    if (table == null) {
      return null;
    }
    // A linear search, so it runs only in tests.
    assert table.isInMemory() || resolvedBatch.getKeys(tableId).containsKey(keyHigh, keyLow);
    long address = table.findRecentEntry(keyHigh, keyLow);
    if (address != RecentEntries.ABSENT) {
      IndexEntry.readValues(address, recentEntry);
      return recentEntry;
    }
    return resolvedBatch.getFoundEntries().findEntry(tableId, keyHigh, keyLow);
  }

  /** Adds an absent key, and its table if needed. A dropped table's ID must not be used again. */
  public void insertEntry(
      int tableId, long keyHigh, int keyLow, long sequence, long fingerprint, long tags) {
    Invariants.check(
        ++batchInsertCount <= IndexLayout.MAX_BATCH_INSERTS && sequence > 0,
        "a batch fits in the ring, and has positive sequence numbers");
    IndexTable table = findTable(tableId);
    if (table == null) {
      table = addTable(tableId);
    }
    stateHash += table.insertEntry(keyHigh, keyLow, sequence, fingerprint, tags);
  }

  /** Removes all entries of a table, if it exists. */
  public void dropTable(int tableId) {
    IndexTable table = findTable(tableId);
    if (table != null) {
      stateHash -= table.getStateHash();
      tables.remove(table);
      cachedTables[getCacheIndex(tableId)] = null;
      table.drop();
    }
  }

  public long getEntryCount(int tableId) {
    IndexTable table = findTable(tableId);
    return table == null ? 0 : table.getEntryCount();
  }

  /** Returns a hash of all entries and their tables, independent of the insertion order. */
  public long getStateHash() {
    return stateHash;
  }

  /**
   * Saves the current state in the background, together with the file that {@code ownerFile}
   * writes. The reported files are durable and pinned once.
   */
  public void writeSnapshot(
      Worker.Task<StoredFile> ownerFile,
      Consumer<List<StoredFile>> onSuccess,
      Consumer<IOException> onFailure) {
    List<Worker.Task<List<StoredFile>>> parts = new ArrayList<>();
    for (IndexTable table : tables) {
      table.captureSnapshot(parts);
    }
    context.runtime().writeSnapshot(parts, ownerFile, onSuccess, onFailure);
  }

  @Override
  public void close() {
    context.runtime().close();
  }

  /** Keeps {@link #tables} in the order of a load, so that all replicas list their files alike. */
  private IndexTable addTable(int tableId) {
    IndexTable table = IndexTable.createEmpty(context, tableId);
    int index = 0;
    while (index < tables.size() && tables.get(index).getId() > tableId) {
      index++;
    }
    tables.add(index, table);
    return table;
  }

  private boolean continueLookups(Purpose purpose, LookupBatch batch, boolean isPrefetch) {
    LookupResolver resolver = context.getResolver(purpose);
    for (int i = 0; i < batch.getTableCount(); i++) {
      KeyColumns keys = batch.getKeysAt(i);
      IndexTable table = findTable(keys.tableId);
      if (table != null && !resolver.startLookups(table, batch, keys, isPrefetch)) {
        return false;
      }
    }
    return !resolver.hasPendingResults();
  }

  private boolean isWriteStalled() {
    for (int i = 0; i < tables.size(); i++) {
      if (tables.get(i).isWriteStalled()) {
        return true;
      }
    }
    return context.segmentPool().isExhausted();
  }

  @Nullable IndexTable findTable(int tableId) {
    IndexTable table = cachedTables[getCacheIndex(tableId)];
    return table != null && table.getId() == tableId ? table : searchTables(tableId);
  }

  /** The table 0 shares its index with no other, and neither do 16 consecutive IDs. */
  private static int getCacheIndex(int tableId) {
    return (2 * tableId - (-tableId >>> (Integer.SIZE - 1))) & (CACHE_SIZE - 1);
  }

  private @Nullable IndexTable searchTables(int tableId) {
    for (int i = 0; i < tables.size(); i++) {
      if (tables.get(i).getId() == tableId) {
        cachedTables[getCacheIndex(tableId)] = tables.get(i);
        return tables.get(i);
      }
    }
    return null;
  }
}
