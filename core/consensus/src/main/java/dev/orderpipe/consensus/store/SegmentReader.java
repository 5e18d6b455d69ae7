package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.FrameHeaderDecoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Buffer;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the frames of one segment. Blocking. A returned frame is valid until the next call. */
final class SegmentReader implements Closeable {
  /** Holds the largest extent. */
  private static final int MAX_WINDOW_BYTES = StoreSettings.MAX_READ_BYTES * 3 / 2;

  private final Frame frame = new Frame();
  private final DiskFile file;
  private final long segmentNumber;
  private final int endOffset;
  private final Buffer window;
  private int windowOffset;
  private int windowLength;
  private boolean hasUnreadableBlock;

  SegmentReader(Disk disk, long segmentNumber) throws IOException {
    this(disk, segmentNumber, Integer.MAX_VALUE, new Buffer(0));
  }

  /**
   * Reads nothing beyond {@code maxOffset}, where direct writes may be in progress. Enlarges {@code
   * window} if necessary.
   */
  SegmentReader(Disk disk, long segmentNumber, int maxOffset, Buffer window) throws IOException {
    this.segmentNumber = segmentNumber;
    file = disk.open(SegmentNames.getName(segmentNumber), Disk.Mode.READ_DIRECT);
    endOffset = (int) Math.min(file.getLength(), maxOffset) / Disk.BLOCK_SIZE * Disk.BLOCK_SIZE;
    this.window = window;
    int windowBytes = Math.min(endOffset, MAX_WINDOW_BYTES);
    if (window.capacity() < windowBytes) {
      window.wrap(new byte[windowBytes]);
    }
  }

  /** Returns the intact frame at {@code offset}, or null. */
  @Nullable Frame readFrame(int offset) throws IOException {
    if (!readHeader(offset)) {
      return null;
    }
    int length = frame.getLength();
    if (offset + length > endOffset) {
      return null;
    }
    return frame.wrap(window, loadRange(offset, length)).hasIntactEntries() ? frame : null;
  }

  /** Returns the first intact header at or after {@code offset}, or null. */
  @Nullable FrameHeaderDecoder findHeader(int offset) throws IOException {
    for (int candidate = offset; candidate < endOffset; candidate += Disk.BLOCK_SIZE) {
      if (readHeader(candidate)) {
        return frame.getHeader();
      }
    }
    return null;
  }

  boolean hasUnreadableBlock() {
    return hasUnreadableBlock;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** The frames that a recycled file retains have valid checksums, but another segment number. */
  private boolean readHeader(int offset) throws IOException {
    if (offset >= endOffset) {
      return false;
    }
    int start = loadRange(offset, Disk.BLOCK_SIZE);
    FrameHeaderDecoder header = frame.wrap(window, start).getHeader();
    return header.segmentNumber() == segmentNumber
        && header.segmentOffset() == offset
        && DiskEnvelope.isIntact(
            window, start, start + Frame.HEADER_BYTES, FrameHeaderDecoder.TEMPLATE_ID);
  }

  /** Returns the position of {@code offset} in the window. */
  private int loadRange(int offset, int length) {
    if (offset < windowOffset || offset + length > windowOffset + windowLength) {
      windowOffset = offset;
      windowLength = Math.min(window.capacity(), endOffset - offset);
      hasUnreadableBlock |=
          !DiskEnvelope.readBlocks(file, offset, window.byteArray(), windowLength);
    }
    return offset - windowOffset;
  }
}
