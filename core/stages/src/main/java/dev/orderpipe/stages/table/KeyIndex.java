package dev.orderpipe.stages.table;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.storage.block.RawMemory;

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
class KeyIndex extends Rows {
  /** The buckets of a large index have 22 to 24 bytes per key; see {@link #hashKey}. */
  static final int MAX_BYTES_PER_KEY = 24;

  private static final int ENTRY_BITS = 13;
  static final int BUCKET_CAPACITY = 1 << ENTRY_BITS;
  private static final int MAX_BUCKET_SIZE = BUCKET_CAPACITY / 2;

  /** The remaining bits of the hash select a group and a tag. */
  private static final int MAX_DEPTH = Integer.SIZE - ENTRY_BITS;

  /** A bucket's address is a multiple of its size, and so fits 32 bits. */
  private static final int BUCKET_ADDRESS_SHIFT = ENTRY_BITS + 3;

  private static final int DIRECTORY_UNIT_LONGS = 2;
  private static final int GROUP_WORDS = 8;
  private static final int GROUP_BYTES = GROUP_WORDS * Long.BYTES;
  private static final int BUCKET_GROUPS = BUCKET_CAPACITY / GROUP_WORDS;
  private static final int GROUP_BITS = Integer.numberOfTrailingZeros(BUCKET_GROUPS);
  private static final long LOWEST_TAG_BITS = 0x0001_0101_0101_0101L;
  private static final long OCCUPIED_BITS = LOWEST_TAG_BITS << (Byte.SIZE - 1);
  private static final int OVERFLOW_SHIFT = Long.SIZE - Byte.SIZE;

  /** The highest bits of a hash, from which {@link #hashKey} computes its skew. */
  private static final int SKEW_BITS = 24;

  private static final long ONE_THIRD = (1L << (Long.SIZE - 2 * SKEW_BITS)) / 3;

  private final long seed;

  private final Slabs groups;

  // The next two arrays fit their first slab at the MAX_DEPTH, so a search needs only
  // their addresses.

  /** By prefix of the hash: a bucket's ordinal above its shifted address. */
  private final Slabs bucketDirectory;

  private final long directoryAddress;

  /** By a bucket's ordinal: its size and its depth, in an int each. */
  private final Slabs bucketHeaders;

  private final long headersAddress;

  private int directoryDepth;
  private int bucketCount;

  KeyIndex(TableMemory memory, int keyColumnCount, int columnCount, long seed) {
    super(memory, keyColumnCount, columnCount);
    this.seed = seed;
    groups = new Slabs(memory, GROUP_BYTES);
    bucketDirectory = new Slabs(memory, DIRECTORY_UNIT_LONGS * Long.BYTES);
    bucketHeaders = new Slabs(memory, DIRECTORY_UNIT_LONGS * Long.BYTES);
    directoryAddress = bucketDirectory.requireUnit(0);
    headersAddress = bucketHeaders.requireUnit(0);
    resetIndex(0);
  }

  final void addIndexSlabsTo(SlabPopulator populator) {
    populator.addSlabs(groups, () -> (bucketCount + 1) * BUCKET_GROUPS);
    populator.addSlabs(bucketDirectory, () -> (2 << directoryDepth) / DIRECTORY_UNIT_LONGS);
    populator.addSlabs(bucketHeaders);
  }

  /**
   * Hashes a value of column 0. The result differs between processes, but not between tables. The
   * low bits select a group. The high bits are x * (2 + x) / 3 for a uniform fraction x, so the
   * lowest prefix has twice the keys of the highest, and the buckets split at a steady rate.
   */
  public final int hashKey(long key) {
    long product = (key ^ seed) * RowHasher.MULTIPLIER;
    product = (product ^ (product >>> Integer.SIZE)) * RowHasher.MULTIPLIER;
    long fraction = product >>> (Long.SIZE - SKEW_BITS);
    long skew = fraction * ((1L << SKEW_BITS) - fraction) * ONE_THIRD;
    return (int) ((product - skew) >>> Integer.SIZE);
  }

  /** Removes all keys, and creates the buckets that {@code expectedSize} keys would have split. */
  final void resetIndex(int expectedSize) {
    for (int ordinal = 0; ordinal < bucketCount; ordinal++) {
      RawMemory.clearLongs(getBucketAddress(ordinal), BUCKET_CAPACITY);
    }
    bucketCount = 0;
    directoryDepth = 0;
    while (isSplitExpected(0, directoryDepth, expectedSize)) {
      directoryDepth++;
    }
    bucketDirectory.requireUnit(((1 << directoryDepth) - 1) / DIRECTORY_UNIT_LONGS);
    addExpectedBuckets(0, 0, expectedSize);
  }

  /** Returns false if no key has {@code hash}. It is short enough to be inlined. */
  public final boolean mayHaveHash(int hash) {
    long header = RawMemory.getLong(getGroupAddress(hash));
    return (matchTag(header, hash) | (header >>> OVERFLOW_SHIFT)) != 0;
  }

  /** {@code hash} is that of {@code key}. */
  final int searchRow(int hash, long key, long secondKey, long thirdKey) {
    long base = toBase(getBucket(hash));
    for (int group = hash; ; group++) {
      long address = base + toGroupOffset(group);
      long header = RawMemory.getLong(address);
      for (long matches = matchTag(header, hash); matches != 0; matches &= matches - 1) {
        long entry = RawMemory.getLong(toEntryAddress(address, getFirstIndex(matches)));
        if (getHash(entry) == hash && hasKey(getRow(entry), key, secondKey, thirdKey)) {
          return getRow(entry);
        }
      }
      if (header >>> OVERFLOW_SHIFT == 0) {
        return LongTable.ABSENT;
      }
    }
  }

  /**
   * Returns the row that the key with {@code hash} probably has, or {@link LongTable#ABSENT}. It
   * examines one entry, without a branch. The row may have another key, and the key another row.
   */
  public final int findCandidateRow(int hash) {
    long groupAddress = getGroupAddress(hash);
    int index = getFirstIndex(matchTag(RawMemory.getLong(groupAddress), hash));
    long entry = RawMemory.getLong(toEntryAddress(groupAddress, index));
    int difference = getHash(entry) ^ hash;
    return getRow(entry) | ((difference | -difference) >> (Integer.SIZE - 1));
  }

  /** Adds {@code row}, whose key has {@code hash} and is not in the index. */
  final void indexRow(int hash, int row) {
    long bucket = getBucket(hash);
    while (RawMemory.getInt(getSizeAddress(getBucketOrdinal(bucket))) >= MAX_BUCKET_SIZE) {
      splitBucket(hash);
      bucket = getBucket(hash);
    }
    addEntry(bucket, createEntry(hash, row));
  }

  int getBucketCount() {
    return bucketCount;
  }

  /** Returns the value of {@link #bucketDirectory}. */
  long getBucket(int hash) {
    return RawMemory.getLong(getDirectoryAddress(getPrefix(hash, directoryDepth)));
  }

  /** For an {@link IndexBuilder}: stores {@code entry} at any index of the empty bucket. */
  static void stageEntry(long bucket, int indexInBucket, long entry) {
    RawMemory.putLong(toBase(bucket) + (long) indexInBucket * Long.BYTES, entry);
  }

  /**
   * Makes the staged entries, whose indexes fit {@code scratch}, searchable. Threads may arrange
   * different buckets at once. An overfull bucket splits at its next insertion.
   */
  void arrangeStagedEntries(int ordinal, long[] scratch) {
    long base = getBucketAddress(ordinal);
    int size = 0;
    for (int i = 0; i < scratch.length; i++) {
      long address = base + (long) i * Long.BYTES;
      long entry = RawMemory.getLong(address);
      if (entry != 0) {
        scratch[size++] = entry;
        RawMemory.putLong(address, 0);
      }
    }
    for (int i = 0; i < size; i++) {
      insertEntry(base, scratch[i]);
    }
    RawMemory.putInt(getSizeAddress(ordinal), size);
  }

  final void unindexRow(int hash, int row) {
    removeEntry(getBucket(hash), createEntry(hash, row));
  }

  private void addEntry(long bucket, long entry) {
    insertEntry(toBase(bucket), entry);
    addToSize(bucket, 1);
  }

  private static void insertEntry(long base, long entry) {
    int hash = getHash(entry);
    for (int group = hash; ; group++) {
      long address = base + toGroupOffset(group);
      long header = RawMemory.getLong(address);
      long vacancies = ~header & OCCUPIED_BITS;
      if (vacancies != 0) {
        int index = getFirstIndex(vacancies);
        RawMemory.putLong(address, header | (getTag(hash) << (index * Byte.SIZE)));
        RawMemory.putLong(toEntryAddress(address, index), entry);
        return;
      }
      RawMemory.putLong(address, addToOverflowCount(header, 1));
    }
  }

  private void removeEntry(long bucket, long entry) {
    long base = toBase(bucket);
    int hash = getHash(entry);
    addToSize(bucket, -1);
    for (int group = hash; ; group++) {
      long address = base + toGroupOffset(group);
      long header = RawMemory.getLong(address);
      for (long matches = matchTag(header, hash); matches != 0; matches &= matches - 1) {
        int index = getFirstIndex(matches);
        if (RawMemory.getLong(toEntryAddress(address, index)) == entry) {
          RawMemory.putLong(address, header & ~(0xffL << (index * Byte.SIZE)));
          RawMemory.putLong(toEntryAddress(address, index), 0);
          return;
        }
      }
      Invariants.check(header >>> OVERFLOW_SHIFT != 0, "a removed row is in the index");
      RawMemory.putLong(address, addToOverflowCount(header, -1));
    }
  }

  private void addToSize(long bucket, int difference) {
    long address = getSizeAddress(getBucketOrdinal(bucket));
    RawMemory.putInt(address, RawMemory.getInt(address) + difference);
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

  private static long toGroupOffset(int group) {
    return (group & (BUCKET_GROUPS - 1L)) * GROUP_BYTES;
  }

  private static long toEntryAddress(long groupAddress, int index) {
    return groupAddress + (index + 1L) * Long.BYTES;
  }

  /** Moves the upper half of the prefixes of the bucket that holds {@code hash} to a new one. */
  private void splitBucket(int hash) {
    long bucket = getBucket(hash);
    long depthAddress = getSizeAddress(getBucketOrdinal(bucket)) + Integer.BYTES;
    int depth = RawMemory.getInt(depthAddress) + 1;
    Invariants.check(depth <= MAX_DEPTH, "the keys of a full bucket have different hashes");
    RawMemory.putInt(depthAddress, depth);
    if (depth > directoryDepth) {
      doubleDirectory();
    }
    long upperBucket = addBucket(getPrefix(hash, depth) | 1, depth);
    for (int group = 0; group < BUCKET_GROUPS; group++) {
      long address = toBase(bucket) + toGroupOffset(group);
      // Branches on each entry would be mispredicted.
      long marks = 0;
      for (int index = 0; index < GROUP_WORDS - 1; index++) {
        int entryHash = getHash(RawMemory.getLong(toEntryAddress(address, index)));
        marks |= (getPrefix(entryHash, depth) & 1L) << (index * Byte.SIZE + 7);
      }
      for (; marks != 0; marks &= marks - 1) {
        long entry = RawMemory.getLong(toEntryAddress(address, getFirstIndex(marks)));
        removeEntry(bucket, entry);
        addEntry(upperBucket, entry);
      }
    }
  }

  private void doubleDirectory() {
    int lastPrefix = (1 << ++directoryDepth) - 1;
    bucketDirectory.requireUnit(lastPrefix / DIRECTORY_UNIT_LONGS);
    for (int prefix = lastPrefix; prefix > 0; prefix--) {
      RawMemory.putLong(
          getDirectoryAddress(prefix), RawMemory.getLong(getDirectoryAddress(prefix >> 1)));
    }
  }

  private void addExpectedBuckets(int prefix, int depth, int expectedSize) {
    if (depth < directoryDepth && isSplitExpected(prefix, depth, expectedSize)) {
      addExpectedBuckets(2 * prefix, depth + 1, expectedSize);
      addExpectedBuckets(2 * prefix + 1, depth + 1, expectedSize);
    } else {
      addBucket(prefix, depth);
    }
  }

  /**
   * The inverse of the skew of {@link #hashKey} gives the share of the keys that have the prefix.
   */
  private static boolean isSplitExpected(int prefix, int depth, int expectedSize) {
    double width = 3.0 / (1 << depth);
    double share = Math.sqrt(1 + (prefix + 1) * width) - Math.sqrt(1 + prefix * width);
    return depth < MAX_DEPTH && share * expectedSize > MAX_BUCKET_SIZE;
  }

  /** Assigns an empty bucket to the hashes with {@code prefix}, and returns it. */
  private long addBucket(int prefix, int depth) {
    int ordinal = bucketCount++;
    groups.requireUnit(bucketCount * BUCKET_GROUPS - 1);
    bucketHeaders.requireUnit(ordinal / DIRECTORY_UNIT_LONGS);
    long header = getSizeAddress(ordinal);
    RawMemory.putInt(header, 0);
    RawMemory.putInt(header + Integer.BYTES, depth);
    long bucket =
        ((long) ordinal << Integer.SIZE) | (getBucketAddress(ordinal) >>> BUCKET_ADDRESS_SHIFT);
    int spanBits = directoryDepth - depth;
    for (int i = prefix << spanBits; i < (prefix + 1) << spanBits; i++) {
      RawMemory.putLong(getDirectoryAddress(i), bucket);
    }
    return bucket;
  }

  final long getGroupAddress(int hash) {
    return toBase(getBucket(hash)) + toGroupOffset(hash);
  }

  private long getDirectoryAddress(int prefix) {
    return directoryAddress + Integer.toUnsignedLong(prefix) * Long.BYTES;
  }

  private long getSizeAddress(int ordinal) {
    return headersAddress + Integer.toUnsignedLong(ordinal) * Long.BYTES;
  }

  private long getBucketAddress(int ordinal) {
    return groups.getUnitAddress(ordinal * BUCKET_GROUPS);
  }

  private static int getPrefix(int hash, int depth) {
    return (int) ((Integer.toUnsignedLong(hash) << depth) >>> Integer.SIZE);
  }

  static int getBucketOrdinal(long bucket) {
    return (int) (bucket >>> Integer.SIZE);
  }

  /** Returns the address of a bucket's first group. */
  private static long toBase(long bucket) {
    return (bucket & 0xffff_ffffL) << BUCKET_ADDRESS_SHIFT;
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
