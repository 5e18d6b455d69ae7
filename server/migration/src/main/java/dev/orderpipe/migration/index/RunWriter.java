package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.Block;
import dev.orderpipe.migration.block.BlockFile;
import dev.orderpipe.migration.block.BlockFileWriter;
import dev.orderpipe.migration.block.FileScope;
import dev.orderpipe.migration.block.StoreRuntime;
import dev.orderpipe.storage.CachePolicy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Writes the file of a full run and builds its locator segment. A counting sort groups the entries
 * by block; within a block they stay in insertion order. Only the writer uses it.
 */
final class RunWriter {
  /** The files of a full run: its entries, and the segment of its level-0 locator. */
  record Result(BlockFile runFile, Segment segment) {}

  private final FileScope files;
  private final IndexLayout layout;
  private final RunBlock blockFormat;

  /** The run's entry offsets, grouped by block. */
  private final long sortedOffsetsAddress;

  private final int[] blockEnds;
  private final long[] addresses = new long[IndexLayout.MAX_BLOCK_ENTRIES];
  private final Block block = new Block();

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("unused")
  private int touchedSum;

  RunWriter(StoreRuntime runtime, IndexLayout layout) {
    this.layout = layout;
    blockFormat = new RunBlock(layout);
    files = runtime.getFiles();
    sortedOffsetsAddress =
        RawMemory.getAddress(runtime.getMemory().allocate(Integer.BYTES << layout.runBits()));
    blockEnds = new int[layout.getRunBlockCount() + 1];
  }

  Result write(
      IndexFileNames names, int runNumber, long runAddress, long hashSum, ByteBuffer segmentMemory)
      throws IOException {
    countEntries(runAddress);
    distributeOffsets(runAddress);
    SegmentBuilder segment = new SegmentBuilder(layout, segmentMemory);
    KeySorter keys = new KeySorter(layout, segment);
    String name = names.getRunPrefix() + runNumber;
    try (BlockFileWriter output =
        new BlockFileWriter(files, name, layout.getRunBlockCount(), CachePolicy.KEEP)) {
      for (int blockIndex = 0; blockIndex < layout.getRunBlockCount(); blockIndex++) {
        int count = loadBlockEntries(runAddress, blockIndex);
        blockFormat.encode(addresses, count, block);
        output.appendBlock(block);
        keys.addRunBlock(addresses, count);
      }
      return new Result(
          output.finish(hashSum),
          segment.build().persist(files, layout, names.getSegmentPrefix(0) + runNumber));
    }
  }

  /** Stores the start of each block in {@link #blockEnds}. */
  private void countEntries(long runAddress) {
    Arrays.fill(blockEnds, 0);
    for (int i = 0; i < layout.getRunEntryCount(); i++) {
      blockEnds[getBlockIndex(runAddress, i * IndexEntry.BYTES) + 1]++;
    }
    for (int i = 1; i < blockEnds.length; i++) {
      blockEnds[i] += blockEnds[i - 1];
    }
  }

  private void distributeOffsets(long runAddress) {
    for (int i = 0; i < layout.getRunEntryCount(); i++) {
      int offset = i * IndexEntry.BYTES;
      long rank = blockEnds[getBlockIndex(runAddress, offset)]++;
      RawMemory.putInt(sortedOffsetsAddress + rank * Integer.BYTES, offset);
    }
  }

  private int getBlockIndex(long runAddress, int offset) {
    return layout.getRunBlockIndex(IndexEntry.getKeyHigh(runAddress + offset));
  }

  private int loadBlockEntries(long runAddress, int blockIndex) {
    long firstRank = blockIndex == 0 ? 0 : blockEnds[blockIndex - 1];
    int count = (int) (blockEnds[blockIndex] - firstRank);
    for (int i = 0; i < count; i++) {
      addresses[i] =
          runAddress + RawMemory.getInt(sortedOffsetsAddress + (firstRank + i) * Integer.BYTES);
    }
    touchedSum += RawMemory.touchRanges(addresses, count, IndexEntry.BYTES);
    return count;
  }
}
