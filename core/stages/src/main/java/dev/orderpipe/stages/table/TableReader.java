package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.BlockHashes.BLOCK_ROWS;
import static dev.orderpipe.stages.table.ChunkWriter.RANGE_SEGMENTS;
import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.stages.table.ChunkReader.Batch;
import dev.orderpipe.stages.table.ChunkReader.Chunk;
import java.io.IOException;

/**
 * Loads what a {@link TableWriter} wrote. It copies each row to its location, without a lookup, so
 * a later file overwrites an earlier one. Columns that a file lacks are 0, so a new version can
 * append columns to a table without converting its snapshots.
 *
 * <p>Once the index and the hashes have been derived, further files update them, so that the time
 * of the load after a preload follows the changes in between.
 */
final class TableReader {
  private static final int MAX_BATCH_BYTES = 16 << 20;

  private final Environment environment;
  private final LongTable table;
  private final BlockHashes blockHashes;
  private TableSummary summary = TableSummary.EMPTY;

  /** The index and the hashes agree with so many rows. If it is 0, they are arbitrary. */
  private int derivedRowCount;

  private volatile boolean hasInvalidChunk;

  TableReader(Environment environment, LongTable table, BlockHashes blockHashes) {
    this.environment = environment;
    this.table = table;
    this.blockHashes = blockHashes;
  }

  /** Must precede the reading of a whole chain. */
  void forgetRows() {
    summary = TableSummary.EMPTY;
    derivedRowCount = 0;
  }

  /**
   * Reads the rows of {@code input}, whose files have {@code totalBytes}. Other threads decode one
   * batch while this one reads the next.
   */
  void readRows(ChunkReader input, long totalBytes) throws IOException {
    summary = input.getSummary();
    while (derivedRowCount > summary.rowCount()) {
      derivedRowCount--;
      unindexRow(derivedRowCount, table.getValue(derivedRowCount, 0));
    }
    // Only one thread can update the index.
    LoadThreads threads =
        LoadThreads.selectThreads(environment, derivedRowCount > 0 ? 0 : summary.rowCount());
    int batchBytes = Math.clamp(Math.min(totalBytes / 8, summary.rowCount()), 0, MAX_BATCH_BYTES);
    hasInvalidChunk = false;
    Batch batch = input.readBatch(new Batch(batchBytes));
    Batch spare = new Batch(batchBytes);
    while (!batch.chunks.isEmpty()) {
      Batch decoded = batch;
      Batch next = spare;
      long endRow = (decoded.chunks.getLast().range() + 1L) * RANGE_SEGMENTS * SEGMENT_ROWS;
      table.requireUnit((int) Math.min(endRow, summary.rowCount()) - 1);
      batch =
          environment.runConcurrently(
              () -> input.readBatch(next),
              () -> threads.runPass(thread -> decodeBatch(decoded, thread, threads.count())));
      input.checkContent(!hasInvalidChunk);
      spare = decoded;
    }
  }

  /** Brings the index and the hashes up to date, after the files have been verified. */
  void deriveState() {
    int rowCount = summary.rowCount();
    table.requireUnit(rowCount - 1);
    blockHashes.setRowCount(rowCount);
    if (rowCount == 0) {
      table.resetIndex(0);
    } else if (derivedRowCount == 0) {
      new IndexBuilder(
              table, summary, blockHashes, LoadThreads.selectThreads(environment, rowCount))
          .build();
    } else {
      for (int row = derivedRowCount; row < rowCount; row++) {
        indexRow(row);
      }
      hashBlocks(derivedRowCount & -BLOCK_ROWS, rowCount);
    }
    derivedRowCount = rowCount;
  }

  /** Makes the table usable, after {@link #deriveState}. */
  void finishTable() {
    table.adoptLoadedRows(summary, blockHashes.getSum());
  }

  /** The chunks of one range overwrite each other, so one thread decodes them all. */
  private void decodeBatch(Batch batch, int thread, int threadCount) {
    for (Chunk chunk : batch.chunks) {
      if (chunk.range() % threadCount == thread && !tryDecodeChunk(batch.bytes, chunk)) {
        hasInvalidChunk = true;
        return;
      }
    }
  }

  private boolean tryDecodeChunk(byte[] bytes, Chunk chunk) {
    int offset = chunk.start();
    for (int previous = -1; offset < chunk.end(); ) {
      int indexInRange = Byte.toUnsignedInt(bytes[offset]);
      if (indexInRange <= previous) {
        return false;
      }
      previous = indexInRange;
      int segment = chunk.range() * RANGE_SEGMENTS + indexInRange;
      offset = decodeSegment(bytes, offset, segment, chunk.storedColumnCount());
    }
    return offset == chunk.end();
  }

  /** Returns the offset after the segment at {@code start}. */
  private int decodeSegment(byte[] bytes, int start, int segment, int storedColumnCount) {
    long storedMask = ByteArrays.getLong(bytes, start + 1);
    int offset = start + ChunkWriter.SEGMENT_HEADER_BYTES;
    int rowCount = summary.countRows(segment);
    int firstRow = segment * SEGMENT_ROWS;
    for (long mask = storedMask; mask != 0; mask &= mask - 1) {
      int rowIndex = Long.numberOfTrailingZeros(mask);
      // The rows that a table has dropped count as changed when they return.
      offset =
          rowIndex < rowCount
              ? decodeRow(bytes, offset, firstRow + rowIndex, storedColumnCount)
              : RowCodec.skipRow(bytes, offset, storedColumnCount);
    }
    for (int i = 0; i < rowCount && firstRow + i < derivedRowCount; i += BLOCK_ROWS) {
      if (((storedMask >>> i) & BlockHashes.BLOCK_MASK) != 0) {
        hashBlocks(firstRow + i, Math.min(firstRow + i + BLOCK_ROWS, derivedRowCount));
      }
    }
    return offset;
  }

  private int decodeRow(byte[] bytes, int offset, int row, int storedColumnCount) {
    long address = table.getUnitAddress(row);
    boolean isIndexed = row < derivedRowCount;
    long previousKey = isIndexed ? Rows.getColumn(address, 0) : 0;
    int end = RowCodec.decodeRow(bytes, offset, storedColumnCount, address, table.getColumnCount());
    if (isIndexed && Rows.getColumn(address, 0) != previousKey) {
      unindexRow(row, previousKey);
      indexRow(row);
    }
    return end;
  }

  private void hashBlocks(int firstRow, int endRow) {
    blockHashes.addToSum(blockHashes.hashLoadedRows(firstRow, endRow));
  }

  private void indexRow(int row) {
    long key = table.getValue(row, 0);
    if (key != 0) {
      table.indexRow(table.hashKey(key), row);
    }
  }

  private void unindexRow(int row, long key) {
    if (key != 0) {
      table.unindexRow(table.hashKey(key), row);
    }
  }
}
