package dev.orderpipe.storage.fill;

import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.ReadMode;
import dev.orderpipe.storage.block.ReadPool;
import java.io.IOException;
import java.util.List;

/** Sums one order's fills in the files of several runs. */
final class FillRead implements ReadPool.Read {
  /** A search of more runs is left to a worker, even if they are in the page cache. */
  private static final int MAX_CACHED_ONLY_RUNS = 16;

  private final Block block = new Block();
  private FillQuery query = new FillQuery(0, 0, 0);
  private List<FillRun> runs = List.of();
  private FillSum sum = new FillSum();
  private FillSum target = sum;

  void setTarget(FillQuery query, List<FillRun> runs, FillSum target) {
    this.query = query;
    this.runs = runs;
    this.target = target;
  }

  @Override
  public boolean execute(ReadMode mode) throws IOException {
    if (mode == ReadMode.CACHED_ONLY && runs.size() > MAX_CACHED_ONLY_RUNS) {
      return false;
    }
    sum = new FillSum();
    for (FillRun run : runs) {
      if (!run.addSelectedFills(query, sum, block, mode)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void deliverResult() {
    target.addFill(sum.getQuantity(), sum.getValue());
  }
}
