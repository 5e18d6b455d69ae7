package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.ReadPool;
import dev.orderpipe.storage.block.StoreRuntime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * The decisions by sequence number. A <i>recent</i> log has one byte for each, from the first kept
 * sequence number on. The {@link PermanentDecisions} are stored a second time, and never dropped.
 * After the load, only the polling thread uses it, and no method blocks.
 *
 * <p>For each batch, call {@link #request} with every sequence number that the batch reads, until
 * {@link #isReady} returns true. Then apply the batch with {@link #get} and {@link #append}.
 */
public final class DecisionStore implements AutoCloseable {
  /** Stands for a decision that has been dropped. No stored decision has this value. */
  public static final byte NOT_KEPT = 0;

  /** An arbitrary odd number, so that differences in the two logs do not cancel in the hash. */
  private static final long PERMANENT_WEIGHT = 0xd6e8feb86659fd93L;

  private static final long NOT_REQUESTED = Long.MIN_VALUE;
  private static final long PENDING = Long.MAX_VALUE;

  private final StoreRuntime runtime;
  private final PageLayout layout;
  private final PageLog recentLog;
  private final PageLog permanentLog;
  private final PermanentDecisions permanent;
  private final ReadPool<DecisionRead> reads;
  private final AtomicLong writeStallCount;

  /**
   * The current batch's decisions from pages that are not resident: at most one per record. The key
   * is the sequence number, which is negated for the permanent log.
   */
  private final Long2LongHashMap coldDecisions = new Long2LongHashMap(NOT_REQUESTED);

  private long firstKeptSequence;

  /** The value of {@link #firstKeptSequence} at the record of the next {@link #request}. */
  private long announcedFirstKeptSequence;

  private long nextSequence;
  private long stateHash;

  /** A round is a series of requests and the call of {@link #isReady} that ends it. */
  private boolean isInRound;

  private boolean hasAppended;
  private boolean hasDeferredRequest;

  private DecisionStore(
      StoreRuntime runtime, int pageBits, List<StoredFile> snapshot, long firstKeptSequence)
      throws IOException {
    this.runtime = runtime;
    this.firstKeptSequence = firstKeptSequence;
    layout = PageLayout.createRecent(pageBits);
    reads =
        new ReadPool<>(
            runtime, ReadPool.Purpose.STAMPED, () -> new DecisionRead(layout, coldDecisions));
    writeStallCount = runtime.registerMetric("write_stalls_total");
    recentLog = new PageLog(runtime, layout, snapshot);
    permanentLog = new PageLog(runtime, PageLayout.createPermanent(pageBits), snapshot);
    permanent = new PermanentDecisions(permanentLog);
    nextSequence = recentLog.getEndPosition() + 1;
    stateHash = computeStateHash();
  }

  /**
   * Loads the files of {@code snapshot} whose names start with "decisions/". Blocking.
   *
   * @param firstKeptSequence what {@link #getFirstKeptSequence} returned for the snapshot, or 1
   */
  public static DecisionStore load(
      Environment environment,
      FileStore store,
      StorageSettings settings,
      List<StoredFile> snapshot,
      long firstKeptSequence)
      throws IOException {
    return StoreRuntime.load(
        "decisions",
        environment,
        store,
        runtime ->
            new DecisionStore(runtime, settings.decisionPageBits(), snapshot, firstKeptSequence));
  }

  /** Announces that the next batch reads {@code sequence}, which that batch itself may append. */
  public void request(long sequence) {
    beginRound();
    long key = toKey(sequence, announcedFirstKeptSequence);
    if (!isCold(key) || coldDecisions.containsKey(key)) {
      return;
    }
    if (reads.hasIdleRead()) {
      coldDecisions.put(key, PENDING);
      setReadTarget(key);
      reads.startRead();
    } else {
      hasDeferredRequest = true;
    }
  }

  /** Announces a {@link #dropBefore} of the next batch, which precedes the further requests. */
  public void announceDrop(long sequence) {
    beginRound();
    announcedFirstKeptSequence = Math.max(announcedFirstKeptSequence, sequence);
  }

  /** Hints that a later batch reads {@code sequence}. */
  public void prefetch(long sequence) {
    long key = toKey(Math.max(1, sequence), firstKeptSequence);
    if (isCold(key) && reads.hasIdleRead()) {
      setReadTarget(key);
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
    if (recentLog.isStalled() || permanentLog.isStalled()) {
      writeStallCount.incrementAndGet();
      return false;
    }
    return hasAllResults;
  }

  /** Returns the decision at the requested {@code sequence}, or {@link #NOT_KEPT}. */
  public byte get(long sequence) {
    Invariants.check(sequence < nextSequence, "a decision was appended", sequence, nextSequence);
    long key = toKey(sequence, firstKeptSequence);
    if (isCold(key)) {
      long decision = coldDecisions.get(key);
      Invariants.check(decision == (byte) decision, "a cold decision was read", sequence, decision);
      return (byte) decision;
    }
    if (sequence >= firstKeptSequence) {
      DecisionPage page = recentLog.getResidentPage(layout.getPageNumber(sequence - 1));
      return page.getBytes().get(layout.getOffsetInPage(sequence - 1));
    }
    int pageNumber = permanent.findPage(sequence);
    return pageNumber < 0 ? NOT_KEPT : permanent.searchResidentPage(pageNumber, sequence);
  }

  /** Records the decision at the next sequence number. */
  public void append(long sequence, byte decision, boolean isPermanent) {
    Invariants.check(sequence == nextSequence, "decisions are consecutive", sequence, nextSequence);
    hasAppended = true;
    nextSequence++;
    stateHash += 1 + recentLog.appendByte(decision);
    if (isPermanent) {
      stateHash += PERMANENT_WEIGHT * permanent.appendDecision(sequence, decision);
    }
  }

  /** Keeps only the permanent decisions before {@code sequence}. */
  public void dropBefore(long sequence) {
    Invariants.check(sequence <= nextSequence, "a drop is of the past", sequence, nextSequence);
    firstKeptSequence = Math.max(firstKeptSequence, sequence);
    recentLog.getArchive().dropBefore(layout.getPageNumber(firstKeptSequence - 1));
    stateHash = computeStateHash();
  }

  public long getFirstKeptSequence() {
    return firstKeptSequence;
  }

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
    List<Worker.Task<List<StoredFile>>> tasks = new ArrayList<>();
    recentLog.captureSnapshot(tasks);
    permanentLog.captureSnapshot(tasks);
    runtime.writeSnapshot(tasks, ownerFile, onSuccess, onFailure);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private long computeStateHash() {
    return recentLog.getHashSum()
        + PERMANENT_WEIGHT * (permanentLog.getHashSum() + firstKeptSequence)
        + nextSequence;
  }

  private static long toKey(long sequence, long firstKeptSequence) {
    return sequence >= firstKeptSequence ? sequence : -sequence;
  }

  private boolean isCold(long key) {
    if (key > 0) {
      return !recentLog.isResident(layout.getPageNumber(key - 1));
    }
    int pageNumber = permanent.findPage(-key);
    return pageNumber >= 0 && !permanentLog.isResident(pageNumber);
  }

  private void setReadTarget(long key) {
    DecisionRead read = reads.getIdleRead();
    long sequence = Math.abs(key);
    if (key > 0) {
      read.setRecentTarget(
          recentLog.getArchive().getPageFile(layout.getPageNumber(sequence - 1)), sequence);
    } else {
      int pageNumber = permanent.findPage(sequence);
      read.setPermanentTarget(
          permanentLog.getArchive().getPageFile(pageNumber),
          sequence,
          permanent.getFirstSequence(pageNumber, nextSequence),
          permanent.getFirstSequence(pageNumber + 1, Math.max(nextSequence, sequence + 1)));
    }
  }

  /** Releases pages only here, so a page that a request found resident stays so for its batch. */
  private void beginRound() {
    if (isInRound) {
      return;
    }
    isInRound = true;
    announcedFirstKeptSequence = firstKeptSequence;
    if (hasAppended) {
      hasAppended = false;
      coldDecisions.clear();
    }
    recentLog.releasePages();
    permanentLog.releasePages();
  }
}
