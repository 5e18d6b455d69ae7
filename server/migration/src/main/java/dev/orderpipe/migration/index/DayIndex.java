package dev.orderpipe.migration.index;

import dev.orderpipe.io.Worker;
import dev.orderpipe.migration.block.BlockFile;
import dev.orderpipe.migration.block.FileSeries;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The entries of one trading day, cut into runs of equal entry count in insertion order. A full run
 * is written once and never rewritten, so its file is the same on every replica.
 */
final class DayIndex {

  /** A paced flush and a snapshot together take about this long. */
  private static final long MIN_PACED_FLUSH_INTERVAL_NS = 1_500_000_000;

  private final IndexContext context;
  private final int day;
  private final IndexFileNames names;
  private final LocatorSet locators;

  /** By run number. Readers on workers access it while it grows. */
  private final List<BlockFile> runFiles = new CopyOnWriteArrayList<>();

  private final RecentEntries recent;

  /** The first run that this process has had in memory, and not released. */
  private int firstRecentRun;

  /** The full runs that have no file yet, oldest first. */
  private final ArrayDeque<MemoryRun> flushingRuns = new ArrayDeque<>();

  /** The runs before {@link #firstRecentRun} whose pages a worker has yet to discard. */
  private int pendingReleaseCount;

  private MemoryRun activeRun;
  private long fullRunsHashSum;
  private long populatedPosition;
  private long runStartNs;
  private boolean cachesFullRuns = true;

  private DayIndex(IndexContext context, int day, int activeRunNumber) {
    this.context = context;
    this.day = day;
    names = new IndexFileNames(day);
    locators = context.maintenance().addDay(day);
    firstRecentRun = activeRunNumber;
    runStartNs = context.runtime().getNowNs();
    recent = context.recentPool().createEntries(context.layout().getFirstPosition(activeRunNumber));
    activeRun = new MemoryRun(context, names, activeRunNumber, recent.getRing());
  }

  static DayIndex createEmpty(IndexContext context, int day) {
    return new DayIndex(context, day, 0);
  }

  /** Reads the tail and the locators, but only the footers of the run files. Blocking. */
  static DayIndex load(IndexContext context, int day, List<StoredFile> snapshot)
      throws IOException {
    FileSeries runs = new FileSeries(snapshot, new IndexFileNames(day).getRunPrefix());
    int runCount = runs.getNumbers().size();
    DayIndex index = new DayIndex(context, day, runCount);
    for (int number = 0; number < runCount; number++) {
      BlockFile file =
          BlockFile.open(
              context.runtime().getFiles(),
              runs.getFile(number),
              context.layout().getRunBlockCount());
      index.runFiles.add(file);
      index.fullRunsHashSum += file.getHashSum();
    }
    index.activeRun.load(snapshot, index.recent);
    new LocatorLoader(context, index.names, snapshot).load(runCount).forEach(index.locators::add);
    return index;
  }

  int getDay() {
    return day;
  }

  IndexContext getContext() {
    return context;
  }

  long getEntryCount() {
    return recent.getNextPosition();
  }

  LocatorSet getLocators() {
    return locators;
  }

  List<BlockFile> getRunFiles() {
    return runFiles;
  }

  RecentEntries getRecentEntries() {
    return recent;
  }

  /** Returns the day's term in the state hash. An odd factor loses no bits of the sum. */
  long getStateHash() {
    return (fullRunsHashSum + activeRun.getHashSum()) * (2L * getDay() + 1);
  }

  /** Returns whether inserts must wait, for a flush or for {@link #releaseOldRuns}. */
  boolean isWriteStalled(int pendingFlushLimit) {
    int residentRunCount = activeRun.getNumber() - firstRecentRun + pendingReleaseCount;
    int residentRunLimit = Math.min(pendingFlushLimit + 1, context.layout().maxPendingFlushes());
    return flushingRuns.size() >= pendingFlushLimit
        || (pendingReleaseCount > 0 && residentRunCount >= residentRunLimit);
  }

  /**
   * Returns the first run from which on a search of the recent entries must miss no key. That
   * includes the newest full run, so that its locator need not be probed.
   */
  int getFirstExactRun() {
    return Math.clamp(activeRun.getNumber() - 1L, firstRecentRun, runFiles.size());
  }

  /** Returns the number of entries from {@link #getFirstExactRun} on. */
  int getExactCount() {
    return (int) (recent.getNextPosition() - context.layout().getFirstPosition(getFirstExactRun()));
  }

  /** Searches the entries that were inserted since {@code lookup} was resolved. */
  boolean findNewEntry(Lookup lookup) {
    return recent.findSince(lookup, lookup.getSearchedCount());
  }

  void insert(Lookup key, long sequence, long fingerprint, long tags) {
    long entry = recent.add(key.getKeyHigh());
    IndexEntry.write(entry, key, sequence, fingerprint, tags);
    activeRun.countEntry(IndexEntry.hash(key, sequence, fingerprint, tags));
    if (activeRun.isFull()) {
      startFlush();
    }
  }

  /** Has the memory of the next inserts made resident, during the ring's first pass. */
  void populateRing() {
    long endPosition =
        context.layout().getFirstPosition(firstRecentRun) + context.layout().getCachedEntryCount();
    populatedPosition = context.recentPool().populateAhead(recent, populatedPosition, endPosition);
  }

  /** Ends the pacing of a flush that is still pending when the next run is three quarters full. */
  void prioritizeLateFlush() {
    long activeCount =
        recent.getNextPosition() - context.layout().getFirstPosition(activeRun.getNumber());
    if (!flushingRuns.isEmpty() && activeCount >= context.layout().getRunEntryCount() * 3 / 4) {
      context.runtime().getFiles().getStore().setWritesUrgent(true);
    }
  }

  /** Returns the writer's tasks that save the entries inserted so far. */
  List<Worker.Task<List<StoredFile>>> captureSnapshot() {
    List<BlockFile> files = locators.listSnapshotFiles();
    files.addAll(runFiles);
    List<Worker.Task<List<StoredFile>>> parts = new ArrayList<>();
    parts.add(() -> files.stream().map(BlockFile::getFile).toList());
    flushingRuns.forEach(run -> parts.add(run.captureSnapshot()));
    parts.add(activeRun.captureSnapshot());
    return parts;
  }

  /** Releases the memory of the full runs, once they have files. No insert may follow. */
  void releaseCache() {
    cachesFullRuns = false;
    if (flushingRuns.isEmpty() && firstRecentRun < activeRun.getNumber()) {
      firstRecentRun = activeRun.getNumber();
      populatedPosition = Long.MAX_VALUE;
      context
          .recentPool()
          .releaseOtherRuns(recent, context.layout().getFirstPosition(firstRecentRun));
    }
  }

  /** Releases the memory of the runs that have files, except the last {@code cachedRunCount}. */
  void releaseOldRuns(int cachedRunCount) {
    while (firstRecentRun < Math.min(activeRun.getNumber() - cachedRunCount, runFiles.size())) {
      pendingReleaseCount++;
      context.recentPool().releaseRun(recent, firstRecentRun++, () -> pendingReleaseCount--);
    }
  }

  /** Releases the day's memory and files, once the writer's queued jobs no longer need them. */
  void drop() {
    context.recentPool().releaseEntries(recent);
    context.runtime().closeLater(List.of(activeRun), this::releaseResources);
  }

  private void releaseResources() {

    context.runtime().closeLater(runFiles);
    context.maintenance().dropDay(getDay());
  }

  private void startFlush() {
    MemoryRun run = activeRun;
    fullRunsHashSum += run.getHashSum();
    selectWritePace();
    flushingRuns.add(run);
    activeRun = new MemoryRun(context, names, run.getNumber() + 1, recent.getRing());
    ByteBuffer segmentMemory = context.segmentPool().takeBuffer();
    context
        .runtime()
        .write(() -> run.flush(context.runWriter(), segmentMemory), this::completeFlush);
    // The pool's reserve covers only two flushes, so further ones need evictions.
    context.maintenance().startNextStep();
  }

  private void selectWritePace() {
    long nowNs = context.runtime().getNowNs();
    boolean isUrgent = nowNs - runStartNs < MIN_PACED_FLUSH_INTERVAL_NS || !flushingRuns.isEmpty();
    context.runtime().getFiles().getStore().setWritesUrgent(isUrgent);
    runStartNs = nowNs;
  }

  private void completeFlush(RunWriter.Result result) {
    Locator locator = new Locator(names, new RunRange(runFiles.size(), 0));
    locator.setSegment(0, result.segment());
    runFiles.add(result.runFile());
    locators.add(locator);
    flushingRuns.removeFirst();
    if (!cachesFullRuns) {
      releaseCache();
    }
    if (day != RequestIndex.ARCHIVE_DAY) {
      context.recentPool().prepareNextDay();
    }
    context.maintenance().startNextStep();
  }
}
