package dev.orderpipe.workload.replay;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Merges the sorted runs of a {@link SortedSpool}, without allocating per record. */
final class SpoolReader {
  private static final int BUFFER_BYTES = 32 << 10;

  /** Equal keys come from the earlier run first, which makes the sort stable. */
  private final PriorityQueue<Run> runs =
      new PriorityQueue<>(Comparator.comparingLong(Run::getKey).thenComparingLong(run -> run.end));

  private final ByteBuffer content = ByteBuffer.allocate(SortedSpool.MAX_RECORD_BYTES);

  private long lastKey;

  SpoolReader(FileChannel file, List<Long> runStarts) throws IOException {
    long end = file.size();
    for (long start : runStarts.reversed()) {
      addUnlessEmpty(new Run(file, start, end));
      end = start;
    }
  }

  boolean hasNext() {
    return !runs.isEmpty();
  }

  /** Returns the key of the last result of {@link #readNext}. */
  long getLastKey() {
    return lastKey;
  }

  /** Returns the record with the lowest remaining key. It is valid until the next call. */
  ByteBuffer readNext() throws IOException {
    if (runs.size() == 1) {
      Run only = runs.element();
      lastKey = only.getKey();
      only.copyRecordTo(content);
      if (!only.bufferNextRecord()) {
        runs.clear();
      }
      return content;
    }
    Run run = runs.remove();
    lastKey = run.getKey();
    run.copyRecordTo(content);
    addUnlessEmpty(run);
    return content;
  }

  private void addUnlessEmpty(Run run) throws IOException {
    if (run.bufferNextRecord()) {
      runs.add(run);
    }
  }

  private static final class Run {
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
    private final FileChannel file;
    private final long end;
    private long position;

    Run(FileChannel file, long start, long end) {
      this.file = file;
      this.position = start;
      this.end = end;
    }

    long getKey() {
      return buffer.getLong(buffer.position());
    }

    void copyRecordTo(ByteBuffer target) {
      int length = buffer.getShort(buffer.position() + Long.BYTES);
      int offset = buffer.position() + SortedSpool.HEADER_BYTES;
      System.arraycopy(buffer.array(), offset, target.array(), target.arrayOffset(), length);
      target.clear().limit(length);
      buffer.position(offset + length);
    }

    /** Returns false at the end of the run. */
    boolean bufferNextRecord() throws IOException {
      while (position < end
          && buffer.remaining() < SortedSpool.HEADER_BYTES + SortedSpool.MAX_RECORD_BYTES) {
        buffer.compact();
        buffer.limit((int) Math.min(BUFFER_BYTES, buffer.position() + end - position));
        int count = file.read(buffer, position);
        if (count < 0) {
          throw new EOFException("the temporary file ends before position " + end);
        }
        position += count;
        buffer.flip();
      }
      return buffer.hasRemaining();
    }
  }
}
