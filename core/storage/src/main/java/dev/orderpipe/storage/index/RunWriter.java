package dev.orderpipe.storage.index;

import dev.orderpipe.storage.CachePolicy;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.BlockFileWriter;
import dev.orderpipe.storage.block.FileScope;
import dev.orderpipe.storage.block.RawMemory;
import dev.orderpipe.storage.block.StoreRuntime;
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

  /** The block index of each entry, in 2 bytes, which spares a second pass over the entries. */
  private final long blockIndexesAddress;

  private final WorkSlicer slicer;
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
        RawMemory.getAddress(
            runtime.getMemory().allocateHugePages(Integer.BYTES << layout.runBits()));
    blockIndexesAddress =
        RawMemory.getAddress(runtime.getMemory().allocate(Short.BYTES << layout.runBits()));
    slicer = new WorkSlicer(runtime.getScheduler());
    blockEnds = new int[layout.getRunBlockCount() + 1];
  }

  Result write(
      IndexFileNames names, int runNumber, long runAddress, long hashSum, ByteBuffer segmentMemory)
      throws IOException {
    checkHashSum(
        names, runNumber, sumEntryHashes(runAddress, 0, layout.getRunEntryCount()), hashSum);
    sortOffsets();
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

  /** Returns the part of the state hash of a run's entries from {@code first} to {@code end}. */
  long sumEntryHashes(long runAddress, int first, int end) {
    Arrays.fill(blockEnds, 0);
    long sum = 0;
    for (int index = first; index < end; index += WorkSlicer.SLICE_ENTRIES) {
      int count = Math.min(end - index, WorkSlicer.SLICE_ENTRIES);
      sum += scanEntries(runAddress, index, count);
      slicer.countEntries(count);
    }
    return sum;
  }

  static void checkHashSum(IndexFileNames names, int runNumber, long sum, long expectedHashSum)
      throws CorruptFileException {
    if (sum != expectedHashSum) {
      throw new CorruptFileException(
          names.getRunPrefix() + runNumber, "memory differs from the state hash");
    }
  }

  /** Returns the sum of the hashes of {@code count} entries, and notes their blocks. */
  private long scanEntries(long runAddress, int first, int count) {
    long sum = 0;
    for (int i = first; i < first + count; i++) {
      long entry = runAddress + (long) i * IndexEntry.BYTES;
      int blockIndex = layout.getRunBlockIndex(IndexEntry.getKeyHigh(entry));
      sum += IndexEntry.hash(entry);
      blockEnds[blockIndex + 1]++;
      RawMemory.putShort(blockIndexesAddress + (long) i * Short.BYTES, (short) blockIndex);
    }
    return sum;
  }

  /** Follows {@link #sumEntryHashes} of a full run. */
  private void sortOffsets() {
    for (int i = 1; i < blockEnds.length; i++) {
      blockEnds[i] += blockEnds[i - 1];
    }
    int sliceCount = Math.min(layout.getRunEntryCount(), WorkSlicer.SLICE_ENTRIES);
    for (int first = 0; first < layout.getRunEntryCount(); first += sliceCount) {
      distributeOffsets(first, sliceCount);
      slicer.countEntries(sliceCount);
    }
  }

  private void distributeOffsets(int first, int count) {
    for (int i = first; i < first + count; i++) {
      long rank = blockEnds[RawMemory.getShort(blockIndexesAddress + (long) i * Short.BYTES)]++;
      RawMemory.putInt(sortedOffsetsAddress + rank * Integer.BYTES, i * IndexEntry.BYTES);
    }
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
