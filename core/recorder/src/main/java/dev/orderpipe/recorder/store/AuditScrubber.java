package dev.orderpipe.recorder.store;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Metrics;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every block of a record in small steps. It turns damage into a gap, which the peers
 * fill, and then removes the damaged part from its file. Blocking.
 */
public final class AuditScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(AuditScrubber.class);
  private static final int STEP_BYTES = 256 << 10;
  private static final int FIRST_PASS_STEP_BYTES = 640 << 10;
  private static final long MIN_PASS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  /** The interval of the search for deleted files, and for files that are readable again. */
  private static final long FILE_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** The store has only {@code intactPart} of {@code file}, whose rest could not be read. */
  private record UnreadableFile(AuditFile file, @Nullable AuditFile intactPart) {}

  private final BulkMessage window = new BulkMessage();
  private final BulkMessage block = new BulkMessage();

  /** The intact parts of the files that still end with a damaged one; at most one per file. */
  private final Set<AuditFile> damagedFiles = new LinkedHashSet<>();

  /** At most one per file, until its gap is filled. */
  private final ArrayDeque<UnreadableFile> unreadableFiles = new ArrayDeque<>();

  private final AuditStore store;
  private final AtomicLong passCount;

  /** The end of the rows that this process has not written. */
  private final long initialLastSequence;

  private boolean isVerified;
  private long nextPassNs = Long.MIN_VALUE;
  private long nextFileCheckNs = Long.MIN_VALUE;

  /** The first sequence number of the file being verified, or Long.MAX_VALUE between passes. */
  private long fileSequence = Long.MAX_VALUE;

  private @Nullable AuditFile verifiedPart;
  private long gapVersion;

  public AuditScrubber(AuditStore store, Metrics metrics) {
    this.store = store;
    passCount = metrics.register("audit_scrub_passes_total");
    initialLastSequence = store.getLastSequence();
    isVerified = initialLastSequence == 0;
  }

  /** Returns whether this process has written or read every block that the store has. */
  public boolean isVerified() {
    return isVerified;
  }

  /** Excludes the damaged part of {@code file} at once, because a read of it has failed. */
  private void verifyFile(AuditFile file) throws IOException {
    AuditFile intactPart = null;
    try (AuditFileReader reader = new AuditFileReader(store.getDisk(), file.name(), window)) {
      while (reader.getPosition() < file.length()) {
        block.clear();
        intactPart = file.withEnd(reader.readBlock(block), reader.getPosition());
      }
    } catch (IOException e) {
      excludeDamagedPart(file, intactPart, e);
    }
  }

  /** Verifies the next blocks. If it throws because one is damaged, the store has a new gap. */
  public void verifyNextBlocks(long nowNs) throws IOException {
    if (fileSequence == Long.MAX_VALUE) {
      if (nowNs < nextPassNs) {
        return;
      }
      nextPassNs = nowNs + MIN_PASS_INTERVAL_NS;
      fileSequence = store.getNextFileSequence(0);
    }
    if (gapVersion != store.getGapVersion()) {
      // A backfill may have replaced the file.
      gapVersion = store.getGapVersion();
      verifiedPart = null;
    }
    AuditFile file = store.findFile(fileSequence);
    if (file == null || file.firstSequence() != fileSequence) {
      selectNextFile();
      return;
    }
    try {
      readBlocks(file);
    } catch (IOException e) {
      // After a failure that indicates no damage, the next step reads the same blocks.
      excludeDamagedPart(file, verifiedPart, e);
      selectNextFile();
      throw e;
    }
  }

  /**
   * Turns deleted files and damage that a reader found into gaps, and takes back one file that can
   * be read again.
   */
  public void checkFiles(long nowNs) throws IOException {
    AuditFile suspect = store.pollSuspectFile();
    if (suspect != null) {
      verifyFile(suspect);
    }
    if (nowNs < nextFileCheckNs) {
      return;
    }
    nextFileCheckNs = nowNs + FILE_CHECK_INTERVAL_NS;
    List<AuditFile> files = store.listFiles();
    Set<String> names = Set.copyOf(store.getDisk().listFiles(AuditFile.PREFIX));
    for (AuditFile file : files) {
      if (!names.contains(file.name())) {
        LOG.warn("{} is missing; copying it from a peer", file.name());
        store.excludeRest(file, null);
      }
    }
    UnreadableFile unreadable = unreadableFiles.poll();
    if (unreadable != null && overlapsGap(unreadable.file())) {
      retryFile(unreadable);
    }
  }

  /** Until a file's gap is filled, {@code audit} may need the intact blocks in its damaged part. */
  public void truncateRepairedFiles() throws IOException {
    damagedFiles.removeIf(file -> !store.containsFile(file));
    for (AuditFile file : List.copyOf(damagedFiles)) {
      if (store.listGaps().stream().allMatch(gap -> gap.lastSequence() < file.firstSequence())) {
        damagedFiles.remove(file);
        store.truncateFile(file);
      }
    }
  }

  private boolean overlapsGap(AuditFile file) {
    return store.listGaps().stream().anyMatch(gap -> gap.overlapsFile(file));
  }

  private void retryFile(UnreadableFile unreadable) throws IOException {
    AuditFile file = unreadable.file();
    try (AuditFileReader reader = new AuditFileReader(store.getDisk(), file.name(), window)) {
      if (file.equals(reader.scanBlocks(file.lastIndex()))) {
        store.restoreFile(file, unreadable.intactPart());
      }
    } catch (UnreadableAuditFileException _) {
      unreadableFiles.add(unreadable);
    }
  }

  private void readBlocks(AuditFile file) throws IOException {
    try (AuditFileReader reader = new AuditFileReader(store.getDisk(), file.name(), window)) {
      reader.setPosition(verifiedPart == null ? 0 : verifiedPart.length());
      int stepBytes = isVerified ? STEP_BYTES : FIRST_PASS_STEP_BYTES;
      long endPosition = Math.min(file.length(), reader.getPosition() + stepBytes);
      while (reader.getPosition() < endPosition) {
        block.clear();
        verifiedPart = file.withEnd(reader.readBlock(block), reader.getPosition());
      }
      reader.evictReadBlocks();
      if (reader.getPosition() >= file.length()) {
        selectNextFile();
      }
    }
  }

  private void excludeDamagedPart(AuditFile file, @Nullable AuditFile intactPart, IOException cause)
      throws IOException {
    if (!AuditFileReader.indicatesDamage(cause)) {
      throw cause;
    }
    LOG.warn("{} is damaged; copying it from a peer: {}", file.name(), cause.toString());
    AuditFile excluded = store.excludeRest(file, intactPart);
    if (excluded == null) {
      return;
    }
    if (intactPart != null) {
      damagedFiles.add(intactPart);
    }
    if (cause instanceof UnreadableAuditFileException) {
      unreadableFiles.add(new UnreadableFile(excluded, intactPart));
    } else if (intactPart == null) {
      store.quarantineFile(file.name());
    }
  }

  private void selectNextFile() {
    verifiedPart = null;
    fileSequence = store.getNextFileSequence(fileSequence);
    isVerified |= fileSequence > initialLastSequence;
    if (fileSequence == Long.MAX_VALUE) {
      passCount.incrementAndGet();
    }
  }
}
