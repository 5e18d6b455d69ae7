package dev.orderpipe.workload.replay;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.io.system.disk.WriteBackPacer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * A stable external merge sort of small records in a temporary file. Records that are appended in
 * order form a single run, which is read back with one buffer.
 */
final class SortedSpool implements Closeable {
  /** Each record is preceded by its key and its length. */
  static final int HEADER_BYTES = Long.BYTES + Short.BYTES;

  static final int MAX_RECORD_BYTES = SpooledRow.MAX_BYTES;
  private static final int CHUNK_BYTES = 4 << 20;

  private final FileChannel file;
  private final WriteBackPacer pacer;
  private final ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
  private final ByteBuffer sortedChunk = ByteBuffer.allocate(CHUNK_BYTES);
  private final IntArrayList recordOffsets = new IntArrayList();
  private final List<Long> runStarts = new ArrayList<>(List.of(0L));
  private long lastAppendedKey = Long.MIN_VALUE;
  private long lastWrittenKey = Long.MIN_VALUE;
  private boolean wasAppendedInOrder = true;

  SortedSpool() throws IOException {
    Path path = Files.createTempFile("orderpipe-", ".spool");
    // The channel unlinks the file at once.
    pacer = new WriteBackPacer(path);
    file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Appends the remaining bytes of {@code content}, at most {@link #MAX_RECORD_BYTES}. */
  void appendRecord(long key, ByteBuffer content) throws IOException {
    if (chunk.remaining() < HEADER_BYTES + MAX_RECORD_BYTES) {
      writeChunk();
    }
    int offset = chunk.position();
    int length = content.remaining();
    recordOffsets.addInt(offset);
    System.arraycopy(
        content.array(),
        content.arrayOffset() + content.position(),
        chunk.array(),
        offset + HEADER_BYTES,
        length);
    chunk
        .putLong(offset, key)
        .putShort(offset + Long.BYTES, (short) length)
        .position(offset + HEADER_BYTES + length);
    wasAppendedInOrder &= key >= lastAppendedKey;
    lastAppendedKey = key;
  }

  boolean wasAppendedInOrder() {
    return wasAppendedInOrder;
  }

  /** Returns a reader of the records so far. Each reader may be used by a different thread. */
  SpoolReader openReader() throws IOException {
    writeChunk();
    return new SpoolReader(file, runStarts);
  }

  @Override
  public void close() throws IOException {
    pacer.close();
    file.close();
  }

  private void writeChunk() throws IOException {
    ByteBuffer records = wasAppendedInOrder ? chunk.flip() : sortChunk();
    while (records.hasRemaining()) {
      pacer.recordWrite(file.write(records));
    }
    if (wasAppendedInOrder) {
      lastWrittenKey = lastAppendedKey;
    }
    chunk.clear();
    recordOffsets.clear();
  }

  /** Starts a run unless the sorted records continue the last one. */
  private ByteBuffer sortChunk() throws IOException {
    recordOffsets.sort(Comparator.comparingLong(chunk::getLong));
    sortedChunk.clear();
    for (int offset : recordOffsets) {
      if (chunk.getLong(offset) < lastWrittenKey) {
        runStarts.add(file.position());
      }
      lastWrittenKey = chunk.getLong(offset);
      sortedChunk.put(chunk.array(), offset, HEADER_BYTES + chunk.getShort(offset + Long.BYTES));
    }
    return sortedChunk.flip();
  }
}
