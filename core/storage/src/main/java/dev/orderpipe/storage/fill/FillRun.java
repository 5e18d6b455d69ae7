package dev.orderpipe.storage.fill;

import dev.orderpipe.storage.CachePolicy;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.BlockFileWriter;
import dev.orderpipe.storage.block.FileScope;
import dev.orderpipe.storage.block.ReadMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A full run of consecutive fills. Its file has the rows by bucket, in blocks of equal size. A last
 * block has the run's last sequence number, and the last bucket of each other block.
 */
final class FillRun implements Closeable {
  static final String FILE_PREFIX = FillStore.FILE_PREFIX + "run/";

  private static final int MAX_BLOCK_ROWS = 128;
  private static final int MIN_BLOCK_COUNT = 4;

  private final int rowCount;
  private final int[] lastBuckets;
  private final long lastSequence;
  private final long hashSum;

  /** Null until the writer has written it. */
  private volatile @Nullable BlockFile file;

  FillRun(int rowCount, long lastSequence, long hashSum) {
    this.rowCount = rowCount;
    this.lastSequence = lastSequence;
    this.hashSum = hashSum;
    lastBuckets = new int[getBlockCount(rowCount)];
  }

  /** Blocking. */
  static FillRun openFile(FileScope files, StoredFile storedFile, int rowCount) throws IOException {
    BlockFile file = BlockFile.open(files, storedFile, getBlockCount(rowCount) + 1);
    Block block = new Block();
    file.readBlock(getBlockCount(rowCount), block, ReadMode.BLOCKING);
    ByteBuffer index = wrapBlock(block);
    FillRun run = new FillRun(rowCount, index.getLong(), file.getHashSum());
    index.asIntBuffer().get(run.lastBuckets);
    run.file = file;
    return run;
  }

  long getLastSequence() {
    return lastSequence;
  }

  long getHashSum() {
    return hashSum;
  }

  BlockFile getFile() throws IOException {
    BlockFile writtenFile = file;
    if (writtenFile == null) {
      throw new IOException("the fills through sequence " + lastSequence + " were not written");
    }
    return writtenFile;
  }

  /** Blocking. */
  void writeFile(FileScope files, long number, FillBuffer buffer) throws IOException {
    buffer.checkHashSum(rowCount, hashSum);
    try (BlockFileWriter output =
        new BlockFileWriter(
            files, FILE_PREFIX + number, lastBuckets.length + 1, CachePolicy.KEEP)) {
      writeRows(buffer, output);
      Block block = new Block();
      block.reset(Long.BYTES + lastBuckets.length * Integer.BYTES);
      wrapBlock(block).putLong(lastSequence).asIntBuffer().put(lastBuckets);
      output.appendBlock(block);
      file = output.finish(hashSum);
    }
  }

  /** Returns false if a read would block and {@code mode} forbids that. */
  boolean addSelectedFills(FillQuery query, FillSum sum, Block block, ReadMode mode)
      throws IOException {
    int bucket = FillRows.getBucket(query.keyHigh(), rowCount);
    int endBlock = Math.min(findFirstBlock(bucket + 1) + 1, lastBuckets.length);
    for (int blockIndex = findFirstBlock(bucket); blockIndex < endBlock; blockIndex++) {
      if (!getFile().readBlock(blockIndex, block, mode)) {
        return false;
      }
      ByteBuffer rows = wrapBlock(block);
      for (int row = 0; row < rowCount / lastBuckets.length; row++) {
        FillRows.addIfSelected(rows, row, query, sum);
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    getFile().close();
  }

  private void writeRows(FillBuffer buffer, BlockFileWriter output) throws IOException {
    int blockRows = rowCount / lastBuckets.length;
    Block block = new Block();
    byte[] bytes = block.reset(blockRows * FillRows.BYTES).byteArray();
    int writtenCount = 0;
    for (int bucket = 0; bucket < rowCount; bucket++) {
      for (int row = buffer.getLastRow(bucket);
          row != FillBuffer.NO_ROW;
          row = buffer.getPreviousRow(row)) {
        int offset = writtenCount % blockRows * FillRows.BYTES;
        buffer.getRows().get(row * FillRows.BYTES, bytes, offset, FillRows.BYTES);
        lastBuckets[writtenCount / blockRows] = bucket;
        if (++writtenCount % blockRows == 0) {
          output.appendBlock(block);
        }
      }
    }
  }

  /** Returns the first block that reaches {@code bucket}, or else the number of blocks. */
  private int findFirstBlock(int bucket) {
    int index = Arrays.binarySearch(lastBuckets, bucket);
    while (index > 0 && lastBuckets[index - 1] == bucket) {
      index--;
    }
    return index < 0 ? ~index : index;
  }

  private static int getBlockCount(int rowCount) {
    return Math.max(MIN_BLOCK_COUNT, rowCount / MAX_BLOCK_ROWS);
  }

  private static ByteBuffer wrapBlock(Block block) {
    return ByteBuffer.wrap(block.getBuffer().byteArray()).order(ByteOrder.LITTLE_ENDIAN);
  }
}
