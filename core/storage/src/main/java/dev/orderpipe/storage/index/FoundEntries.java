package dev.orderpipe.storage.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries that the locators have led to for one batch, by table and key. */
final class FoundEntries {
  private static final int CHAIN_COUNT = 1024;

  private final @Nullable FoundEntry[] chains = new FoundEntry[CHAIN_COUNT];

  /** The first {@link #count} are in use. It grows to the most hits of any batch. */
  private final List<FoundEntry> entries = new ArrayList<>();

  private int count;

  int getCount() {
    return count;
  }

  FoundEntry getEntry(int index) {
    return entries.get(index);
  }

  void clear() {
    while (count > 0) {
      chains[getChainIndex(entries.get(--count).keyHigh)] = null;
    }
  }

  void addCopy(FoundEntry source) {
    if (count == entries.size()) {
      entries.add(new FoundEntry());
    }
    FoundEntry copy = entries.get(count++);
    copy.setKey(source.tableId, source.keyHigh, source.keyLow);
    copy.setValues(source.getSequence(), source.getFingerprint(), source.getTags());
    copy.next = chains[getChainIndex(source.keyHigh)];
    chains[getChainIndex(source.keyHigh)] = copy;
  }

  @Nullable FoundEntry findEntry(int tableId, long keyHigh, int keyLow) {
    FoundEntry entry = count == 0 ? null : chains[getChainIndex(keyHigh)];
    while (entry != null
        && (entry.keyHigh != keyHigh || entry.keyLow != keyLow || entry.tableId != tableId)) {
      entry = entry.next;
    }
    return entry;
  }

  private static int getChainIndex(long keyHigh) {
    return (int) keyHigh & (CHAIN_COUNT - 1);
  }
}
