package dev.orderpipe.stages.table;

import java.util.Arrays;

/**
 * Finds a key's row by extendible hashing: a directory maps the high bits of the key's hash to a
 * linear-probing bucket. A full bucket splits alone, so the index never rehashes in one step.
 *
 * <p>An entry holds the 32-bit hash above the row index plus 1. A vacant entry is 0.
 */
final class KeyIndex {
  /** On average the buckets are at least a third full when the table is at its largest. */
  static final int MAX_BYTES_PER_KEY = 3 * Long.BYTES;

  /** Keeps the directory as small as a slab, up to 130,000,000 keys. */
  private static final int ENTRY_BITS = 14;

  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;
  private static final int MAX_BUCKET_SIZE = (3 << ENTRY_BITS) / 4;

  /** Few searches go further. */
  private static final int PREFETCH_DISTANCE = 4;

  private static final int FRACTION_BITS = Integer.SIZE - ENTRY_BITS;
  private static final int PREFIX_BITS = Long.SIZE - 1;
  private static final long ONE_THIRD = (1L << (PREFIX_BITS - 2 * FRACTION_BITS)) / 3;

  // A bucket is a slab that starts with these two fields.
  private static final int SIZE = 0;
  private static final int DEPTH = 1;
  private static final int FIRST_ENTRY_OFFSET = 2;

  private final Slabs slabs = new Slabs(FIRST_ENTRY_OFFSET + (1 << ENTRY_BITS) + PREFETCH_DISTANCE);
  private final Rows rows;

  private long[][] directory = {};
  private int directoryDepth;
  private int bucketCount;

  KeyIndex(Rows rows) {
    this.rows = rows;
    reset(0);
  }

  static int hashKey(long key) {
    long product = key * RowHasher.MULTIPLIER;
    return (int) (((product ^ (product >>> Integer.SIZE)) * RowHasher.MULTIPLIER) >>> Integer.SIZE);
  }

  Slabs getSlabs() {
    return slabs;
  }

  /** Removes all keys, and creates enough buckets that few split below {@code expectedSize}. */
  void reset(long expectedSize) {
    bucketCount = 0;
    directoryDepth = Long.SIZE - Long.numberOfLeadingZeros(expectedSize >>> ENTRY_BITS);
    directory = new long[1 << directoryDepth][];
    for (int i = 0; i < directory.length; i++) {
      directory[i] = addBucket(directoryDepth);
    }
  }

  int findRow(long key) {
    int hash = hashKey(key);
    long[] bucket = getBucket(hash);
    return getRow(bucket[findEntryOffset(bucket, hash, key)]);
  }

  /** Returns the first row that {@link #findRow} would read, or {@link LongTable#ABSENT}. */
  int findCandidateRow(int hash) {
    long[] bucket = getBucket(hash);
    return getRow(bucket[getOffset(findCandidate(bucket, hash, hash))]);
  }

  /** Loads the first entries that the searches for {@code count} of {@code hashes} read. */
  void prefetchSearches(int[] hashes, int count, SlabLoads loads) {
    for (int i = 0; i < count; i++) {
      loads.addLocation(getPrefix(hashes[i], directoryDepth), getOffset(hashes[i]));
    }
    loads.loadLocations(directory, PREFETCH_DISTANCE);
  }

  /** Adds {@code row}, whose key has {@code hash} and is not in the index. */
  void addRow(int hash, int row) {
    addEntry(splitUntilNotFull(hash), createEntry(hash, row));
  }

  /** Adds {@code row} under {@code key}, unless another row has that key. */
  boolean tryAddRow(long key, int row) {
    int hash = hashKey(key);
    long[] bucket = splitUntilNotFull(hash);
    int offset = findEntryOffset(bucket, hash, key);
    if (bucket[offset] != 0) {
      return false;
    }
    bucket[offset] = createEntry(hash, row);
    bucket[SIZE]++;
    return true;
  }

  /** Removes {@code row}, and shifts later entries back, so that no probe sequence has a gap. */
  void removeRow(int hash, int row) {
    long[] bucket = getBucket(hash);
    int gap = hash;
    while (getRow(bucket[getOffset(gap)]) != row) {
      gap++;
    }
    long entry;
    for (int i = gap + 1; (entry = bucket[getOffset(i)]) != 0; i++) {
      bucket[getOffset(gap)] = entry;
      // An entry whose search starts after the gap stays. A branch on that would be mispredicted.
      int stayMask = (((i - getHash(entry)) & ENTRY_MASK) - (i - gap)) >> (Integer.SIZE - 1);
      gap += (i - gap) & ~stayMask;
    }
    bucket[getOffset(gap)] = 0;
    bucket[SIZE]--;
  }

  /** Returns the offset of the entry of {@code key}, or of the vacant one that ends the search. */
  private int findEntryOffset(long[] bucket, int hash, long key) {
    for (int i = hash; ; i++) {
      i = findCandidate(bucket, hash, i);
      long entry = bucket[getOffset(i)];
      if (entry == 0 || rows.getKey(getRow(entry)) == key) {
        return getOffset(i);
      }
    }
  }

  /** Returns the index of the first entry from {@code start} on that is vacant or has the hash. */
  private static int findCandidate(long[] bucket, int hash, int start) {
    int i = start;
    long entry;
    while ((entry = bucket[getOffset(i)]) != 0 && getHash(entry) != hash) {
      i++;
    }
    return i;
  }

  private static int findVacancy(long[] bucket, int start) {
    int i = start;
    while (bucket[getOffset(i)] != 0) {
      i++;
    }
    return i;
  }

  private static void addEntry(long[] bucket, long entry) {
    bucket[getOffset(findVacancy(bucket, getHash(entry)))] = entry;
    bucket[SIZE]++;
  }

  /** Returns the bucket of {@code hash}. */
  private long[] splitUntilNotFull(int hash) {
    long[] bucket = getBucket(hash);
    while (bucket[SIZE] == MAX_BUCKET_SIZE) {
      splitBucket(hash);
      bucket = getBucket(hash);
    }
    return bucket;
  }

  /** Moves the upper half of the prefixes of the bucket that holds {@code hash} to a new one. */
  private void splitBucket(int hash) {
    long[] bucket = getBucket(hash);
    int depth = (int) ++bucket[DEPTH];
    if (depth > directoryDepth) {
      doubleDirectory();
    }
    int upperPrefix = getPrefix(hash, depth) | 1;
    int spanBits = directoryDepth - depth;
    Arrays.fill(
        directory, upperPrefix << spanBits, (upperPrefix + 1) << spanBits, addBucket(depth));
    // From a vacant entry on, no entry is reinserted after its former index.
    int start = findVacancy(bucket, 0);
    bucket[SIZE] = 0;
    for (int i = start; i <= start + ENTRY_MASK; i++) {
      long entry = bucket[getOffset(i)];
      if (entry != 0) {
        bucket[getOffset(i)] = 0;
        addEntry(getBucket(getHash(entry)), entry);
      }
    }
  }

  private void doubleDirectory() {
    long[][] previous = directory;
    directory = new long[1 << ++directoryDepth][];
    for (int i = 0; i < directory.length; i++) {
      directory[i] = previous[i / 2];
    }
  }

  private long[] addBucket(int depth) {
    slabs.requireSlab(bucketCount);
    long[] bucket = slabs.getSlab(bucketCount++);
    Arrays.fill(bucket, 0);
    bucket[DEPTH] = depth;
    return bucket;
  }

  private long[] getBucket(int hash) {
    return directory[getPrefix(hash, directoryDepth)];
  }

  /** {@code index} wraps around at the end of the bucket. */
  private static int getOffset(int index) {
    return FIRST_ENTRY_OFFSET + (index & ENTRY_MASK);
  }

  /**
   * Returns the first {@code depth} bits of x * (2 + x) / 3, for the hash as a fraction x. So the
   * lowest prefix has twice the keys of the highest, and the buckets split at a steady rate. With
   * equal shares all would split at about the same size of the table.
   */
  private static int getPrefix(int hash, int depth) {
    long fraction = Integer.toUnsignedLong(hash) >>> ENTRY_BITS;
    return (int)
        ((fraction * ((2L << FRACTION_BITS) + fraction) * ONE_THIRD) >>> (PREFIX_BITS - depth));
  }

  private static long createEntry(int hash, int row) {
    return ((long) hash << Integer.SIZE) | (row + 1L);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Returns {@link LongTable#ABSENT} for a vacant entry. */
  private static int getRow(long entry) {
    return (int) entry - 1;
  }
}
