package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.BatchLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command for all partitions, and its results so far. A partition that is created meanwhile
 * either has the command from its parent's log, or gets its own copy. Reusable.
 */
final class Broadcast {
  private final Buffer record = new Buffer(BatchLayout.MAX_RECORD_BYTES);
  private final BitSet pendingPartitions = new BitSet();
  private final BitSet addressedPartitions = new BitSet();

  /** By partition. Only those of addressed partitions that are no longer pending are valid. */
  private final List<Result> results = new ArrayList<>();

  private final Result summary = new Result();
  private long tag;

  void start(Buffer command, long tag, int partitionCount) {
    record.putBytes(0, command, 0, BatchLayout.getRecordLength(command, 0));
    this.tag = tag;
    addressedPartitions.clear();
    addressedPartitions.set(0, partitionCount);
    pendingPartitions.set(0, partitionCount);
  }

  Buffer getRecord() {
    return record;
  }

  long getTag() {
    return tag;
  }

  void addResult(int partition, Result result) {
    result.copyTo(getResult(partition));
    pendingPartitions.clear(partition);
  }

  /**
   * Returns whether the child of {@code split} lacks the command, which its parent has logged at
   * {@code sequence}. Its own result is then awaited.
   */
  boolean addressChildIfNeeded(Split split, long sequence) {
    if (addressedPartitions.get(split.child()) || sequence <= split.forkSequence()) {
      return false;
    }
    addressedPartitions.set(split.child());
    pendingPartitions.set(split.child());
    return true;
  }

  /**
   * Returns null while a result is awaited, and otherwise the first result that is not an
   * acceptance, or the first of all.
   */
  @Nullable Result findSummary(PartitionMap map) {
    if (!pendingPartitions.isEmpty()) {
      return null;
    }
    Result selected = getResult(0);
    for (int partition = 1; partition < map.getPartitionCount(); partition++) {
      Result result = getResult(partition);
      if (!addressedPartitions.get(partition)) {
        getResult(map.findOrigin(partition).orElseThrow().parent()).copyTo(result);
      }
      if (selected.getOutcome() == Outcome.ACCEPTED && result.getOutcome() != Outcome.ACCEPTED) {
        selected = result;
      }
    }
    selected.copyTo(summary).setPartitionResults(results);
    return summary;
  }

  private Result getResult(int partition) {
    while (results.size() <= partition) {
      results.add(new Result());
    }
    return results.get(partition);
  }
}
