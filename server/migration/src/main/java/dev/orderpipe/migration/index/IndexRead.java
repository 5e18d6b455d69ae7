package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.Block;
import dev.orderpipe.migration.block.BlockFile;
import dev.orderpipe.migration.block.ReadMode;
import dev.orderpipe.migration.block.ReadPool;
import java.io.IOException;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Searches the files for one key: the candidate runs, and those that evicted segments name. */
final class IndexRead implements ReadPool.Read {
  private final IndexLayout layout;
  private final RunBlock blockFormat;
  private final Candidates candidates = new Candidates();
  private final Block block = new Block();
  private final int[] values = new int[IndexLayout.MAX_BLOCK_ENTRIES];

  /** A private copy of the key, which a worker may read. */
  private final Lookup result = new Lookup();

  private Lookup target = result;
  private List<BlockFile> runFiles = List.of();

  IndexRead(IndexLayout layout) {
    this.layout = layout;
    blockFormat = new RunBlock(layout);
  }

  void setTarget(Lookup lookup, Candidates candidates, List<BlockFile> runFiles) {
    this.candidates.copyFrom(candidates);
    this.runFiles = runFiles;
    target = lookup;
    result.reset(lookup.getDay(), lookup.getKeyHigh(), lookup.getKeyLow());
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
    target.setEntry(result.getSequence(), result.getFingerprint(), result.getTags());
  }

  private boolean searchSegments(ReadMode mode) throws IOException {
    for (int i = 0; i < candidates.getSegmentFiles().size() && !result.isFound(); i++) {
      RunRange range = candidates.getSegmentRange(i);
      int blockIndex = layout.getSegmentBlockIndex(result.getKeyHigh(), range.level());
      if (!candidates.getSegmentFiles().get(i).readBlock(blockIndex, block, mode)) {
        return false;
      }
      int keyValue = layout.getValue(result.getKeyHigh(), range.level());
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
    for (int i = 0; i < runs.size() && !result.isFound(); i++) {
      if (!searchRun(runs.getInt(i), mode)) {
        return false;
      }
    }
    return true;
  }

  private boolean searchRun(int run, ReadMode mode) throws IOException {
    if (!runFiles.get(run).readBlock(layout.getRunBlockIndex(result.getKeyHigh()), block, mode)) {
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
