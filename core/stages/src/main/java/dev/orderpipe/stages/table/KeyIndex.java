package dev.orderpipe.stages.table;

import java.util.Arrays;

/**
 * Finds a key's row by extendible hashing: a directory maps the high bits of the hash of column 0
 * to a linear-probing bucket. A full bucket splits alone, so the index never rehashes in one step.
 * An entry holds the 32-bit hash above the row plus 1, and a vacant entry is 0.
 *
 * <p>It is not replicated state. Each process has its own seed, so no client can choose keys that
 * collide, and the replicas split their buckets at different requests.
 */
final class KeyIndex extends Slabs {
  /** On average the buckets are at least half as full as one that splits. */
  static final int MAX_BYTES_PER_KEY = 32;

  private static final int ENTRY_BITS = 13;
  static final int BUCKET_CAPACITY = 1 << ENTRY_BITS;
  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;
  private static final int MAX_BUCKET_SIZE = BUCKET_CAPACITY / 2;
  private static final int LARGE_SLAB_BUCKETS = 64;

  /** Few searches go further. */
  private static final int PREFETCH_DISTANCE = 3;

  private static final long ONE_THIRD = (1L << 31) / 3;

  private final Rows rows;
  private final long seed;

  /** By prefix of the hash: a bucket's ordinal above its location. */
  private long[] directory = {};

  private int directoryDepth;
  private int bucketCount;

  // So many entries from that of the hash on are occupied, which an insertion need not scan again.
  private int searchedHash;
  private int searchedDistance;

  // By the bucket's ordinal.
  private int[] bucketSizes = {};
  private byte[] bucketDepths = {};

  KeyIndex(Rows rows, long seed) {
    // The padding stays 0, and so ends a scan that does not wrap around.
    super(1, LARGE_SLAB_BUCKETS, count -> (count << ENTRY_BITS) + PREFETCH_DISTANCE);
    this.rows = rows;
    this.seed = seed;
    reset(0);
  }

  /**
   * The low bits select an entry. The high bits are x * (2 + x) / 3 for a uniform fraction x, so
   * the lowest prefix has twice the keys of the highest, and the buckets split at a steady rate.
   */
  int hashKey(long key) {
    long product = (key ^ seed) * RowHasher.MULTIPLIER;
    product = (product ^ (product >>> Integer.SIZE)) * RowHasher.MULTIPLIER;
    return (skewFraction(product >>> 33) & ~ENTRY_MASK) | ((int) (product >>> 20) & ENTRY_MASK);
  }

  /** Removes all keys, and creates enough buckets that few split below {@code expectedSize}. */
  void reset(int expectedSize) {
    for (int ordinal = 0; ordinal < bucketCount; ordinal++) {
      int location = getLocation(ordinal);
      int base = getBase(location);
      Arrays.fill(getSlab(location), base, base + ENTRY_MASK + 1, 0);
    }
    bucketCount = 0;
    searchedDistance = 0;
    directoryDepth = Integer.SIZE - Integer.numberOfLeadingZeros(expectedSize / MAX_BUCKET_SIZE);
    directory = new long[1 << directoryDepth];
    Arrays.setAll(directory, _ -> addBucket(directoryDepth));
  }

  /** {@code hash} is that of {@code key}. */
  int findRow(int hash, long key, long secondKey, long thirdKey) {
    int location = (int) getBucket(hash);
    long[] slab = getSlab(location);
    int base = getBase(location);
    long entry;
    int i = hash;
    for (; (entry = slab[base + (i & ENTRY_MASK)]) != 0; i++) {
      if (getHash(entry) == hash && rows.hasKey(getRow(entry), key, secondKey, thirdKey)) {
        return getRow(entry);
      }
    }
    searchedHash = hash;
    searchedDistance = i - hash;
    return LongTable.ABSENT;
  }

  /** Stores each key's hash, and the slab index above the offset of the first entry to search. */
  void locateKeys(long[] keys, int count, int[] hashes, long[] entryLocations) {
    for (int i = 0; i < count; i++) {
      int hash = hashKey(keys[i]);
      int location = (int) getBucket(hash);
      hashes[i] = hash;
      entryLocations[i] =
          ((long) (location >>> UNIT_INDEX_BITS) << Integer.SIZE)
              | (getBase(location) + (hash & ENTRY_MASK));
    }
  }

  /** Like {@link Rows#loadRows}, for the results of {@link #locateKeys}. */
  long loadEntries(long[] entryLocations, int count) {
    long[][] slabs = getAllSlabs();
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] slab = slabs[(int) (entryLocations[i] >>> Integer.SIZE)];
      int offset = (int) entryLocations[i];
      sum += slab[offset] + slab[offset + PREFETCH_DISTANCE];
    }
    return sum;
  }

  /** Returns the first row with the hash, or ABSENT. It misses one after the end of its bucket. */
  int findCandidateRow(int hash, long entryLocation) {
    long[] slab = getAllSlabs()[(int) (entryLocation >>> Integer.SIZE)];
    int offset = (int) entryLocation;
    long entry = slab[offset];
    while (getHash(entry) != hash && entry != 0) {
      entry = slab[++offset];
    }
    return getRow(entry);
  }

  /** Adds {@code row}, whose key has {@code hash} and is not in the index. */
  void addRow(int hash, int row) {
    long bucket = getBucket(hash);
    while (bucketSizes[getBucketOrdinal(bucket)] >= MAX_BUCKET_SIZE) {
      splitBucket(hash);
      bucket = getBucket(hash);
    }
    int start = hash == searchedHash ? hash + searchedDistance : hash;
    addEntry(bucket, createEntry(hash, row), start);
  }

  int getBucketCount() {
    return bucketCount;
  }

  int findBucketOrdinal(int hash) {
    return getBucketOrdinal(getBucket(hash));
  }

  /** For an {@link IndexBuilder}: stores {@code entry} at any index of the empty bucket. */
  void stageEntry(int hash, int indexInBucket, long entry) {
    int location = (int) getBucket(hash);
    getSlab(location)[getBase(location) + indexInBucket] = entry;
  }

  /**
   * Makes the staged entries, whose indexes fit {@code scratch}, searchable. Threads may arrange
   * different buckets at once. {@link #splitOverfullBuckets} must follow.
   */
  void arrangeStagedEntries(int ordinal, long[] scratch) {
    int location = getLocation(ordinal);
    long[] slab = getSlab(location);
    int base = getBase(location);
    System.arraycopy(slab, base, scratch, 0, scratch.length);
    Arrays.fill(slab, base, base + scratch.length, 0);
    int size = 0;
    for (long entry : scratch) {
      if (entry != 0) {
        slab[base + findVacancy(slab, base, getHash(entry))] = entry;
        size++;
      }
    }
    bucketSizes[ordinal] = size;
  }

  void splitOverfullBuckets() {
    int depth = directoryDepth;
    for (long prefix = 0; prefix < 1L << depth; prefix++) {
      int hash = (int) (prefix << (Integer.SIZE - depth));
      if (bucketSizes[findBucketOrdinal(hash)] > MAX_BUCKET_SIZE) {
        splitBucket(hash);
      }
    }
  }

  /** Removes {@code row}, and shifts later entries back, so that no probe sequence has a gap. */
  void removeRow(int hash, int row) {
    long bucket = getBucket(hash);
    long[] slab = getSlab((int) bucket);
    int base = getBase((int) bucket);
    searchedDistance = 0;
    int gap = hash;
    while (getRow(slab[base + (gap & ENTRY_MASK)]) != row) {
      gap++;
    }
    long entry;
    for (int i = gap + 1; (entry = slab[base + (i & ENTRY_MASK)]) != 0; i++) {
      slab[base + (gap & ENTRY_MASK)] = entry;
      // An entry whose search starts after the gap stays. A branch on that would be mispredicted.
      int stayMask = (((i - getHash(entry)) & ENTRY_MASK) - (i - gap)) >> (Integer.SIZE - 1);
      gap += (i - gap) & ~stayMask;
    }
    slab[base + (gap & ENTRY_MASK)] = 0;
    bucketSizes[getBucketOrdinal(bucket)]--;
  }

  private void addEntry(long bucket, long entry, int start) {
    long[] slab = getSlab((int) bucket);
    int base = getBase((int) bucket);
    slab[base + findVacancy(slab, base, start)] = entry;
    bucketSizes[getBucketOrdinal(bucket)]++;
  }

  /** Returns the index in its bucket of the first vacant entry from {@code start} on. */
  private static int findVacancy(long[] slab, int base, int start) {
    int i = start;
    while (slab[base + (i & ENTRY_MASK)] != 0) {
      i++;
    }
    return i & ENTRY_MASK;
  }

  /** Moves the upper half of the prefixes of the bucket that holds {@code hash} to a new one. */
  private void splitBucket(int hash) {
    long bucket = getBucket(hash);
    searchedDistance = 0;
    int depth = ++bucketDepths[getBucketOrdinal(bucket)];
    if (depth > directoryDepth) {
      doubleDirectory();
    }
    int upperPrefix = getPrefix(hash, depth) | 1;
    int spanBits = directoryDepth - depth;
    Arrays.fill(
        directory, upperPrefix << spanBits, (upperPrefix + 1) << spanBits, addBucket(depth));
    long[] slab = getSlab((int) bucket);
    int base = getBase((int) bucket);
    // From a vacant entry on, no entry is reinserted after its former index.
    int start = findVacancy(slab, base, 0);
    bucketSizes[getBucketOrdinal(bucket)] = 0;
    for (int i = start; i <= start + ENTRY_MASK; i++) {
      long entry = slab[base + (i & ENTRY_MASK)];
      if (entry != 0) {
        slab[base + (i & ENTRY_MASK)] = 0;
        addEntry(getBucket(getHash(entry)), entry, getHash(entry));
      }
    }
  }

  private void doubleDirectory() {
    long[] previous = directory;
    directory = new long[1 << ++directoryDepth];
    for (int i = 0; i < directory.length; i++) {
      directory[i] = previous[i / 2];
    }
  }

  /** Returns the directory's value for an empty bucket. */
  private long addBucket(int depth) {
    int ordinal = bucketCount++;
    if (ordinal == bucketSizes.length) {
      bucketSizes = Arrays.copyOf(bucketSizes, 2 * bucketCount);
      bucketDepths = Arrays.copyOf(bucketDepths, 2 * bucketCount);
    }
    bucketSizes[ordinal] = 0;
    bucketDepths[ordinal] = (byte) depth;
    return ((long) ordinal << Integer.SIZE) | requireUnit(ordinal);
  }

  private long getBucket(int hash) {
    return directory[getPrefix(hash, directoryDepth)];
  }

  /** Maps a fraction of 31 bits to one of 32 bits. */
  private static int skewFraction(long fraction) {
    return (int) ((((fraction * ((2L << 31) + fraction)) >>> 31) * ONE_THIRD) >>> 30);
  }

  private static int getPrefix(int hash, int depth) {
    return (int) ((Integer.toUnsignedLong(hash) << depth) >>> Integer.SIZE);
  }

  private static int getBucketOrdinal(long bucket) {
    return (int) (bucket >>> Integer.SIZE);
  }

  /** Returns the offset of a bucket's first entry in its slab. */
  private static int getBase(int location) {
    return Slabs.getUnitIndex(location) << ENTRY_BITS;
  }

  static long createEntry(int hash, int row) {
    return ((long) hash << Integer.SIZE) | (row + 1L);
  }

  static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Returns {@link LongTable#ABSENT} for a vacant entry. */
  static int getRow(long entry) {
    return (int) entry - 1;
  }
}
