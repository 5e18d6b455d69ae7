package dev.orderpipe.storage.decision;

import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.ReadMode;
import dev.orderpipe.storage.block.ReadPool;
import dev.orderpipe.storage.decision.PageArchive.PageFile;
import java.io.IOException;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads one decision from a page's file into a map, under the key that {@link DecisionStore}
 * expects.
 */
final class DecisionRead implements ReadPool.Read {
  private final PageLayout layout;
  private final Long2LongHashMap results;
  private final Block block = new Block();
  private final IntToLongFunction blockEntries = this::getEntry;
  private @Nullable PageFile page;
  private long sequence;

  // The range of a page of PermanentDecisions, or 0 for a page with one byte per sequence number.
  private long startSequence;
  private long endSequence;

  private byte decision;

  /** Both kinds of page have the sizes of {@code layout}. */
  DecisionRead(PageLayout layout, Long2LongHashMap results) {
    this.layout = layout;
    this.results = results;
  }

  void setRecentTarget(PageFile page, long sequence) {
    setPermanentTarget(page, sequence, 0, 0);
  }

  /** The page's entries and {@code sequence} are from {@code start} to before {@code end}. */
  void setPermanentTarget(PageFile page, long sequence, long start, long end) {
    this.page = page;
    this.sequence = sequence;
    startSequence = start;
    endSequence = end;
  }

  @Override
  public boolean execute(ReadMode mode) throws IOException {
    BlockFile file = Objects.requireNonNull(page).getFile();
    return endSequence == 0 ? readByte(file, mode) : searchEntries(file, mode);
  }

  @Override
  public void deliverResult() {
    results.put(endSequence == 0 ? sequence : -sequence, decision);
  }

  private long getEntry(int index) {
    return block.getBuffer().getLong(index * Long.BYTES);
  }

  private boolean readByte(BlockFile file, ReadMode mode) throws IOException {
    int offset = layout.getOffsetInPage(sequence - 1);
    if (!file.readBlock(offset / layout.getBlockBytes(), block, mode)) {
      return false;
    }
    decision = block.getBuffer().getByte(offset % layout.getBlockBytes());
    return true;
  }

  /** Interpolation takes about two reads for evenly spread entries. Bisection bounds the rest. */
  private boolean searchEntries(BlockFile file, ReadMode mode) throws IOException {
    int entryCount = layout.getBlockBytes() / Long.BYTES;
    int startBlock = 0;
    int endBlock = layout.getBlockCount();
    long start = startSequence;
    long end = endSequence;
    decision = DecisionStore.NOT_KEPT;
    for (int step = 1; startBlock < endBlock; step++) {
      double fraction = step % 3 == 0 ? 0.5 : (double) (sequence - start) / (end - start);
      int index = Math.min(endBlock - 1, startBlock + (int) (fraction * (endBlock - startBlock)));
      if (!file.readBlock(index, block, mode)) {
        return false;
      }
      long first = PermanentDecisions.getSequence(getEntry(0));
      long last = PermanentDecisions.getSequence(getEntry(entryCount - 1));
      if (sequence < first) {
        endBlock = index;
        end = first;
      } else if (sequence > last) {
        startBlock = index + 1;
        start = last + 1;
      } else {
        decision = PermanentDecisions.searchEntries(blockEntries, entryCount, sequence);
        break;
      }
    }
    return true;
  }
}
