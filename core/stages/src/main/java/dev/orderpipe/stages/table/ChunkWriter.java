package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;

/**
 * Writes the saved rows of a table in <i>chunks</i>, which a load can decode on several threads.
 * The segments of a chunk ascend, and are in one <i>range</i> of {@link #RANGE_SEGMENTS}. A chunk
 * starts with a long: its range above the number of its further bytes. Each segment then has a byte
 * with its index in the range, the mask of its saved rows, and those rows in the {@link RowCodec}.
 */
final class ChunkWriter {
  /** Every file has a stripe, and so has a chunk of every whole range. */
  static final int RANGE_SEGMENTS = Stripes.COUNT;

  /** Follows a table's last chunk. */
  static final long END_OF_TABLE = -1;

  static final int SEGMENT_HEADER_BYTES = 1 + Long.BYTES;
  static final int MAX_SEGMENT_BYTES =
      SEGMENT_HEADER_BYTES + Rows.SEGMENT_ROWS * RowCodec.MAX_ROW_BYTES;
  static final int MAX_CHUNK_BYTES = 64 << 10;

  private final byte[] bytes = new byte[MAX_CHUNK_BYTES];
  private final StoredFileWriter output;
  private int range;
  private int length;

  ChunkWriter(StoredFileWriter output) {
    this.output = output;
  }

  /** A chunk must not be open. */
  void writeLong(long value) throws IOException {
    output.writeLong(value);
  }

  /** One {@link #writeRow} per bit of {@code savedMask} must follow. */
  void beginSegment(int segment, long savedMask) throws IOException {
    if (segment / RANGE_SEGMENTS != range || length + MAX_SEGMENT_BYTES > bytes.length) {
      endChunk();
      range = segment / RANGE_SEGMENTS;
    }
    bytes[length] = (byte) (segment % RANGE_SEGMENTS);
    ByteArrays.putLong(bytes, length + 1, savedMask);
    length += SEGMENT_HEADER_BYTES;
  }

  void writeRow(long[] source, int index, int columnCount) {
    length = RowCodec.encodeRow(source, index, columnCount, bytes, length);
  }

  void endTable() throws IOException {
    endChunk();
    output.writeLong(END_OF_TABLE);
  }

  private void endChunk() throws IOException {
    if (length > 0) {
      output.writeLong(((long) range << Integer.SIZE) | length);
      output.write(bytes, 0, length);
      length = 0;
    }
  }
}
