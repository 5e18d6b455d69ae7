package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.FrameHeaderDecoder;
import dev.orderpipe.io.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the committed entries of all retained segments, trimmed ones included, and verifies their
 * hash chain. It needs no running member and changes nothing. Blocking.
 */
public final class LogAudit {
  /**
   * The result of reading a disk. Both indexes are 0 if it holds no committed entry.
   *
   * @param lastIndex the last entry that the disk records as committed
   * @param missingCount how many entries between the two indexes are corrupt, or were skipped
   *     because the member installed a snapshot
   * @param unconfirmedCount how many later entries were not read, because their commit is unknown
   */
  public record Summary(long firstIndex, long lastIndex, long missingCount, int unconfirmedCount) {}

  private record Segment(Disk disk, long number, long commitIndex) {}

  private final Deque<Entry> unconfirmedEntries = new ArrayDeque<>();
  private final Consumer<Entry> handler;
  private long firstIndex;
  private long deliveredIndex;
  private long deliveredCount;
  private long commitIndex;

  private LogAudit(Consumer<Entry> handler) {
    this.handler = handler;
  }

  /** Passes each intact committed entry to {@code handler}, in index order. */
  public static Summary readEntries(Disk disk, Consumer<Entry> handler) throws IOException {
    return readEntries(List.of(disk), handler);
  }

  /**
   * Reads the segments of several disks as one log. They may overlap, and their numbers may repeat.
   */
  public static Summary readEntries(List<Disk> disks, Consumer<Entry> handler) throws IOException {
    return readSegments(listSegments(disks), handler).createSummary();
  }

  /**
   * Passes the intact entries of the two newest segments to {@code handler}, in index order and
   * including those whose commit is unknown. Returns the last index that is recorded as committed.
   */
  public static long readTail(Disk disk, Consumer<Entry> handler) throws IOException {
    List<Segment> segments = listSegments(List.of(disk));
    LogAudit audit =
        readSegments(segments.subList(Math.max(0, segments.size() - 2), segments.size()), handler);
    audit.unconfirmedEntries.forEach(handler);
    return audit.commitIndex;
  }

  /** Returns the index after which the log begins, or 0 if its base is missing or corrupt. */
  public static long readBaseIndex(Disk disk) throws IOException {
    BaseFile file = BaseFile.read(disk);
    return file == null ? 0 : file.base().snapshot().getIndex();
  }

  private static LogAudit readSegments(List<Segment> segments, Consumer<Entry> handler)
      throws IOException {
    LogAudit audit = new LogAudit(handler);
    for (Segment segment : segments) {
      try (SegmentReader reader = new SegmentReader(segment.disk(), segment.number())) {
        audit.readSegment(reader);
      }
    }
    return audit;
  }

  private static List<Segment> listSegments(List<Disk> disks) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Disk disk : disks) {
      long commitIndex = 0;
      for (long number : SegmentNames.listNumbers(disk)) {
        try (SegmentReader reader = new SegmentReader(disk, number)) {
          FrameHeaderDecoder first = reader.findHeader(0);
          if (first != null) {
            commitIndex = Math.max(commitIndex, first.commitIndex());
            segments.add(new Segment(disk, number, commitIndex));
          }
        }
      }
    }
    segments.sort(Comparator.comparingLong(Segment::commitIndex));
    return segments;
  }

  private Summary createSummary() {
    return deliveredCount == 0
        ? new Summary(0, 0, 0, unconfirmedEntries.size())
        : new Summary(
            firstIndex,
            commitIndex,
            commitIndex - firstIndex + 1 - deliveredCount,
            unconfirmedEntries.size());
  }

  /** A frame with a lower number than its predecessor was superseded by a restart. */
  private void readSegment(SegmentReader reader) throws IOException {
    long frameNumber = 0;
    FrameHeaderDecoder header = reader.findHeader(0);
    while (header != null) {
      int offset = header.segmentOffset();
      Frame frame = reader.readFrame(offset);
      if (frame != null && frame.getHeader().frameNumber() > frameNumber) {
        frameNumber = frame.getHeader().frameNumber();
        applyFrame(frame);
      }
      header = reader.findHeader(offset + Disk.BLOCK_SIZE);
    }
  }

  private void applyFrame(Frame frame) {
    FrameHeaderDecoder header = frame.getHeader();
    commitIndex = Math.max(commitIndex, header.commitIndex());
    while (!unconfirmedEntries.isEmpty()
        && unconfirmedEntries.getLast().getDigest() != header.previousDigest()) {
      unconfirmedEntries.removeLast();
    }
    for (EntryCursor entries = frame.getEntries(); entries.hasEntry(); entries.advance()) {
      unconfirmedEntries.addLast(entries.getEntry().createCopy());
    }
    while (!unconfirmedEntries.isEmpty()
        && unconfirmedEntries.getFirst().getIndex() <= header.commitIndex()) {
      deliverEntry(unconfirmedEntries.removeFirst());
    }
  }

  private void deliverEntry(Entry entry) {
    if (entry.getIndex() > deliveredIndex) {
      deliveredIndex = entry.getIndex();
      firstIndex = deliveredCount == 0 ? deliveredIndex : firstIndex;
      deliveredCount++;
      handler.accept(entry);
    }
  }
}
