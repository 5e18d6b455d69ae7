package dev.orderpipe.storage.index;

import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.NativeMemory;
import dev.orderpipe.storage.block.RawMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A Bloom filter of fixed size over one table's locators below {@link #LEVEL}. One cache miss in it
 * spares most new keys the three misses in each of those locators. It is derived from them, and
 * starts again whenever they have been merged into a locator of that level.
 *
 * <p>The merger sets bits while the polling thread reads, but a run is covered only once the step
 * that added it has completed.
 */
final class RunFilter {
  static final int LEVEL = 6;

  /** With four words per entry of a run, 16% of absent keys pass a full filter, 6% on average. */
  private static final int EXTRA_WORD_BITS = 2;

  private static final int PATTERN_BITS = LocatorBlock.REMAINDER_BITS - EXTRA_WORD_BITS;
  private static final int BIT_INDEX_BITS = 6;
  private static final int CACHE_LINE_BYTES = 64;

  private final IndexLayout layout;
  private final WorkSlicer slicer;
  private final ByteBuffer words;
  private final long address;
  private final Block block = new Block();
  private final int[] values = new int[IndexLayout.MAX_BLOCK_ENTRIES];

  RunFilter(NativeMemory memory, IndexLayout layout, WorkSlicer slicer) {
    this.layout = layout;
    this.slicer = slicer;
    words = memory.allocateHugePages(Long.BYTES << (layout.runBits() + EXTRA_WORD_BITS));
    address = RawMemory.getAddress(words);
  }

  /** Returns 0 if the key of {@code prefix} is surely absent, and otherwise 1. */
  static int testWord(long word, long prefix) {
    long missingBits = getPattern(prefix) & ~word;
    return (int) (~(missingBits | -missingBits) >>> (Long.SIZE - 1));
  }

  long getWordAddress(long prefix) {
    return address + (prefix >>> PATTERN_BITS) * Long.BYTES;
  }

  /** Returns the memory to the operating system until the next {@link #clear}. Blocking. */
  void discardPages() {
    MemoryPages.discardPages(words);
  }

  /** Blocking. Unlike one large fill, the loop lets the JVM reach a safepoint. */
  void clear() {
    for (int offset = 0; offset < words.capacity(); offset += Long.BYTES) {
      words.putLong(offset, 0);
      slicer.countEntries(offset % CACHE_LINE_BYTES == 0 ? 1 : 0);
    }
  }

  /** Adds the keys of all {@code segments} of a locator of {@code level}. Blocking. */
  void addSegments(List<Segment> segments, int level) throws IOException {
    long blockNumber = 0;
    for (Segment segment : segments) {
      for (int i = 0; i < layout.getSegmentBlockCount(); i++, blockNumber++) {
        segment.readBlock(i, block);
        addBlock(blockNumber << (layout.getValueBits() - level), level);
      }
    }
  }

  private void addBlock(long firstPrefix, int level) {
    int count = LocatorBlock.decode(block, layout.getSlotBits(), values);
    for (int i = 0; i < count; i++) {
      long prefix = firstPrefix | (values[i] >>> level);
      long wordAddress = getWordAddress(prefix);
      RawMemory.putLong(wordAddress, RawMemory.getLong(wordAddress) | getPattern(prefix));
    }
    slicer.countEntries(count);
  }

  private static long getPattern(long prefix) {
    return (1L << prefix)
        | (1L << (prefix >>> BIT_INDEX_BITS))
        | (1L << (prefix >>> (PATTERN_BITS - BIT_INDEX_BITS)));
  }
}
