package dev.orderpipe.stages.table;

import dev.orderpipe.io.Invariants;
import java.util.Arrays;

/**
 * Finds a key's row by extendible hashing: a directory maps the high bits of the hash of column 0
 * to a bucket. A full bucket splits alone, so the index never rehashes in one step.
 *
 * <p>A bucket consists of groups of 8 words: a header and 7 entries. An entry holds the 32-bit hash
 * above the row plus 1, or is 0. The header has one byte per entry, with 7 bits of its hash, so
 * that a search has no loop whose end would be mispredicted. Its highest byte counts the entries
 * that found this group full, and are in a later one.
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

  private static final int GROUP_WORDS = 8;
  private static final int GROUP_MASK = ENTRY_MASK & -GROUP_WORDS;
  private static final int GROUP_BITS = Integer.bitCount(GROUP_MASK);
  private static final long LOWEST_TAG_BITS = 0x0001_0101_0101_0101L;
  private static final long OCCUPIED_BITS = LOWEST_TAG_BITS << (Byte.SIZE - 1);
  private static final int OVERFLOW_SHIFT = Long.SIZE - Byte.SIZE;

  /**
   * Aligns the groups of a large slab with the cache lines, after the array's header of 16 bytes.
   */
  private static final int PADDING_WORDS = 6;

  /** Few groups have more entries. */
  private static final int PREFETCH_DISTANCE = 4;

  private static final long ONE_THIRD = (1L << 31) / 3;

  private final Rows rows;
  private final long seed;

  /** By prefix of the hash: a bucket's ordinal above its location. */
  private long[] directory = {};

  private int directoryDepth;
  private int bucketCount;

  // By the bucket's ordinal.
  private int[] bucketSizes = {};
  private byte[] bucketDepths = {};

  KeyIndex(Rows rows, long seed) {
    super(1, LARGE_SLAB_BUCKETS, count -> (count << ENTRY_BITS) + PADDING_WORDS);
    this.rows = rows;
    this.seed = seed;
    reset(0);
  }

  /**
   * The low bits select a group. The high bits are x * (2 + x) / 3 for a uniform fraction x, so the
   * lowest prefix has twice the keys of the highest, and the buckets split at a steady rate.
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
    directoryDepth = Integer.SIZE - Integer.numberOfLeadingZeros(expectedSize / MAX_BUCKET_SIZE);
    directory = new long[1 << directoryDepth];
    Arrays.setAll(directory, _ -> addBucket(directoryDepth));
  }

  /** {@code hash} is that of {@code key}. */
  int findRow(int hash, long key, long secondKey, long thirdKey) {
    int location = (int) getBucket(hash);
    long[] slab = getSlab(location);
    int base = getBase(location);
    for (int group = hash; ; group++) {
      int offset = base + toGroupOffset(group);
      long header = slab[offset];
      for (long matches = matchTag(header, hash); matches != 0; matches &= matches - 1) {
        long entry = slab[offset + 1 + getFirstIndex(matches)];
        if (getHash(entry) == hash && rows.hasKey(getRow(entry), key, secondKey, thirdKey)) {
          return getRow(entry);
        }
      }
      if (header >>> OVERFLOW_SHIFT == 0) {
        return LongTable.ABSENT;
      }
    }
  }

  /** Stores each key's hash, and the slab index above the offset of the first group to search. */
  void locateKeys(long[] keys, int count, int[] hashes, long[] entryLocations) {
    long[] buckets = directory;
    int depth = directoryDepth;
    for (int i = 0; i < count; i++) {
      int hash = hashKey(keys[i]);
      int location = (int) buckets[getPrefix(hash, depth)];
      hashes[i] = hash;
      entryLocations[i] =
          ((long) (location >>> UNIT_INDEX_BITS) << Integer.SIZE)
              | (getBase(location) + toGroupOffset(hash));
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

  /** Returns a row with the hash, or ABSENT. It examines one entry, without a branch. */
  static int findCandidateRow(long[][] slabs, int hash, long entryLocation) {
    long[] slab = slabs[(int) (entryLocation >>> Integer.SIZE)];
    int offset = (int) entryLocation;
    long entry = slab[offset + 1 + getFirstIndex(matchTag(slab[offset], hash))];
    int difference = getHash(entry) ^ hash;
    return getRow(entry) | ((difference | -difference) >> (Integer.SIZE - 1));
  }

  /** Adds {@code row}, whose key has {@code hash} and is not in the index. */
  void addRow(int hash, int row) {
    long bucket = getBucket(hash);
    while (bucketSizes[getBucketOrdinal(bucket)] >= MAX_BUCKET_SIZE) {
      splitBucket(hash);
      bucket = getBucket(hash);
    }
    addEntry(bucket, createEntry(hash, row));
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
        insertEntry(slab, base, entry);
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

  void removeRow(int hash, int row) {
    removeEntry(getBucket(hash), createEntry(hash, row));
  }

  private void addEntry(long bucket, long entry) {
    insertEntry(getSlab((int) bucket), getBase((int) bucket), entry);
    bucketSizes[getBucketOrdinal(bucket)]++;
  }

  private static void insertEntry(long[] slab, int base, long entry) {
    int hash = getHash(entry);
    for (int group = hash; ; group++) {
      int offset = base + toGroupOffset(group);
      long header = slab[offset];
      long vacancies = ~header & OCCUPIED_BITS;
      if (vacancies != 0) {
        int index = getFirstIndex(vacancies);
        slab[offset] = header | (getTag(hash) << (index * Byte.SIZE));
        slab[offset + 1 + index] = entry;
        return;
      }
      slab[offset] = addToOverflowCount(header, 1);
    }
  }

  private void removeEntry(long bucket, long entry) {
    long[] slab = getSlab((int) bucket);
    int base = getBase((int) bucket);
    int hash = getHash(entry);
    bucketSizes[getBucketOrdinal(bucket)]--;
    for (int group = hash; ; group++) {
      int offset = base + toGroupOffset(group);
      long header = slab[offset];
      for (long matches = matchTag(header, hash); matches != 0; matches &= matches - 1) {
        int index = getFirstIndex(matches);
        if (slab[offset + 1 + index] == entry) {
          slab[offset] = header & ~(0xffL << (index * Byte.SIZE));
          slab[offset + 1 + index] = 0;
          return;
        }
      }
      Invariants.check(header >>> OVERFLOW_SHIFT != 0, "a removed row is in the index");
      slab[offset] = addToOverflowCount(header, -1);
    }
  }

  /** A count that has reached its maximum stays there. */
  private static long addToOverflowCount(long header, long difference) {
    return header >> OVERFLOW_SHIFT == -1 ? header : header + (difference << OVERFLOW_SHIFT);
  }

  /**
   * Marks each byte of {@code header} that has the tag. A later occupied byte may be marked too.
   */
  private static long matchTag(long header, int hash) {
    long differences = header ^ (getTag(hash) * LOWEST_TAG_BITS);
    return (differences - LOWEST_TAG_BITS) & ~differences & OCCUPIED_BITS;
  }

  /**
   * Returns the index of the lowest marked byte, or 0. C1 has no instruction for trailing zeros.
   */
  private static int getFirstIndex(long marks) {
    return (int)
        ((((marks & -marks) >>> (Byte.SIZE - 1)) * 0x0001_0203_0405_0607L) >>> OVERFLOW_SHIFT);
  }

  private static long getTag(int hash) {
    return ((hash >>> GROUP_BITS) & 0x7fL) | 0x80L;
  }

  private static int toGroupOffset(int group) {
    return (group * GROUP_WORDS) & GROUP_MASK;
  }

  /** Moves the upper half of the prefixes of the bucket that holds {@code hash} to a new one. */
  private void splitBucket(int hash) {
    long bucket = getBucket(hash);
    int depth = ++bucketDepths[getBucketOrdinal(bucket)];
    if (depth > directoryDepth) {
      doubleDirectory();
    }
    int upperPrefix = getPrefix(hash, depth) | 1;
    int spanBits = directoryDepth - depth;
    long upperBucket = addBucket(depth);
    Arrays.fill(directory, upperPrefix << spanBits, (upperPrefix + 1) << spanBits, upperBucket);
    long[] slab = getSlab((int) bucket);
    int base = getBase((int) bucket);
    for (int offset = base; offset < base + BUCKET_CAPACITY; offset += GROUP_WORDS) {
      // Branches on each entry would be mispredicted.
      long marks = 0;
      for (int index = 0; index < GROUP_WORDS - 1; index++) {
        marks |=
            (getPrefix(getHash(slab[offset + 1 + index]), depth) & 1L) << (index * Byte.SIZE + 7);
      }
      for (; marks != 0; marks &= marks - 1) {
        long entry = slab[offset + 1 + getFirstIndex(marks)];
        removeEntry(bucket, entry);
        addEntry(upperBucket, entry);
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

  /** Returns the offset of a bucket's first group in its slab. */
  private static int getBase(int location) {
    return (Slabs.getUnitIndex(location) << ENTRY_BITS) + PADDING_WORDS;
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
