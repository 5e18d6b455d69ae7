package dev.orderpipe.recorder.store;

import dev.orderpipe.feed.format.CorruptBlockException;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Metrics;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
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
public final class RecordScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(RecordScrubber.class);
  private static final int STEP_BYTES = 256 << 10;
  private static final long MIN_PASS_INTERVAL_NS = TimeUnit.MINUTES.toNanos(10);

  /** A read error counts as damage once it has persisted for this many consecutive steps. */
  private static final int MAX_READ_ATTEMPTS = 240;

  private final BulkMessage window = new BulkMessage();
  private final BulkMessage block = new BulkMessage();

  /** The intact parts of the files that still end with a damaged one; at most one per file. */
  private final Set<RecordFile> damagedFiles = new LinkedHashSet<>();

  private final RecordStore store;
  private final AtomicLong passCount;
  private long nextPassNs = Long.MIN_VALUE;
  private int failedReadCount;

  /** The first sequence number of the file being verified, or Long.MAX_VALUE between passes. */
  private long fileSequence = Long.MAX_VALUE;

  private @Nullable RecordFile verifiedPart;

  public RecordScrubber(RecordStore store, Metrics metrics) {
    this.store = store;
    passCount = metrics.register("audit_scrub_passes_total");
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
    RecordFile file = store.findFile(fileSequence);
    if (file == null || file.firstSequence() != fileSequence) {
      selectNextFile();
      return;
    }
    try {
      readBlocks(file);
      failedReadCount = 0;
    } catch (IOException e) {
      if (e instanceof CorruptBlockException
          || e instanceof NoSuchFileException
          || ++failedReadCount == MAX_READ_ATTEMPTS) {
        LOG.warn("{} is damaged; copying it from a peer: {}", file.name(), e.toString());
        excludeUnverifiedPart(file);
      }
      throw e;
    }
  }

  /** Until a file's gap is filled, {@code audit} may need the intact blocks in its damaged part. */
  public void truncateRepairedFiles() throws IOException {
    damagedFiles.removeIf(file -> !store.containsFile(file));
    for (RecordFile file : List.copyOf(damagedFiles)) {
      if (store.listGaps().stream().allMatch(gap -> gap.lastSequence() < file.firstSequence())) {
        damagedFiles.remove(file);
        store.truncateFile(file);
      }
    }
  }

  private void readBlocks(RecordFile file) throws IOException {
    try (RecordFileReader reader = new RecordFileReader(store.getDisk(), file.name(), window)) {
      reader.setPosition(verifiedPart == null ? 0 : verifiedPart.length());
      long endPosition = Math.min(file.length(), reader.getPosition() + STEP_BYTES);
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

  private void excludeUnverifiedPart(RecordFile file) throws IOException {
    RecordFile intactPart = verifiedPart;
    selectNextFile();
    store.keepIntactPart(file, intactPart);
    if (intactPart != null) {
      damagedFiles.add(intactPart);
    }
  }

  private void selectNextFile() {
    verifiedPart = null;
    failedReadCount = 0;
    fileSequence = store.getNextFileSequence(fileSequence);
    if (fileSequence == Long.MAX_VALUE) {
      passCount.incrementAndGet();
    }
  }
}
