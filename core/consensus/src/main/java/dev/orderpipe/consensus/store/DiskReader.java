package dev.orderpipe.consensus.store;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;

/** Reads committed entries from the segments. Thread-safe and blocking. */
public final class DiskReader {
  /**
   * One per concurrent read, reused because the page faults of a new array cost more than the read.
   */
  private final Deque<Buffer> idleWindows = new ConcurrentLinkedDeque<>();

  private final Disk disk;
  private final ExtentIndex extents;
  private final AtomicLong corruptReads;

  /** The entries through this index are committed and durable, so their frames are final. */
  private volatile long readableIndex;

  DiskReader(Disk disk, ExtentIndex extents, Metrics metrics) {
    this.disk = disk;
    this.extents = extents;
    corruptReads = metrics.register("log_corrupt_reads_total");
  }

  void setReadableIndex(long index) {
    readableIndex = index;
  }

  /**
   * Returns the index that follows {@code readCount} consecutive results of {@link #readEntries}.
   */
  public long skipReads(long firstIndex, int readCount) {
    long index = firstIndex;
    for (int i = 0; i < readCount; i++) {
      ExtentIndex.Extent extent = extents.findExtent(index);
      index = extent == null ? index : extent.lastIndex() + 1;
    }
    return index;
  }

  /**
   * Appends to {@code target} one or more entries, from {@code firstIndex} to {@code maxIndex} at
   * most.
   *
   * @throws IOException if the first entry is absent or corrupt; the message says which
   */
  public void readEntries(long firstIndex, long maxIndex, BulkMessage target) throws IOException {
    long lastIndex = Math.min(maxIndex, readableIndex);
    ExtentIndex.Extent extent = firstIndex <= lastIndex ? extents.findExtent(firstIndex) : null;
    if (extent == null) {
      throw new IOException("committed entry " + firstIndex + " is not on this disk");
    }
    int previousLength = target.getLength();
    Buffer window = Objects.requireNonNullElseGet(idleWindows.pollFirst(), () -> new Buffer(0));
    try (var reader =
        new SegmentReader(disk, extent.start().segmentNumber(), extent.endOffset(), window)) {
      copyEntries(reader, extent, firstIndex, Math.min(lastIndex, extent.lastIndex()), target);
    } finally {
      idleWindows.addFirst(window);
    }
    if (target.getLength() == previousLength) {
      corruptReads.incrementAndGet();
      String name = SegmentNames.getName(extent.start().segmentNumber());
      throw new IOException(name + " is corrupt at entry " + firstIndex);
    }
  }

  private static void copyEntries(
      SegmentReader reader,
      ExtentIndex.Extent extent,
      long firstIndex,
      long lastIndex,
      BulkMessage target)
      throws IOException {
    int offset = extent.start().segmentOffset();
    int freeBytes = extent.endOffset() - offset;
    int targetLimit = target.claim(freeBytes) + freeBytes;
    Buffer buffer = new Buffer(target.getArray());
    long nextIndex = firstIndex;
    while (offset < extent.endOffset() && nextIndex <= lastIndex) {
      Frame frame = reader.readFrame(offset);
      EntryCursor entries = frame == null ? EntryCursor.createEmpty() : frame.getEntries();
      for (; entries.hasEntry() && nextIndex <= lastIndex; entries.advance()) {
        Entry entry = entries.getEntry();
        if (entry.getIndex() == nextIndex) {
          entry.copyTo(buffer, targetLimit - freeBytes);
          freeBytes -= entry.getLength();
          nextIndex++;
        }
      }
      offset += frame == null ? Disk.BLOCK_SIZE : frame.getLength();
    }
    target.trim(0, freeBytes);
  }
}
