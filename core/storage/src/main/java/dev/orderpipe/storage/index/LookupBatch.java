package dev.orderpipe.storage.index;

import java.util.ArrayList;
import java.util.List;

/** The keys that one batch of records may search, by table. It is reused. */
public final class LookupBatch {
  /** The keys of one pass. Their cache lines stay in the first-level cache. */
  static final int MAX_GROUP_SIZE = 256;

  private final ReadListener readListener;
  private final FoundEntries foundEntries = new FoundEntries();

  /** The first {@link #tableCount} are in use. */
  private final List<KeyColumns> tables = new ArrayList<>();

  private int tableCount;
  private boolean isStarted;

  public LookupBatch() {
    this((_, _) -> {});
  }

  public LookupBatch(ReadListener readListener) {
    this.readListener = readListener;
  }

  public void clear() {
    tableCount = 0;
    isStarted = false;
    foundEntries.clear();
  }

  /** Returns the keys of the table {@code tableId}, for adding more. */
  public KeyColumns getKeys(int tableId) {
    for (int i = 0; i < tableCount; i++) {
      if (tables.get(i).tableId == tableId) {
        return tables.get(i);
      }
    }
    if (tableCount == tables.size()) {
      tables.add(new KeyColumns());
    }
    KeyColumns keys = tables.get(tableCount++);
    keys.tableId = tableId;
    keys.count = 0;
    keys.startedCount = 0;
    return keys;
  }

  /** Returns how many keys were found through a locator, so in a run that has a file. */
  public int getOldEntryCount() {
    return foundEntries.getCount();
  }

  public FoundEntry getOldEntry(int index) {
    return foundEntries.getEntry(index);
  }

  /** Returns true for the first call since {@link #clear}. */
  boolean markStarted() {
    boolean isFirstCall = !isStarted;
    isStarted = true;
    return isFirstCall;
  }

  ReadListener getReadListener() {
    return readListener;
  }

  FoundEntries getFoundEntries() {
    return foundEntries;
  }

  int getTableCount() {
    return tableCount;
  }

  KeyColumns getKeysAt(int index) {
    return tables.get(index);
  }
}
