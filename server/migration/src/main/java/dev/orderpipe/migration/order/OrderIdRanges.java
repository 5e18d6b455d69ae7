package dev.orderpipe.migration.order;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;

/**
 * A bounded summary of the order IDs that the archive lacks. An ID is a prefix and a number, and an
 * entry has the lowest and the highest number of one prefix. An account's set of entries keeps its
 * shortest prefixes, so that random IDs displace no counter. The other prefixes go to sets that all
 * accounts share, which again keep the shortest. See journal/bugs/bug-all-fills-late.md.
 */
final class OrderIdRanges {
  private static final int ACCOUNT_SET_COUNT = 1 << 16;
  private static final int SHARED_SET_COUNT = 1 << 13;
  private static final int SET_COUNT = ACCOUNT_SET_COUNT + SHARED_SET_COUNT;
  private static final int ENTRIES_PER_SET = 4;

  // The words of an entry. The key 0 marks a free entry, and those are the last of their set.
  private static final int KEY = 0;
  private static final int RANGE_BEFORE_PREVIOUS_DAY = 1;
  private static final int RANGE_BEFORE_CURRENT_DAY = 2;
  private static final int RANGE_OF_ALL_DAYS = 3;
  private static final int ENTRY_WORDS = 4;
  private static final int SET_WORDS = ENTRIES_PER_SET * ENTRY_WORDS;

  /** A range has its lowest number in the upper half, and its exclusive end in the lower half. */
  private static final long EMPTY_RANGE = 0;

  private static final int PREFIX_HASH_BITS = 56;

  private final long[] pendingEntry = new long[ENTRY_WORDS];

  /** Empty until the first ID is added. */
  private long[] words = {};

  private long stateHash;

  /** Returns what the hash of a prefix must cover to separate the accounts of one set. */
  static int getAccountGroup(int account) {
    return Math.floorDiv(account, ACCOUNT_SET_COUNT);
  }

  static long createKey(int prefixLength, long prefixHash) {
    return ((prefixLength + 1L) << PREFIX_HASH_BITS)
        | (prefixHash >>> (Long.SIZE - PREFIX_HASH_BITS));
  }

  /** Reads the rest of {@code input}, which must be verified. Blocking. */
  static OrderIdRanges read(StoredFileReader input) throws IOException {
    OrderIdRanges ranges = new OrderIdRanges();
    if (input.hasRemaining()) {
      ranges.words = new long[SET_COUNT * SET_WORDS];
    }
    for (int setOffset = 0; setOffset < ranges.words.length; setOffset += SET_WORDS) {
      int entryCount = input.read();
      for (int i = 0; i < entryCount; i++) {
        ranges.readEntry(input, setOffset + i * ENTRY_WORDS);
      }
    }
    return ranges;
  }

  void write(StoredFileWriter output) throws IOException {
    for (int setOffset = 0; setOffset < words.length; setOffset += SET_WORDS) {
      int endOffset = findEntry(setOffset, 0);
      output.write((endOffset - setOffset) / ENTRY_WORDS);
      for (int offset = setOffset; offset < endOffset; offset += ENTRY_WORDS) {
        writeEntry(output, offset);
      }
    }
  }

  /** Makes {@code target} equal to this summary, and reuses its memory. */
  void copyTo(OrderIdRanges target) {
    if (target.words.length != words.length) {
      target.words = new long[words.length];
    }
    System.arraycopy(words, 0, target.words, 0, words.length);
    target.stateHash = stateHash;
  }

  void addOrderId(PlannedRecord order) {
    if (words.length == 0) {
      words = new long[SET_COUNT * SET_WORDS];
    }
    pendingEntry[KEY] = order.orderPrefixKey;
    pendingEntry[RANGE_BEFORE_PREVIOUS_DAY] = EMPTY_RANGE;
    pendingEntry[RANGE_BEFORE_CURRENT_DAY] = EMPTY_RANGE;
    pendingEntry[RANGE_OF_ALL_DAYS] = createRange(order.orderNumber, order.orderNumber + 1);
    if (!tryAddPendingEntry(getAccountSetOffset(order.account))) {
      tryAddPendingEntry(getSharedSetOffset(pendingEntry[KEY]));
    }
  }

  /** Returns whether the order ID of {@code fill} is in a range of the days before the previous. */
  boolean containsOrderId(PlannedRecord fill) {
    if (words.length == 0) {
      return false;
    }
    int setOffset = getAccountSetOffset(fill.account);
    int offset = findEntry(setOffset, fill.orderPrefixKey);
    if (offset == setOffset + SET_WORDS) {
      setOffset = getSharedSetOffset(fill.orderPrefixKey);
      offset = findEntry(setOffset, fill.orderPrefixKey);
    }
    long range =
        offset < setOffset + SET_WORDS ? words[offset + RANGE_BEFORE_PREVIOUS_DAY] : EMPTY_RANGE;
    return getStart(range) <= fill.orderNumber && fill.orderNumber < getEnd(range);
  }

  void closeDay() {
    for (int offset = 0; offset < words.length; offset += ENTRY_WORDS) {
      stateHash -= hashEntry(offset);
      words[offset + RANGE_BEFORE_PREVIOUS_DAY] = words[offset + RANGE_BEFORE_CURRENT_DAY];
      words[offset + RANGE_BEFORE_CURRENT_DAY] = words[offset + RANGE_OF_ALL_DAYS];
      stateHash += hashEntry(offset);
    }
  }

  /** Returns 0 while the summary is empty. */
  long getStateHash() {
    return stateHash;
  }

  /** Returns false if the set overflows. The entry with the longest prefix is then pending. */
  private boolean tryAddPendingEntry(int setOffset) {
    int offset = findEntry(setOffset, pendingEntry[KEY]);
    if (offset == setOffset + SET_WORDS) {
      swapWithLongerPrefix(setOffset);
      return false;
    }
    stateHash -= hashEntry(offset);
    words[offset + KEY] = pendingEntry[KEY];
    for (int i = RANGE_BEFORE_PREVIOUS_DAY; i < ENTRY_WORDS; i++) {
      words[offset + i] = mergeRanges(words[offset + i], pendingEntry[i]);
    }
    stateHash += hashEntry(offset);
    return true;
  }

  private void swapWithLongerPrefix(int setOffset) {
    for (int offset = setOffset; offset < setOffset + SET_WORDS; offset += ENTRY_WORDS) {
      if (words[offset + KEY] >>> PREFIX_HASH_BITS > pendingEntry[KEY] >>> PREFIX_HASH_BITS) {
        stateHash -= hashEntry(offset);
        for (int i = 0; i < ENTRY_WORDS; i++) {
          long displacedWord = words[offset + i];
          words[offset + i] = pendingEntry[i];
          pendingEntry[i] = displacedWord;
        }
        stateHash += hashEntry(offset);
      }
    }
  }

  /** Returns the offset of the entry with {@code key}, of a free one, or else of the set's end. */
  private int findEntry(int setOffset, long key) {
    int offset = setOffset;
    while (offset < setOffset + SET_WORDS
        && words[offset + KEY] != key
        && words[offset + KEY] != 0) {
      offset += ENTRY_WORDS;
    }
    return offset;
  }

  private long hashEntry(int offset) {
    if (words[offset + KEY] == 0) {
      return 0;
    }
    long hash = offset;
    for (int i = 0; i < ENTRY_WORDS; i++) {
      hash = BatchDigest.HASHER.hashLongLongToLong(hash, words[offset + i]);
    }
    return hash;
  }

  /** Each range follows a byte, which is 0 if it equals the range before it and is omitted. */
  private void writeEntry(StoredFileWriter output, int offset) throws IOException {
    output.writeLong(words[offset + KEY]);
    long range = EMPTY_RANGE;
    for (int i = RANGE_BEFORE_PREVIOUS_DAY; i < ENTRY_WORDS; i++) {
      boolean differs = words[offset + i] != range;
      output.write(differs ? 1 : 0);
      if (differs) {
        range = words[offset + i];
        output.writeLong(range);
      }
    }
  }

  private void readEntry(StoredFileReader input, int offset) throws IOException {
    words[offset + KEY] = input.readLong();
    long range = EMPTY_RANGE;
    for (int i = RANGE_BEFORE_PREVIOUS_DAY; i < ENTRY_WORDS; i++) {
      if (input.read() != 0) {
        range = input.readLong();
      }
      words[offset + i] = range;
    }
    stateHash += hashEntry(offset);
  }

  private static int getAccountSetOffset(int account) {
    return Math.floorMod(account, ACCOUNT_SET_COUNT) * SET_WORDS;
  }

  private static int getSharedSetOffset(long key) {
    return (ACCOUNT_SET_COUNT + Math.floorMod(key, SHARED_SET_COUNT)) * SET_WORDS;
  }

  private static long mergeRanges(long first, long second) {
    if (first == EMPTY_RANGE || second == EMPTY_RANGE) {
      return first | second;
    }
    return createRange(
        Math.min(getStart(first), getStart(second)), Math.max(getEnd(first), getEnd(second)));
  }

  private static long createRange(int start, int end) {
    return ((long) start << Integer.SIZE) | end;
  }

  private static int getStart(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  private static int getEnd(long range) {
    return (int) range;
  }
}
