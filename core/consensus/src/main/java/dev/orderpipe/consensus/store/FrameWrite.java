package dev.orderpipe.consensus.store;

import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** A reusable synchronous write of one frame. */
final class FrameWrite implements AutoCloseable {
  private final Frame frame = new Frame();
  private final Buffer buffer;
  private final AsyncWriter writer;
  private long lastIndex;
  private long startNs;

  FrameWrite(AsyncWriter writer, int maxFrameBytes) {
    this.writer = writer;
    buffer = new Buffer(maxFrameBytes);
    frame.wrap(buffer, 0);
  }

  /** Copies as many entries after {@code previousIndex} as fit, and returns their total length. */
  int copyEntries(EntryCache cache, long previousIndex) {
    int offset = Frame.HEADER_BYTES;
    for (lastIndex = previousIndex; lastIndex < cache.getLastIndex(); lastIndex++) {
      Entry entry = cache.getEntry(lastIndex + 1);
      if (offset + entry.getLength() > buffer.capacity()) {
        break;
      }
      entry.copyTo(buffer, offset);
      offset += entry.getLength();
    }
    int entryBytes = offset - Frame.HEADER_BYTES;
    Arrays.fill(buffer.byteArray(), offset, Frame.getLength(entryBytes), (byte) 0);
    return entryBytes;
  }

  void start(DiskFile target, long nowNs) {
    startNs = nowNs;
    writer.startWrite(
        target, frame.getHeader().segmentOffset(), buffer.byteArray(), frame.getLength());
  }

  Buffer getBuffer() {
    return buffer;
  }

  Frame getFrame() {
    return frame;
  }

  /** Returns the index through which the log is durable once this and all earlier writes end. */
  long getLastIndex() {
    return lastIndex;
  }

  void truncateAfter(long index) {
    lastIndex = Math.min(lastIndex, index);
  }

  long getStartNs() {
    return startNs;
  }

  /** A repeated sync proves nothing after a failed one, so a failure stops the process. */
  boolean isCompleted() {
    try {
      return writer.isCompleted();
    } catch (IOException e) {
      throw new UncheckedIOException("a synchronous write to the log failed", e);
    }
  }

  @Override
  public void close() {
    writer.close();
  }
}
