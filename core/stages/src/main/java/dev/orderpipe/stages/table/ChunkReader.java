package dev.orderpipe.stages.table;

import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the chunks of one table from consecutive files of a chain: by range, and then oldest file
 * first. They may be corrupt until the files are verified. See {@link ChunkWriter}.
 */
final class ChunkReader {
  /** Its bytes are from {@code start} to before {@code end}. */
  record Chunk(int range, int storedColumnCount, int start, int end) {}

  /** Consecutive chunks, with their bytes. Decoding a corrupt one stays within the array. */
  static final class Batch {
    final byte[] bytes;
    final List<Chunk> chunks = new ArrayList<>();

    Batch(int capacity) {
      bytes = new byte[Math.max(capacity, ChunkWriter.MAX_CHUNK_BYTES) + SLACK_BYTES];
    }
  }

  private static final int SLACK_BYTES = ChunkWriter.MAX_SEGMENT_BYTES;
  private static final int NO_RANGE = Integer.MAX_VALUE;

  private final List<StoredFileReader> inputs;

  // By index of the input.
  private final int[] storedColumnCounts;
  private final int[] nextRanges;
  private final int[] nextLengths;

  private TableSummary summary = TableSummary.EMPTY;

  /** Reads the start of the table's part of each of {@code inputs}. */
  ChunkReader(List<StoredFileReader> inputs, int maxColumnCount) throws IOException {
    this.inputs = inputs;
    storedColumnCounts = new int[inputs.size()];
    nextRanges = new int[inputs.size()];
    nextLengths = new int[inputs.size()];
    for (int i = 0; i < inputs.size(); i++) {
      StoredFileReader input = inputs.get(i);
      storedColumnCounts[i] = (int) input.readLong();
      summary =
          new TableSummary((int) input.readLong(), (int) input.readLong(), (int) input.readLong());
      checkContent(
          input,
          storedColumnCounts[i] > 0
              && storedColumnCounts[i] <= maxColumnCount
              && summary.isConsistent());
      readChunkHeader(i);
    }
  }

  /** Throws unless {@code isValid}, a condition on what has been read from {@code input}. */
  static void checkContent(StoredFileReader input, boolean isValid) throws IOException {
    if (!isValid) {
      input.verifyToEnd();
      throw createContentError();
    }
  }

  /** Like the other overload, for a condition on the chunks of any input. */
  void checkContent(boolean isValid) throws IOException {
    if (!isValid) {
      for (StoredFileReader input : inputs) {
        input.verifyToEnd();
      }
      throw createContentError();
    }
  }

  /** Returns that of the newest file. */
  TableSummary getSummary() {
    return summary;
  }

  /** Replaces the chunks of {@code batch} with the next ones. After the last it has none. */
  Batch readBatch(Batch batch) throws IOException {
    batch.chunks.clear();
    int length = 0;
    for (int range = findNextRange(); range != NO_RANGE; range = findNextRange()) {
      for (int i = 0; i < inputs.size(); i++) {
        while (nextRanges[i] == range) {
          if (length + nextLengths[i] > batch.bytes.length - SLACK_BYTES) {
            return batch;
          }
          inputs.get(i).readFully(ByteBuffer.wrap(batch.bytes, length, nextLengths[i]));
          batch.chunks.add(
              new Chunk(range, storedColumnCounts[i], length, length + nextLengths[i]));
          length += nextLengths[i];
          readChunkHeader(i);
        }
      }
    }
    return batch;
  }

  void skipChunks() throws IOException {
    Batch batch = new Batch(0);
    do {
      readBatch(batch);
    } while (!batch.chunks.isEmpty());
  }

  private int findNextRange() {
    int range = NO_RANGE;
    for (int next : nextRanges) {
      range = Math.min(range, next);
    }
    return range;
  }

  private void readChunkHeader(int index) throws IOException {
    long header = inputs.get(index).readLong();
    if (header == ChunkWriter.END_OF_TABLE) {
      nextRanges[index] = NO_RANGE;
      return;
    }
    int range = (int) (header >>> Integer.SIZE);
    int length = (int) header;
    // No range is skipped, so a corrupt one cannot take much memory.
    checkContent(
        inputs.get(index),
        (range == nextRanges[index] || range == nextRanges[index] + 1)
            && length > 0
            && length <= ChunkWriter.MAX_CHUNK_BYTES);
    nextRanges[index] = range;
    nextLengths[index] = length;
  }

  private static IOException createContentError() {
    return new IOException("a table file has its expected hash, but invalid content");
  }
}
