package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.ReadMode;
import dev.orderpipe.storage.block.ReadPool;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Searches the files for one key: the candidate runs, and those that evicted segments name. */
final class IndexRead implements ReadPool.Read {
  private final IndexLayout layout;
  private final RunBlock blockFormat;
  private final Candidates candidates = new Candidates();
  private final Block block = new Block();
  private final int[] values = new int[IndexLayout.MAX_BLOCK_ENTRIES];

  private final FoundEntry result = new FoundEntry();
  private @Nullable FoundEntries target;
  private List<BlockFile> runFiles = List.of();

  IndexRead(IndexLayout layout) {
    this.layout = layout;
    blockFormat = new RunBlock(layout);
  }

  void setTarget(
      FoundEntry key, FoundEntries target, Candidates candidates, List<BlockFile> runFiles) {
    this.candidates.copyFrom(candidates);
    this.runFiles = runFiles;
    this.target = target;
    result.setKey(key.tableId, key.keyHigh, key.keyLow);
  }

  /** A merge may replace an evicted segment while the worker reads it. */
  @Override
  public void prepareBlockingRead() {
    candidates.getSegmentFiles().forEach(BlockFile::retain);
  }

  @Override
  public boolean execute(ReadMode mode) throws IOException {
    try {
      return searchRuns(mode) && searchSegments(mode);
    } finally {
      if (mode == ReadMode.BLOCKING) {
        closeSegmentFiles();
      }
    }
  }

  @Override
  public void deliverResult() {
    if (result.hasValues()) {
      Objects.requireNonNull(target).addCopy(result);
    }
  }

  private boolean searchSegments(ReadMode mode) throws IOException {
    for (int i = 0; i < candidates.getSegmentFiles().size() && !result.hasValues(); i++) {
      RunRange range = candidates.getSegmentRange(i);
      int blockIndex = layout.getSegmentBlockIndex(result.keyHigh, range.level());
      if (!candidates.getSegmentFiles().get(i).readBlock(blockIndex, block, mode)) {
        return false;
      }
      int keyValue = layout.getValue(result.keyHigh, range.level());
      int count = LocatorBlock.decode(block, layout.getSlotBits(), values);
      for (int j = 0; j < count; j++) {
        int run = range.findRun(values[j], keyValue);
        if (run >= 0 && !searchRun(run, mode)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean searchRuns(ReadMode mode) throws IOException {
    IntArrayList runs = candidates.getRuns();
    for (int i = 0; i < runs.size() && !result.hasValues(); i++) {
      if (!searchRun(runs.getInt(i), mode)) {
        return false;
      }
    }
    return true;
  }

  private boolean searchRun(int run, ReadMode mode) throws IOException {
    if (!runFiles.get(run).readBlock(layout.getRunBlockIndex(result.keyHigh), block, mode)) {
      return false;
    }
    blockFormat.search(block, result);
    return true;
  }

  private void closeSegmentFiles() throws IOException {
    for (int i = 0; i < candidates.getSegmentFiles().size(); i++) {
      candidates.getSegmentFiles().get(i).close();
    }
  }
}
