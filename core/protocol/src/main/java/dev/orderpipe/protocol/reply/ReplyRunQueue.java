package dev.orderpipe.protocol.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteQueues;
import java.util.Arrays;

/**
 * Reply runs of one session, stored back to back. Invariant: their request numbers ascend and do
 * not overlap. The owner bounds the range of those numbers.
 */
public final class ReplyRunQueue {
  private final Buffer buffer = new Buffer(0);
  private int startOffset;
  private int endOffset;

  /** No run ends beyond this request number. */
  private long endNumberLimit;

  /**
   * Returns the buffer that holds the runs from {@link #getStartOffset} to {@link #getEndOffset}.
   */
  public Buffer getBuffer() {
    return buffer;
  }

  public int getStartOffset() {
    return startOffset;
  }

  public int getEndOffset() {
    return endOffset;
  }

  public int getByteCount() {
    return endOffset - startOffset;
  }

  public boolean isEmpty() {
    return startOffset == endOffset;
  }

  /** Returns whether the oldest run starts at request {@code number}. */
  public boolean startsAt(long number) {
    return !isEmpty() && ReplyRuns.getStartNumber(buffer, startOffset) == number;
  }

  /** Returns whether the oldest run answers only requests before {@code number}. */
  public boolean hasRunBefore(long number) {
    return !isEmpty() && ReplyRuns.getEndNumber(buffer, startOffset) <= number;
  }

  /**
   * Returns the offset of the first run with a request from {@code number} on, or the end offset.
   */
  public int findRunEndingAfter(long number) {
    int offset = startOffset;
    while (offset < endOffset && ReplyRuns.getEndNumber(buffer, offset) <= number) {
      offset = getNextOffset(offset);
    }
    return offset;
  }

  /**
   * Returns the offset of the first run from {@code offset} that ends after {@code sequence}, or
   * the end offset.
   */
  public int findRunAfterSequence(int offset, long sequence) {
    while (offset < endOffset && ReplyRuns.getLastSequence(buffer, offset) <= sequence) {
      offset = getNextOffset(offset);
    }
    return offset;
  }

  /** Requires that neither queue is empty. */
  public boolean hasSameOldestRun(ReplyRunQueue other) {
    return Arrays.equals(
        buffer.byteArray(),
        startOffset,
        getNextOffset(startOffset),
        other.buffer.byteArray(),
        other.startOffset,
        other.getNextOffset(other.startOffset));
  }

  /** Inserts a copy of the run at {@code offset}, which replaces the runs that it overlaps. */
  public void putRun(Buffer source, int offset) {
    int length = ReplyRuns.getLength(source, offset);
    long startNumber = ReplyRuns.getStartNumber(source, offset);
    long endNumber = ReplyRuns.getEndNumber(source, offset);
    ensureFreeBytes(length);
    if (startNumber >= endNumberLimit) {
      buffer.putBytes(endOffset, source, offset, length);
      endOffset += length;
    } else {
      buffer.putBytes(replaceRange(startNumber, endNumber, length), source, offset, length);
    }
    endNumberLimit = Math.max(endNumberLimit, endNumber);
  }

  public void removeOldestRun() {
    startOffset = getNextOffset(startOffset);
    if (isEmpty()) {
      clear();
    }
  }

  public void clear() {
    startOffset = 0;
    endOffset = 0;
    endNumberLimit = 0;
  }

  /**
   * Replaces the runs that overlap a range by {@code length} free bytes, and returns their offset.
   */
  private int replaceRange(long startNumber, long endNumber, int length) {
    int fromOffset = findRunEndingAfter(startNumber);
    int toOffset = fromOffset;
    while (toOffset < endOffset && ReplyRuns.getStartNumber(buffer, toOffset) < endNumber) {
      toOffset = getNextOffset(toOffset);
    }
    buffer.putBytes(fromOffset + length, buffer, toOffset, endOffset - toOffset);
    endOffset += fromOffset + length - toOffset;
    return fromOffset;
  }

  /** Compacts as soon as most used bytes are removed ones, so a short queue stays in the cache. */
  private void ensureFreeBytes(int length) {
    int queuedBytes = getByteCount();
    if (startOffset > queuedBytes || endOffset + length > buffer.capacity()) {
      ByteQueues.compactBuffer(buffer, startOffset, queuedBytes, length);
      startOffset = 0;
      endOffset = queuedBytes;
    }
  }

  private int getNextOffset(int offset) {
    return offset + ReplyRuns.getLength(buffer, offset);
  }
}
