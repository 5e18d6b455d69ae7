package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.FrameHeaderDecoder;
import dev.orderpipe.io.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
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
    LogAudit audit = new LogAudit(handler);
    for (long segmentNumber : SegmentNames.listNumbers(disk)) {
      try (SegmentReader reader = new SegmentReader(disk, segmentNumber)) {
        audit.readSegment(reader);
      }
    }
    return audit.createSummary();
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
