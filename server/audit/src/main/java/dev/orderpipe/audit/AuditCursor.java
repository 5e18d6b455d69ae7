package dev.orderpipe.audit;

import dev.orderpipe.audit.HistorySelection.Part;
import dev.orderpipe.audit.HistorySelection.UnprovedFiles;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditFileReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the records in several copies of a partition's audit record. It takes each block
 * from a file in which that is intact, skips what all lack, and verifies the log's hash chain.
 */
final class AuditCursor implements Closeable {
  /** Returns disks with the record files that have appeared since the last call. */
  interface FileLister {
    List<Disk> listNewFiles(boolean isArchived) throws IOException;
  }

  /** A file, of which only the part from {@code firstSequence} on is still of use. */
  private record Source(Disk disk, AuditFile file, long firstSequence) {}

  private final PriorityQueue<Source> sources =
      new PriorityQueue<>(Comparator.comparingLong(Source::firstSequence));
  private final BulkMessage block = new BulkMessage();
  private final BlockCursor entries = new BlockCursor();
  private final List<Part> listedFiles = new ArrayList<>();
  private final Set<Part> selectedFiles = new HashSet<>();
  private final Set<Long> provedDigests = new HashSet<>();
  private final FileLister lister;
  private final LoggedDigests logs;
  private final UnprovedFiles unprovedFiles;
  private final List<UnprovedRows> unprovedRows = new ArrayList<>();
  private final Consumer<String> warnings;
  private @Nullable HistorySelection lastSelection;
  private @Nullable Source source;
  private @Nullable AuditFileReader reader;
  private @Nullable DecidedEntry entry;

  /** The sequence number after the usable part of the last block that was read. */
  private long nextSequence = 1;

  private long previousIndex;
  private long previousDigest;

  AuditCursor(
      FileLister lister, LoggedDigests logs, UnprovedFiles unprovedFiles, Consumer<String> warnings)
      throws IOException {
    this.logs = logs;
    this.unprovedFiles = unprovedFiles;
    this.lister = lister;
    this.warnings = warnings;
    int omittedFileCount = addNewSources();
    if (omittedFileCount > 0) {
      warnings.accept(UnprovedRows.describeOmission(omittedFileCount + " files before a gap"));
    }
  }

  /** Returns which of the records that this cursor can return may be those of a lost history. */
  List<UnprovedRows> getUnprovedRows() {
    return unprovedRows;
  }

  /** Returns nothing if there is no record file. */
  Optional<HistorySelection> findSelection() {
    return Optional.ofNullable(lastSelection);
  }

  /** Returns the index of the last entry. Must precede the first {@link #nextRecord}. */
  long getLastIndex() {
    return sources.stream().mapToLong(candidate -> candidate.file().lastIndex()).max().orElse(0);
  }

  /** Skips most of what precedes {@code range}. Must precede the first {@link #nextRecord}. */
  void seek(AuditRange range) {
    nextSequence = range.getFirstSequence();
    // The date can decrease, so only the files before the first one of the day are skipped.
    sources.stream()
        .sorted(Comparator.comparingLong(Source::firstSequence))
        .takeWhile(candidate -> candidate.file().tradingDay() < range.tradingDay().orElse(0))
        .forEach(candidate -> nextSequence = Math.max(nextSequence, candidate.firstSequence()));
  }

  /** Returns an entry that is on the next record, or null at the end. */
  @Nullable DecidedEntry nextRecord() throws IOException {
    while (entry == null || !entry.nextRecord()) {
      entry = entries.nextEntry();
      if (entry == null) {
        if (!tryReadBlock()) {
          return null;
        }
      } else if (entry.getIndex() <= previousIndex || entry.getLastSequence() >= nextSequence) {
        entry = null;
      } else {
        verifyChain(entry);
      }
    }
    return entry;
  }

  @Override
  public void close() throws IOException {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /**
   * A running sequencer removes a file only after it has copied it to the archive, and a damaged
   * part only after it has backfilled it. So a new listing follows each failure.
   *
   * @return the number of files that are omitted for lack of a proof, or 0 if none is new
   */
  private int addNewSources() throws IOException {
    if (!tryListNewFiles()) {
      return 0;
    }
    HistorySelection selection = selectHistory();
    lastSelection = selection;
    for (Part part : selection.getParts()) {
      if (selectedFiles.add(part)) {
        sources.add(new Source(part.disk(), part.file(), part.file().firstSequence()));
      }
    }
    unprovedRows.addAll(selection.getUnprovedRows());
    return selection.getOmittedFileCount();
  }

  /** A file that has moved to the archive since the listing interrupts the hash chain. */
  private HistorySelection selectHistory() throws IOException {
    int previousCount = Integer.MAX_VALUE;
    while (true) {
      HistorySelection selection =
          new HistorySelection(listedFiles, provedDigests, logs, unprovedFiles);
      int unprovedCount = selection.getOmittedFileCount() + selection.getUnprovedRows().size();
      if (unprovedCount == 0 || unprovedCount == previousCount || !tryListNewFiles()) {
        return selection;
      }
      previousCount = unprovedCount;
    }
  }

  private boolean tryListNewFiles() throws IOException {
    int previousCount = listedFiles.size();
    boolean hasFailed;
    do {
      hasFailed = false;
      for (boolean isArchived : List.of(false, true)) {
        for (Disk disk : lister.listNewFiles(isArchived)) {
          for (String name : disk.listFiles()) {
            hasFailed |= !tryAddSource(disk, name, isArchived);
          }
        }
      }
    } while (hasFailed);
    return listedFiles.size() > previousCount;
  }

  private boolean tryAddSource(Disk disk, String name, boolean isArchived) throws IOException {
    try (AuditFileReader candidate = new AuditFileReader(disk, name)) {
      AuditFile file = candidate.describeFile();
      if (file != null) {
        listedFiles.add(new Part(disk, file, isArchived));
      } else {
        warnings.accept(name + " starts with no intact block");
      }
      return true;
    } catch (IOException e) {
      reportDamage(name, e);
      return false;
    }
  }

  private void reportDamage(String name, IOException failure) throws IOException {
    if (!AuditFileReader.indicatesDamage(failure)) {
      throw failure;
    }
    warnings.accept(
        failure instanceof NoSuchFileException
            ? name + " was archived or discarded during the audit"
            : "cannot read one copy of " + name + ": " + failure.getMessage());
  }

  private void verifyChain(DecidedEntry next) throws IOException {
    if (next.getIndex() == previousIndex + 1 && !next.isSuccessorOf(previousDigest)) {
      throw new IOException(
          "the audit record's hash chain is broken at sequence number " + next.getFirstSequence());
    }
    previousIndex = next.getIndex();
    previousDigest = next.getDigest();
  }

  private boolean tryReadBlock() throws IOException {
    while (source == null || nextSequence > source.file().lastSequence() || !tryReadBlock(source)) {
      close();
      source = sources.poll();
      if (source == null) {
        return false;
      }
    }
    return true;
  }

  private boolean tryReadBlock(Source current) throws IOException {
    block.clear();
    try {
      if (reader == null) {
        reader = new AuditFileReader(current.disk(), current.file().name());
        reader.seek(Math.max(nextSequence, current.firstSequence()), 0);
      }
      long blockEnd = reader.peekHeader().lastSequence() + 1;
      try {
        reader.readBlock(block);
      } catch (IOException e) {
        if (blockEnd <= current.file().lastSequence()) {
          sources.add(new Source(current.disk(), current.file(), blockEnd));
        }
        throw e;
      }
      nextSequence = Math.min(blockEnd, current.file().lastSequence() + 1);
      entries.wrap(block);
      return true;
    } catch (IOException e) {
      reportDamage(current.file().name(), e);
      addNewSources();
      return false;
    }
  }
}
