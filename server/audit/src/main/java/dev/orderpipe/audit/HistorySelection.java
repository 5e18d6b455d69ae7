package dev.orderpipe.audit;

import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordFileReader;
import dev.orderpipe.supervisor.AuditArchive;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the parts of archived files that belong to the history of the sequencers' own files.
 * After a restore or an accepted data loss, an archive also has lost rows, even in a file that
 * starts with valid ones.
 */
final class HistorySelection {
  /** A file, or its leading entries. */
  record Part(Disk disk, RecordFile file) {}

  /** By the whole file. */
  private final Map<Part, Part> selected = new LinkedHashMap<>();

  /** The selected parts whose predecessors have not been searched yet, newest first. */
  private final PriorityQueue<Part> pending =
      new PriorityQueue<>(Comparator.comparingLong(part -> -part.file().firstSequence()));

  private final Set<Part> candidates = new LinkedHashSet<>();
  private final Set<Part> contradicted = new HashSet<>();

  private HistorySelection() {}

  /** Returns the usable part of each of {@code files} that has one. */
  static Map<Part, Part> selectParts(List<Part> files, Predicate<RecordFile> originFilter)
      throws IOException {
    HistorySelection selection = new HistorySelection();
    for (Part file : files) {
      if (AuditArchive.isCopy(file.file().name())) {
        selection.candidates.add(file);
      } else {
        selection.selectPart(file, file);
      }
    }
    do {
      while (!selection.pending.isEmpty()) {
        selection.selectLinkedParts(selection.pending.remove());
      }
    } while (selection.trySelectBeforeGap(originFilter));
    return selection.selected;
  }

  private void selectPart(Part file, Part part) {
    candidates.remove(file);
    selected.put(file, part);
    pending.add(part);
  }

  /** Selects the files that end like {@code known}, and the parts whose hash chain leads to it. */
  private void selectLinkedParts(Part known) throws IOException {
    long endSequence = known.file().firstSequence() - 1;
    for (Part candidate : List.copyOf(candidates)) {
      RecordFile file = candidate.file();
      if (file.lastSequence() == known.file().lastSequence()
          && file.lastDigest() == known.file().lastDigest()) {
        selectPart(candidate, candidate);
      } else if (file.firstSequence() <= endSequence && endSequence <= file.lastSequence()) {
        RecordFile prefix = describePrefix(candidate, endSequence);
        DecidedEntry successor = readEntry(known, endSequence + 1);
        if (prefix != null && successor != null && successor.isSuccessorOf(prefix.lastDigest())) {
          selectPart(candidate, new Part(candidate.disk(), prefix));
        } else if (prefix != null && successor != null) {
          contradicted.add(candidate);
        }
      }
    }
  }

  /** No hash chain crosses a gap, so only its origin identifies the newest file before one. */
  private boolean trySelectBeforeGap(Predicate<RecordFile> originFilter) {
    Optional<Part> newest =
        candidates.stream()
            .filter(part -> !contradicted.contains(part))
            .filter(part -> originFilter.test(part.file()))
            .filter(part -> selected.isEmpty() || isInGap(part.file()))
            .max(Comparator.comparingLong(part -> part.file().lastSequence()));
    newest.ifPresent(part -> selectPart(part, part));
    return newest.isPresent();
  }

  private boolean isInGap(RecordFile file) {
    return selected.values().stream()
            .map(Part::file)
            .filter(other -> other.lastSequence() >= file.firstSequence())
            .mapToLong(RecordFile::firstSequence)
            .min()
            .orElse(0)
        > file.lastSequence();
  }

  private static @Nullable RecordFile describePrefix(Part part, long endSequence)
      throws IOException {
    RecordFile file = part.file();
    if (file.lastSequence() == endSequence) {
      return file;
    }
    DecidedEntry last = readEntry(part, endSequence);
    return last == null
        ? null
        : new RecordFile(
            file.name(),
            file.firstSequence(),
            file.tradingDay(),
            file.startMicros(),
            endSequence,
            last.getIndex(),
            last.getDigest(),
            file.length());
  }

  /** Returns null for a damaged block, which the cursor reports if it needs it. */
  private static @Nullable DecidedEntry readEntry(Part part, long sequence) throws IOException {
    try (RecordFileReader reader = new RecordFileReader(part.disk(), part.file().name())) {
      BulkMessage block = new BulkMessage();
      reader.seek(sequence, 0);
      reader.readBlock(block);
      BlockCursor entries = new BlockCursor().wrap(block);
      DecidedEntry entry = entries.nextEntry();
      while (entry != null && entry.getLastSequence() < sequence) {
        entry = entries.nextEntry();
      }
      return entry;
    } catch (IOException e) {
      if (RecordFileReader.indicatesDamage(e)) {
        return null;
      }
      throw e;
    }
  }
}
