package dev.orderpipe.storage.fill;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.block.ReadPool;
import dev.orderpipe.storage.block.StoreRuntime;
import dev.orderpipe.storage.block.TailFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Fills by order: the newest in memory, and all full runs on disk. An append reads nothing, and a
 * query reads a block of each run since its order. After the load, only the polling thread uses the
 * store, and no method blocks.
 *
 * <p>For each batch, call {@link #beginBatch} and {@link #tryRequest} until {@link #isReady} is
 * true too. Then apply the batch with {@link #sumFills} and {@link #appendFill}.
 */
public final class FillStore implements AutoCloseable {
  public static final String FILE_PREFIX = "fills/";

  private static final String TAIL_PREFIX = FILE_PREFIX + "tail/";

  /** No batch starts while so many full runs wait for the disk. */
  private static final int MAX_PENDING_FLUSHES = 2;

  private final StoreRuntime runtime;
  private final int runRowCount;
  private final ReadPool<FillRead> reads;

  /**
   * Oldest first. The last ones may be in {@link #fullBuffers}, and are then searched in memory.
   */
  private final List<FillRun> runs = new ArrayList<>();

  private final ArrayDeque<FillBuffer> fullBuffers = new ArrayDeque<>();
  private final ArrayDeque<FillBuffer> freeBuffers = new ArrayDeque<>();

  /** The current batch's results from files: at most one per record. */
  private final Map<FillQuery, FillSum> fileSums = new HashMap<>();

  private FillBuffer activeBuffer;
  private TailFiles tailFiles;
  private long activeNumber;
  private long runsHashSum;
  private int completedFlushCount;
  private long batchSequence;

  private FillStore(StoreRuntime runtime, int runRowCount, List<StoredFile> snapshot)
      throws IOException {
    this.runtime = runtime;
    this.runRowCount = runRowCount;
    reads = new ReadPool<>(runtime, ReadPool.Purpose.STAMPED, FillRead::new);
    FileSeries runFiles = new FileSeries(snapshot, FillRun.FILE_PREFIX);
    for (long number : runFiles.getNumbers()) {
      addRun(FillRun.openFile(runtime.getFiles(), runFiles.getFile(number), runRowCount));
    }
    FileSeries tail = new FileSeries(snapshot, TAIL_PREFIX);
    activeNumber = TailFiles.getBufferNumber(tail);
    activeBuffer = new FillBuffer(runtime, runRowCount);
    tailFiles = createTailFiles();
    int tailRowCount = tail.getNumbers().isEmpty() ? 0 : tailFiles.load(tail) / FillRows.BYTES;
    while (activeBuffer.getRowCount() < tailRowCount) {
      activeBuffer.commitRow();
    }
  }

  /** Loads its files of {@code snapshot}, whose names start with {@link #FILE_PREFIX}. Blocking. */
  public static FillStore load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    int runRowCount = 1 << settings.getFillRunBits();
    return StoreRuntime.load(
        "fills", environment, store, runtime -> new FillStore(runtime, runRowCount, snapshot));
  }

  /** Releases memory only between batches, so that no run is counted twice or not at all. */
  public void beginBatch(long firstSequence) {
    if (firstSequence == batchSequence) {
      return;
    }
    batchSequence = firstSequence;
    fileSums.clear();
    for (; completedFlushCount > 0; completedFlushCount--) {
      freeBuffers.push(fullBuffers.remove());
    }
  }

  /** Starts the reads of {@code query}. Returns false if the call must be repeated later. */
  public boolean tryRequest(FillQuery query) {
    int endIndex = runs.size() - fullBuffers.size();
    if (endIndex <= 0
        || runs.get(endIndex - 1).getLastSequence() <= query.orderSequence()
        || fileSums.containsKey(query)) {
      return true;
    }
    if (!reads.hasIdleRead()) {
      return false;
    }
    List<FillRun> laterRuns =
        runs.subList(0, endIndex).stream()
            .filter(run -> run.getLastSequence() > query.orderSequence())
            .toList();
    FillSum sum = new FillSum();
    fileSums.put(query, sum);
    reads.getIdleRead().setTarget(query, laterRuns, sum);
    reads.startRead();
    return true;
  }

  /**
   * Returns whether the requested reads are complete, and the batch may append.
   *
   * @throws IOException if a read or write has failed, after which the store is unusable
   */
  public boolean isReady() throws IOException {
    runtime.checkFailure();
    return !reads.hasPendingResults()
        && fullBuffers.size() - completedFlushCount < MAX_PENDING_FLUSHES;
  }

  /** {@code query} must have been requested, unless it selects no fill of an earlier batch. */
  public FillSum sumFills(FillQuery query) {
    FillSum sum = new FillSum();
    FillSum fileSum = fileSums.get(query);
    if (fileSum != null) {
      sum.addFill(fileSum.getQuantity(), fileSum.getValue());
    }
    fullBuffers.forEach(buffer -> buffer.addSelectedFills(query, sum));
    activeBuffer.addSelectedFills(query, sum);
    return sum;
  }

  /** The sequence numbers of consecutive calls must ascend. */
  public void appendFill(long keyHigh, long keyLow, long sequence, long quantity, long value) {
    int row = activeBuffer.getRowCount();
    FillRows.putKey(activeBuffer.getRows(), row, keyHigh, keyLow);
    FillRows.putValues(activeBuffer.getRows(), row, sequence, quantity, value);
    activeBuffer.commitRow();
    if (activeBuffer.getRowCount() == runRowCount) {
      startFlush(new FillRun(runRowCount, sequence, activeBuffer.getHashSum()));
      activeNumber++;
      activeBuffer =
          freeBuffers.isEmpty() ? new FillBuffer(runtime, runRowCount) : freeBuffers.pop();
      activeBuffer.clearRows();
      tailFiles = createTailFiles();
    }
  }

  /** Drops the runs that end before {@code sequence}. No earlier order may be queried again. */
  public void dropBefore(long sequence) {
    List<FillRun> dropped =
        runs.stream().takeWhile(run -> run.getLastSequence() < sequence).toList();
    runs.subList(0, dropped.size()).clear();
    runsHashSum -= dropped.stream().mapToLong(FillRun::getHashSum).sum();
    runtime.closeLater(dropped);
  }

  /** Returns 0 for an empty store. */
  public long getStateHash() {
    return runsHashSum + activeBuffer.getHashSum();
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
    runs.forEach(run -> parts.add(() -> List.of(run.getFile().getFile())));
    FillBuffer buffer = activeBuffer;
    TailFiles tail = tailFiles;
    int rowCount = buffer.getRowCount();
    long hashSum = buffer.getHashSum();
    parts.add(
        () -> {
          buffer.checkHashSum(rowCount, hashSum);
          return tail.write(rowCount * FillRows.BYTES);
        });
    runtime.writeSnapshot(parts, ownerFile, onSuccess, onFailure);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private void addRun(FillRun run) {
    runs.add(run);
    runsHashSum += run.getHashSum();
  }

  private TailFiles createTailFiles() {
    return new TailFiles(runtime.getFiles(), TAIL_PREFIX, activeNumber, activeBuffer.getRows());
  }

  private void startFlush(FillRun run) {
    FillBuffer buffer = activeBuffer;
    TailFiles tail = tailFiles;
    long number = activeNumber;
    addRun(run);
    fullBuffers.add(buffer);
    runtime.write(
        () -> {
          tail.close();
          run.writeFile(runtime.getFiles(), number, buffer);
          return run;
        },
        _ -> completedFlushCount++);
  }
}
