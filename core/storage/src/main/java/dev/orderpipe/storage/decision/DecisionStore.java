package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.block.ReadPool;
import dev.orderpipe.storage.block.StoreRuntime;
import dev.orderpipe.storage.block.TailFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * One byte per sequence number: the newest pages in memory, all full pages on disk. After the load,
 * only the polling thread uses it, and no method blocks.
 *
 * <p>For each batch, call {@link #request} with every sequence number that the batch reads, until
 * {@link #isReady} returns true. Then apply the batch with {@link #get} and {@link #append}.
 */
public final class DecisionStore implements AutoCloseable {
  private static final int MIN_RESIDENT_PAGES = 2;
  private static final int MAX_RESIDENT_PAGES = 8;
  private static final long NOT_REQUESTED = Long.MIN_VALUE;
  private static final long PENDING = Long.MAX_VALUE;

  private final StoreRuntime runtime;
  private final PageLayout layout;
  private final PageArchive archive;
  private final ReadPool<DecisionRead> reads;
  private final AtomicLong writeStallCount;

  /** Consecutive pages. The last one takes appends; every page without a file is included. */
  private final List<DecisionPage> residentPages = new ArrayList<>();

  private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();

  /** The current batch's decisions from pages that are not resident: at most one per record. */
  private final Long2LongHashMap coldDecisions = new Long2LongHashMap(NOT_REQUESTED);

  private DecisionPage activePage;

  /** A round is a series of requests and the call of {@link #isReady} that ends it. */
  private boolean isInRound;

  private boolean hasAppended;
  private boolean hasDeferredRequest;

  private DecisionStore(StoreRuntime runtime, PageLayout layout, List<StoredFile> snapshot)
      throws IOException {
    this.runtime = runtime;
    this.layout = layout;
    reads =
        new ReadPool<>(
            runtime, ReadPool.Purpose.STAMPED, () -> new DecisionRead(layout, coldDecisions));
    writeStallCount = runtime.registerMetric("write_stalls_total");
    FileSeries tail = new FileSeries(snapshot, DecisionPage.TAIL_PREFIX);
    FileSeries pages = new FileSeries(snapshot, DecisionPage.FILE_PREFIX);
    long activePageNumber = TailFiles.getBufferNumber(tail);
    archive = new PageArchive(runtime, layout, pages, activePageNumber);
    activePage = addPage(activePageNumber);
    if (!tail.getNumbers().isEmpty()) {
      activePage.load(tail);
    }
  }

  /** Loads the files of {@code snapshot} whose names start with "decisions/". Blocking. */
  public static DecisionStore load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    PageLayout layout = new PageLayout(settings.decisionPageBits());
    return StoreRuntime.load(
        "decisions", environment, store, runtime -> new DecisionStore(runtime, layout, snapshot));
  }

  /** Announces that the next batch reads {@code sequence}, which that batch itself may append. */
  public void request(long sequence) {
    beginRound();
    if (!isCold(sequence) || coldDecisions.containsKey(sequence)) {
      return;
    }
    if (reads.hasIdleRead()) {
      coldDecisions.put(sequence, PENDING);
      setReadTarget(sequence);
      reads.startRead();
    } else {
      hasDeferredRequest = true;
    }
  }

  /** Hints that a later batch reads {@code sequence}. */
  public void prefetch(long sequence) {
    if (isCold(sequence) && reads.hasIdleRead()) {
      setReadTarget(sequence);
      reads.startPrefetch();
    }
  }

  /**
   * Returns whether the next batch can be applied. If not, repeat its requests later.
   *
   * @throws IOException if a read or write has failed, after which the store is unusable
   */
  public boolean isReady() throws IOException {
    runtime.checkFailure();
    beginRound();
    boolean hasAllResults = !hasDeferredRequest && !reads.hasPendingResults();
    hasDeferredRequest = false;
    isInRound = false;
    if (residentPages.size() >= MAX_RESIDENT_PAGES) {
      writeStallCount.incrementAndGet();
      return false;
    }
    return hasAllResults;
  }

  /** Returns the decision at {@code sequence}, which was requested for the current batch. */
  public byte get(long sequence) {
    long pageIndex = layout.getPageNumber(sequence) - residentPages.getFirst().getNumber();
    if (pageIndex < 0) {
      long decision = coldDecisions.get(sequence);
      Invariants.check(decision == (byte) decision, "a cold decision was read", sequence, decision);
      return (byte) decision;
    }
    Invariants.check(
        sequence < getNextSequence(), "a decision was appended", sequence, getNextSequence());
    return residentPages.get((int) pageIndex).getDecisions().get(layout.getOffsetInPage(sequence));
  }

  /** Records the decision at the next sequence number. */
  public void append(long sequence, byte decision) {
    Invariants.check(
        sequence == getNextSequence(), "decisions are consecutive", sequence, getNextSequence());
    hasAppended = true;
    DecisionPage page = activePage;
    page.append(decision);
    if (page.isFull()) {
      archive.appendPage(page);
      activePage = addPage(page.getNumber() + 1);
    }
  }

  /** Drops the pages that end before {@code sequence}. No earlier decision may be read again. */
  public void dropBefore(long sequence) {
    archive.dropBefore(layout.getPageNumber(sequence));
  }

  public long getStateHash() {
    return archive.getHashSum() + activePage.getHashSum() + getNextSequence();
  }

  /**
   * Saves the current state in the background, together with the file that {@code ownerFile}
   * writes. The reported files are durable and pinned once.
   */
  public void writeSnapshot(
      Worker.Task<StoredFile> ownerFile,
      Consumer<List<StoredFile>> onSuccess,
      Consumer<IOException> onFailure) {
    runtime.writeSnapshot(
        List.of(archive.captureSnapshot(), activePage.captureSnapshot()),
        ownerFile,
        onSuccess,
        onFailure);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private long getNextSequence() {
    return activePage.getNextSequence();
  }

  private boolean isCold(long sequence) {
    long pageNumber = layout.getPageNumber(sequence);
    return pageNumber >= archive.getFirstPageNumber()
        && pageNumber < residentPages.getFirst().getNumber();
  }

  private void setReadTarget(long sequence) {
    reads.getIdleRead().setTarget(archive.getPageFile(layout.getPageNumber(sequence)), sequence);
  }

  private DecisionPage addPage(long number) {
    ByteBuffer buffer =
        freeBuffers.isEmpty()
            ? runtime.getMemory().allocate(layout.getPageBytes())
            : freeBuffers.pop();
    residentPages.add(new DecisionPage(runtime.getFiles(), layout, number, buffer));
    return residentPages.getLast();
  }

  /** Releases pages only here, so a page that a request found resident stays so for its batch. */
  private void beginRound() {
    if (isInRound) {
      return;
    }
    isInRound = true;
    if (hasAppended) {
      hasAppended = false;
      coldDecisions.clear();
    }
    int keptPageCount = Math.max(MIN_RESIDENT_PAGES, archive.getPendingFlushCount() + 1);
    while (residentPages.size() > keptPageCount) {
      freeBuffers.push(residentPages.removeFirst().getDecisions());
    }
  }
}
