package dev.orderpipe.migration.index;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import dev.orderpipe.migration.block.StoreRuntime;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps a trading day and a 96-bit key to a sequence number, a fingerprint and 64 bits of tags,
 * which take no space in a run file if they are 0. Entries are never changed, and are removed a day
 * at a time. After the load, only the polling thread uses the index, and no method waits for the
 * disk. The day {@link #ARCHIVE_DAY} is never removed, and has smaller runs.
 *
 * <p>For each batch of records, fill a {@link LookupBatch} and call {@link #resolve} until it
 * returns true. Then apply the records with {@link #find}, {@link #insert} and {@link
 * #dropDaysBefore}. Results and the state hash depend only on the sequence of those calls.
 */
public final class RequestIndex implements AutoCloseable {
  public static final int ARCHIVE_DAY = Integer.MAX_VALUE;

  /** The memory budget has full rings for the current and the previous day. */
  private static final int BUDGETED_RING_COUNT = 2;

  private static final int MAX_CACHED_ARCHIVE_RUNS = 3;

  private final IndexContext context;
  private final IndexContext archiveContext;
  private final List<DayIndex> days = new ArrayList<>();
  private final AtomicLong writeStallCount;

  /**
   * By the parity of the day, because undated requests alternate between two days. The archive is
   * last.
   */
  private final @Nullable DayIndex[] lastUsedDays = new DayIndex[3];

  private long stateHash;
  private long lastSequence;
  private long lastArchiveSequence;
  private int batchInsertCount;
  private boolean hasStartedMaintenance;

  private RequestIndex(IndexContext context, IndexContext archiveContext, List<StoredFile> snapshot)
      throws IOException {
    this.context = context;
    this.archiveContext = archiveContext;
    writeStallCount = context.runtime().registerMetric("write_stalls_total");
    // The newest day gets memory first.
    for (int day : IndexFileNames.listDays(snapshot).reversed()) {
      days.add(DayIndex.load(context, day, snapshot));
    }
    if (new IndexFileNames(ARCHIVE_DAY).hasFiles(snapshot)) {
      days.add(DayIndex.load(archiveContext, ARCHIVE_DAY, snapshot));
    }
    stateHash = days.stream().mapToLong(DayIndex::getStateHash).sum();
  }

  /** Loads the files of {@code snapshot} whose names start with "index/". Blocking. */
  public static RequestIndex load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    return StoreRuntime.load(
        "legacy_index",
        environment,
        store,
        runtime ->
            new RequestIndex(
                IndexContext.createForDays(runtime, settings),
                IndexContext.createForArchive(runtime, settings),
                snapshot));
  }

  /**
   * Continues the lookups of {@code batch}. Returns whether all are resolved and inserts may
   * follow.
   *
   * @throws IOException if a read or write has failed, after which the index is unusable
   */
  public boolean resolve(LookupBatch batch) throws IOException {
    if (!hasStartedMaintenance) {
      // A load leaves merges to repeat, but cannot submit jobs from its worker.
      hasStartedMaintenance = true;
      context.maintenance().startNextStep();
      archiveContext.maintenance().startNextStep();
    }

    context.runtime().checkFailure();
    int archiveFlushLimit = computeArchiveFlushLimit();
    DayIndex archive = getDay(ARCHIVE_DAY);
    if (archive != null) {
      archive.releaseOldRuns(Math.min(archiveFlushLimit - 1, MAX_CACHED_ARCHIVE_RUNS));
    }
    if (isWriteStalled(archiveFlushLimit)) {
      writeStallCount.incrementAndGet();
      return false;
    }
    // Only without a stall are all entries that have no file among the cached ones.
    startLookups(batch);
    context.runtime().checkFailure();
    batchInsertCount = 0;
    for (int i = 0; i < days.size(); i++) {
      days.get(i).populateRing();
      days.get(i).prioritizeLateFlush();
    }
    return isResolved(batch);
  }

  /** Returns whether the key of a resolved {@code lookup} is present now, and sets its entry. */
  public boolean find(Lookup lookup) {
    DayIndex day = getDay(lookup.getDay());
    if (day == null) {
      lookup.setEntry(0, 0, 0);
      return false;
    }
    return lookup.isFound() || day.findNewEntry(lookup);
  }

  /** Adds the key that {@link #find} has just reported absent. Its day must not be dropped. */
  public void insert(Lookup lookup, long sequence, long fingerprint, long tags) {
    boolean isArchive = lookup.getDay() == ARCHIVE_DAY;
    Invariants.check(
        !lookup.isFound() && sequence > (isArchive ? lastArchiveSequence : lastSequence),
        "new keys get ascending sequence numbers");
    if (isArchive) {
      lastArchiveSequence = sequence;
    } else {
      lastSequence = sequence;
    }
    Invariants.check(
        ++batchInsertCount <= IndexLayout.MAX_BATCH_INSERTS, "a batch fits in the ring");
    DayIndex day = getDay(lookup.getDay());
    if (day == null) {
      day = DayIndex.createEmpty(isArchive ? archiveContext : context, lookup.getDay());
      days.addFirst(day);
    }
    stateHash -= day.getStateHash();
    day.insert(lookup, sequence, fingerprint, tags);
    stateHash += day.getStateHash();
  }

  /** Removes whole days. */
  public void dropDaysBefore(int firstKeptDay) {
    dropDaysBetween(0, firstKeptDay);
  }

  /**
   * Removes the days before {@code firstKeptDay}, except those up to {@code lastPermanentDay}.
   * These release their cached entries, and take no further insert.
   */
  public void dropDaysBetween(int lastPermanentDay, int firstKeptDay) {
    for (int i = days.size() - 1; i >= 0; i--) {
      int day = days.get(i).getDay();
      if (day < firstKeptDay && day <= lastPermanentDay) {
        days.get(i).releaseCache();
      } else if (day < firstKeptDay) {
        stateHash -= days.get(i).getStateHash();
        days.remove(i).drop();
      }
    }
    Arrays.fill(lastUsedDays, null);
  }

  /** Prepares a table for the day that is about to get its first entry. */
  public void prepareNextDay() {
    context.recentPool().prepareFreeTable();
  }

  public long getEntryCount(int day) {
    DayIndex index = getDay(day);
    return index == null ? 0 : index.getEntryCount();
  }

  /** Returns a hash of all entries and their days, independent of the insertion order. */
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
    days.forEach(day -> parts.addAll(day.captureSnapshot()));
    context.runtime().writeSnapshot(parts, ownerFile, onSuccess, onFailure);
  }

  @Override
  public void close() {
    context.runtime().close();
  }

  private boolean isResolved(LookupBatch batch) {
    return batch.getStartedCount() == batch.size()
        && !context.resolver().hasPendingResults()
        && !archiveContext.resolver().hasPendingResults();
  }

  private void startLookups(LookupBatch batch) {
    while (batch.getStartedCount() < batch.size()) {
      int first = batch.getStartedCount();
      int end = batch.findGroupEnd(first, LookupBatch.MAX_GROUP_SIZE);
      DayIndex day = getDay(batch.get(first).getDay());
      LookupResolver resolver = (day == null ? context : day.getContext()).resolver();
      if (!resolver.hasIdleRead()) {
        return;
      }
      batch.setStartedCount(day == null ? end : resolver.startGroup(day, batch, first, end));
    }
  }

  /**
   * Returns the number of the archive's full runs without a file at which inserts wait. Those
   * beyond {@link IndexLayout#MAX_PENDING_FLUSHES} take memory that the days do not use.
   */
  private int computeArchiveFlushLimit() {
    long unusedRingEntries = (long) BUDGETED_RING_COUNT * context.layout().getCachedEntryCount();
    for (int i = 0; i < days.size(); i++) {
      if (days.get(i).getDay() != ARCHIVE_DAY) {
        unusedRingEntries -= days.get(i).getRecentEntries().getCachedCount();
      }
    }
    long unusedEntries =
        Math.max(0, unusedRingEntries)
            + context.segmentPool().getUnusedBytes() / EntryRing.BYTES_PER_ENTRY;
    IndexLayout layout = archiveContext.layout();
    return Math.clamp(
        IndexLayout.MAX_PENDING_FLUSHES + (unusedEntries >> layout.runBits()),
        IndexLayout.MAX_PENDING_FLUSHES,
        layout.maxPendingFlushes());
  }

  private boolean isWriteStalled(int archiveFlushLimit) {
    for (int i = 0; i < days.size(); i++) {
      DayIndex day = days.get(i);
      if (day.isWriteStalled(
          day.getDay() == ARCHIVE_DAY ? archiveFlushLimit : IndexLayout.MAX_PENDING_FLUSHES)) {
        return true;
      }
    }
    return context.segmentPool().isExhausted() || archiveContext.segmentPool().isExhausted();
  }

  private @Nullable DayIndex getDay(int day) {
    int slot = day == ARCHIVE_DAY ? lastUsedDays.length - 1 : day & 1;
    DayIndex index = lastUsedDays[slot];
    if (index == null || index.getDay() != day) {
      index = findDay(day);
      lastUsedDays[slot] = index;
    }
    return index;
  }

  private @Nullable DayIndex findDay(int day) {
    for (int i = 0; i < days.size(); i++) {
      if (days.get(i).getDay() == day) {
        return days.get(i);
      }
    }
    return null;
  }

  /** Releases the memory of all full runs, once they have files. No insert may follow. */
  public void releaseCaches() {
    days.forEach(DayIndex::releaseCache);
  }

  /** Like {@link #close}, on the worker that has just loaded the index. Blocking. */
  public void discard() throws IOException {
    context.runtime().releaseResources();
  }
}
