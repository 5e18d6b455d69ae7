package dev.orderpipe.audit;

import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditFileReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the parts of record files whose hash chain leads to the sequencers' newest file or into
 * their logs. Nothing else proves that a row is of this history: after a restore or an accepted
 * data loss, lost rows remain under the same names, even in a file that starts with valid ones.
 */
final class HistorySelection {
  /** A file, or its leading entries. */
  record Part(Disk disk, AuditFile file, boolean isArchived) {}

  /** Which files before a gap are selected, although no hash chain crosses it. */
  enum UnprovedFiles {
    /** The sequencers' own, unless the current and the previous day follow the gap. */
    REQUIRED,
    OWN,
    ALL
  }

  /** The longest usable part, by the whole file. */
  private final Map<Part, Part> selected = new LinkedHashMap<>();

  /** The selected parts whose predecessors have not been searched yet, newest first. */
  private final PriorityQueue<Part> pending =
      new PriorityQueue<>(Comparator.comparingLong(part -> -part.file().lastSequence()));

  /** The files that are not selected as a whole, newest first. */
  private final Set<Part> candidates = new LinkedHashSet<>();

  /** The last sequence number of each selected part that no other contains, by its first. */
  private final NavigableMap<Long, Long> coveredRanges = new TreeMap<>();

  private final Set<Part> contradicted = new LinkedHashSet<>();
  private final List<UnprovedRows> unprovedRows = new ArrayList<>();
  private final List<Part> provedParts;
  private final boolean selectsOwnFiles;
  private int omittedFileCount;

  /**
   * @param provedDigests the last digests of the parts that earlier selections have proved, through
   *     files that may be gone. This selection adds its own.
   */
  HistorySelection(
      List<Part> files, Set<Long> provedDigests, LoggedDigests logs, UnprovedFiles unprovedFiles)
      throws IOException {
    files.stream().sorted(pending.comparator()).forEach(candidates::add);
    Optional<Part> newest = candidates.stream().filter(file -> !file.isArchived()).findFirst();
    if (newest.isPresent()) {
      selectChain(newest.get());
    }
    selectsOwnFiles =
        newest.isEmpty()
            || unprovedFiles != UnprovedFiles.REQUIRED
            || !hasRequiredDays(newest.get());
    for (Part file : List.copyOf(candidates)) {
      if (provedDigests.contains(file.file().lastDigest())) {
        selectChain(file);
      }
    }
    selectLoggedFiles(logs);
    provedParts =
        getParts().stream()
            .sorted(Comparator.comparingLong(part -> part.file().firstSequence()))
            .toList();
    provedParts.forEach(part -> provedDigests.add(part.file().lastDigest()));
    Set<Part> provedFiles = Set.copyOf(selected.keySet());
    selectUnprovedFiles(selectsOwnFiles, unprovedFiles == UnprovedFiles.ALL);
    collectUnprovedRows(provedFiles);
  }

  Collection<Part> getParts() {
    return selected.values();
  }

  /** Returns whether the sequencers' own rows before a gap are selected. */
  boolean selectsOwnFiles() {
    return selectsOwnFiles;
  }

  /**
   * Returns the first entry of the oldest proved part that ends after {@code sequence} or with the
   * record, or null if there is none.
   */
  @Nullable DecidedEntry findProvedStart(long sequence) throws IOException {
    long endSequence = Math.min(sequence + 1, getCoveredEnd(Long.MAX_VALUE));
    for (Part part : provedParts) {
      DecidedEntry first =
          part.file().lastSequence() < endSequence
              ? null
              : readEntry(part, part.file().firstSequence());
      if (first != null) {
        return first;
      }
    }
    return null;
  }

  List<UnprovedRows> getUnprovedRows() {
    return unprovedRows;
  }

  /**
   * Returns how many files before a gap are neither selected nor known to be of another history.
   */
  int getOmittedFileCount() {
    return omittedFileCount;
  }

  private boolean hasRequiredDays(Part newest) throws IOException {
    DecidedEntry last = readEntry(newest, newest.file().lastSequence());
    int currentDay = last == null ? newest.file().tradingDay() : last.getTradingDay();
    List<Integer> days =
        getParts().stream()
            .map(part -> part.file().tradingDay())
            .filter(day -> day < currentDay)
            .distinct()
            .toList();
    return days.size() > 1 || days.stream().anyMatch(day -> hasDayBetween(day, currentDay));
  }

  /** A day number and a date have no known distance. */
  private static boolean hasDayBetween(int firstDay, int lastDay) {
    return TradingDays.isDate(firstDay)
        ? TradingDays.toEpochDay(lastDay) - TradingDays.toEpochDay(firstDay) > 1
        : !TradingDays.isDate(lastDay) && lastDay - firstDay > 1;
  }

  private void selectLoggedFiles(LoggedDigests logs) throws IOException {
    List<Part> files = candidates.stream().filter(this::startsInGap).toList();
    Set<Long> loggedDigests =
        logs.findLogged(files.stream().map(part -> part.file().lastDigest()).toList());
    for (Part file : files) {
      if (loggedDigests.contains(file.file().lastDigest())) {
        selectChain(file);
      }
    }
  }

  private void selectUnprovedFiles(boolean selectsOwnFiles, boolean selectsArchivedFiles)
      throws IOException {
    for (Part file : List.copyOf(candidates)) {
      if (!startsInGap(file) || followsAllParts(file)) {
        continue;
      }
      if (file.isArchived() ? selectsArchivedFiles : selectsOwnFiles) {
        selectChain(file);
      } else {
        omittedFileCount++;
      }
    }
  }

  private void collectUnprovedRows(Set<Part> provedFiles) {
    for (Part file : contradicted) {
      if (!file.isArchived()) {
        // The newest file may be the one with the lost rows.
        unprovedRows.add(
            new UnprovedRows(
                file.file().firstSequence(),
                Long.MAX_VALUE,
                "a sequencer's " + file.file().name() + " contradicts a newer file"));
      }
    }
    selected.forEach(
        (file, part) -> {
          if (!provedFiles.contains(file)) {
            unprovedRows.add(
                UnprovedRows.createBeforeGap(
                    part.file().firstSequence(), part.file().lastSequence()));
          }
        });
  }

  private boolean startsInGap(Part file) {
    long sequence = file.file().firstSequence();
    return !contradicted.contains(file) && getCoveredEnd(sequence) < sequence;
  }

  private boolean followsAllParts(Part file) {
    return !selected.isEmpty() && getCoveredEnd(Long.MAX_VALUE) < file.file().firstSequence();
  }

  /** Returns the highest end of the selected parts that start by {@code sequence}, or 0. */
  private long getCoveredEnd(long sequence) {
    Map.Entry<Long, Long> range = coveredRanges.floorEntry(sequence);
    return range == null ? 0 : range.getValue();
  }

  private void addCoveredRange(long firstSequence, long lastSequence) {
    if (getCoveredEnd(firstSequence) < lastSequence) {
      coveredRanges
          .subMap(firstSequence, lastSequence + 1)
          .values()
          .removeIf(end -> end <= lastSequence);
      coveredRanges.put(firstSequence, lastSequence);
    }
  }

  private List<Part> listCandidatesReaching(long sequence) {
    return candidates.stream().takeWhile(part -> part.file().lastSequence() >= sequence).toList();
  }

  /** Selects {@code file}, and every part whose hash chain leads to it. */
  private void selectChain(Part file) throws IOException {
    selectPart(file, file.file());
    while (!pending.isEmpty()) {
      Part known = pending.remove();
      long precedingSequence = known.file().firstSequence() - 1;
      for (Part candidate : listCandidatesReaching(precedingSequence)) {
        long commonEnd = Math.min(candidate.file().lastSequence(), known.file().lastSequence());
        if (commonEnd > precedingSequence) {
          selectIfLinked(candidate, commonEnd, known);
        }
        selectIfLinked(candidate, precedingSequence, known);
      }
    }
  }

  /**
   * Selects {@code candidate} through {@code endSequence}, which is in or just before {@code
   * known}.
   */
  private void selectIfLinked(Part candidate, long endSequence, Part known) throws IOException {
    Part previous = selected.get(candidate);
    if (endSequence < candidate.file().firstSequence()
        || (previous != null && endSequence <= previous.file().lastSequence())) {
      return;
    }
    AuditFile prefix = describePrefix(candidate, endSequence);
    LongPredicate isKnownDigest = createDigestTest(known, endSequence);
    if (prefix == null || isKnownDigest == null) {
      return;
    }
    if (isKnownDigest.test(prefix.lastDigest())) {
      selectPart(candidate, prefix);
    } else {
      contradicted.add(candidate);
    }
  }

  private void selectPart(Part file, AuditFile prefix) {
    Part part = new Part(file.disk(), prefix, file.isArchived());
    candidates.remove(part);
    selected.put(file, part);
    pending.add(part);
    addCoveredRange(prefix.firstSequence(), prefix.lastSequence());
  }

  /** Tests the digest of the entry with {@code sequence}. Returns null for a damaged block. */
  private static @Nullable LongPredicate createDigestTest(Part known, long sequence)
      throws IOException {
    if (sequence < known.file().firstSequence()) {
      DecidedEntry successor = readEntry(known, sequence + 1);
      return successor == null ? null : successor::isSuccessorOf;
    }
    AuditFile prefix = describePrefix(known, sequence);
    return prefix == null ? null : digest -> digest == prefix.lastDigest();
  }

  private static @Nullable AuditFile describePrefix(Part part, long endSequence)
      throws IOException {
    AuditFile file = part.file();
    if (file.lastSequence() == endSequence) {
      return file;
    }
    DecidedEntry last = readEntry(part, endSequence);
    return last == null
        ? null
        : new AuditFile(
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
    try (AuditFileReader reader = new AuditFileReader(part.disk(), part.file().name())) {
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
      if (AuditFileReader.indicatesDamage(e)) {
        return null;
      }
      throw e;
    }
  }
}
