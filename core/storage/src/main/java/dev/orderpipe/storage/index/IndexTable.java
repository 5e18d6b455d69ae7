package dev.orderpipe.storage.index;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.FileSeries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The entries of one table, cut into runs of equal entry count in insertion order. A full run is
 * written once and never rewritten, so its file is the same on every replica.
 */
final class IndexTable {

  /** A paced flush and a snapshot together take about this long. */
  private static final long MIN_PACED_FLUSH_INTERVAL_NS = 1_500_000_000;

  private final IndexContext context;
  private final int id;
  private final IndexFileNames names;
  private final LocatorSet locators;

  /** By run number. Readers on workers access it while it grows. */
  private final List<BlockFile> runFiles = new CopyOnWriteArrayList<>();

  private final RecentEntries recent;

  /** The first run that this process has had in memory. */
  private final int firstRecentRun;

  /** The full runs that have no file yet, oldest first. */
  private final ArrayDeque<MemoryRun> flushingRuns = new ArrayDeque<>();

  /** During a batch, the locators are not searched for the entries from this position on. */
  private long firstExactPosition;

  private MemoryRun activeRun;
  private long fullRunsHashSum;
  private long populatedPosition;
  private long runStartNs;

  private IndexTable(IndexContext context, int id, int activeRunNumber) {
    this.context = context;
    this.id = id;
    names = new IndexFileNames(id);
    locators = context.maintenance().addTable();
    firstRecentRun = activeRunNumber;
    runStartNs = context.runtime().getNowNs();
    recent = context.recentPool().createEntries(context.layout().getFirstPosition(activeRunNumber));
    activeRun = new MemoryRun(context, names, activeRunNumber, recent.getRing());
  }

  static IndexTable createEmpty(IndexContext context, int id) {
    IndexTable table = new IndexTable(context, id, 0);
    context.recentPool().prepareSecondBuckets();
    return table;
  }

  /** Reads the tail and the locators, but only the footers of the run files. Blocking. */
  static IndexTable load(IndexContext context, int id, List<StoredFile> snapshot)
      throws IOException {
    FileSeries runs = new FileSeries(snapshot, new IndexFileNames(id).getRunPrefix());
    int runCount = runs.getNumbers().size();
    IndexTable index = new IndexTable(context, id, runCount);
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

  int getId() {
    return id;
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

  /** Returns the table's term in the state hash. An odd factor loses no bits of the sum. */
  long getStateHash() {
    return (fullRunsHashSum + activeRun.getHashSum()) * getHashFactor();
  }

  /** Returns whether a batch could overwrite an entry that only the ring can find. */
  boolean isWriteStalled() {
    IndexLayout layout = context.layout();
    long exactCount = recent.getNextPosition() - layout.getFirstPosition(getFirstExactRun());
    return exactCount + IndexLayout.MAX_BATCH_INSERTS >= layout.getRingCapacity();
  }

  /**
   * Returns the first run from which on a search of the recent entries must miss no key. That
   * includes the newest full run, so that its locator need not be probed.
   */
  int getFirstExactRun() {
    return Math.clamp(activeRun.getNumber() - 1L, firstRecentRun, runFiles.size());
  }

  /** Returns whether {@link #findRecentEntry} searches all entries. */
  boolean isInMemory() {
    return firstExactPosition == 0;
  }

  /** Precedes the first lookups of a batch, during which further flushes may complete. */
  void beginBatch() {
    IndexLayout layout = context.layout();
    firstExactPosition = layout.getFirstPosition(getFirstExactRun());
    // The ring's first pass takes page faults.
    long firstPassEnd = layout.getFirstPosition(firstRecentRun) + layout.getCachedEntryCount();
    populatedPosition = context.recentPool().populateAhead(recent, populatedPosition, firstPassEnd);
    // A flush that is still pending when the next run is three quarters full is no longer paced.
    long activeCount = recent.getNextPosition() - layout.getFirstPosition(activeRun.getNumber());
    if (!flushingRuns.isEmpty() && activeCount >= layout.getRunEntryCount() * 3 / 4) {
      context.runtime().getFiles().getStore().setWritesUrgent(true);
    }
  }

  /** Searches the entries for which this batch has not searched the locators. */
  long findRecentEntry(long keyHigh, int keyLow) {
    return recent.findEntry(keyHigh, keyLow, firstExactPosition);
  }

  /** Returns the change of {@link #getStateHash}. */
  long insertEntry(long keyHigh, int keyLow, long sequence, long fingerprint, long tags) {
    IndexEntry.write(recent.add(keyHigh), keyHigh, keyLow, sequence, fingerprint, tags);
    long entryHash = IndexEntry.hash(keyHigh, keyLow, sequence, fingerprint, tags);
    activeRun.countEntry(entryHash);
    if (activeRun.isFull()) {
      startFlush();
    }
    return entryHash * getHashFactor();
  }

  /** Adds to {@code parts} the writer's tasks that save the entries inserted so far. */
  void captureSnapshot(List<Worker.Task<List<StoredFile>>> parts) {
    List<BlockFile> files = locators.listSnapshotFiles();
    files.addAll(runFiles);
    parts.add(() -> files.stream().map(BlockFile::getFile).toList());
    for (MemoryRun run : flushingRuns) {
      parts.add(run.captureSnapshot());
    }
    parts.add(activeRun.captureSnapshot());
  }

  /** Releases the table's memory and files, once the writer's queued jobs no longer need them. */
  void drop() {
    context.recentPool().releaseEntries(recent);
    context.runtime().closeLater(List.of(activeRun), this::releaseResources);
  }

  private long getHashFactor() {
    return 2L * id + 1;
  }

  private void releaseResources() {
    context.runtime().closeLater(runFiles);
    context.maintenance().dropTable(locators);
  }

  private void startFlush() {
    MemoryRun run = activeRun;
    fullRunsHashSum += run.getHashSum();
    selectWritePace();
    flushingRuns.add(run);
    activeRun = new MemoryRun(context, names, run.getNumber() + 1, recent.getRing());
    ByteBuffer segmentMemory = context.segmentPool().takeBuffer();
    context.runtime().write(() -> run.flush(segmentMemory), this::completeFlush);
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
    context.recentPool().prepareFreeBuckets();
    context.maintenance().decaySearchCounts();
    context.maintenance().startNextStep();
  }
}
