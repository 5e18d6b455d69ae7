package dev.orderpipe.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.storage.block.NativeMemory;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys select only 4 buckets, which overflow, and the table starts with plausible content. */
class RecentEntriesTest {
  private static final IndexLayout LAYOUT = new IndexLayout(6);
  private static final long KEY_MASK = -1L >>> 2;
  private static final int ENTRY_COUNT = 10_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final NativeMemory memory = new NativeMemory(new AtomicLong());
  private final ByteBuffer table = memory.allocate(Bucket.BYTES << LAYOUT.getBucketBits());

  @ParameterizedTest
  @ValueSource(longs = {0, (1 << 24) - 64, (1L << 32) - 64})
  void everyCachedEntryIsFoundAndNoOther(long firstPosition) {
    while (table.hasRemaining()) {
      table.putLong(random.nextLong());
    }
    table.clear();
    fillAndCheck(firstPosition, 100);
    fillAndCheck(firstPosition, ENTRY_COUNT);
  }

  private void fillAndCheck(long firstPosition, int entryCount) {
    EntryRing ring = new EntryRing(memory, LAYOUT.getRingCapacity());
    RecentEntries recent =
        new RecentEntries(
            LAYOUT, new RecentEntries.Buckets(table, (int) firstPosition), ring, firstPosition);
    long[] keys = random.longs(entryCount).map(key -> key & KEY_MASK).toArray();
    for (int i = 0; i < entryCount; i++) {
      IndexEntry.write(recent.add(keys[i]), keys[i], 0, i + 1L, 0, 0);

      int index = Math.clamp(i - random.nextLong(-10, 250), 0, entryCount - 1);
      boolean isCached = index <= i && i - index < LAYOUT.getCachedEntryCount();
      long entry = recent.findCachedEntry(keys[index], 0);

      assertEquals(
          isCached ? index + 1 : 0,
          entry == RecentEntries.ABSENT ? 0 : IndexEntry.getSequence(entry));
    }
  }
}
