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
final class KeyIndex {
  /** On average the buckets are at least half as full as one that splits. */
  static final int MAX_BYTES_PER_KEY = 26;

  private static final int ENTRY_BITS = 13;
  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;
  private static final int MAX_BUCKET_SIZE = (5 << ENTRY_BITS) / 8;
  private static final int LARGE_SLAB_BUCKETS = 64;

  /** Few searches go further. */
  private static final int PREFETCH_DISTANCE = 4;

  private static final long ONE_THIRD = (1L << 31) / 3;

  private final Slabs buckets =
      new Slabs(1, LARGE_SLAB_BUCKETS, count -> (count << ENTRY_BITS) + PREFETCH_DISTANCE);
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

  Slabs getSlabs() {
    return buckets;
  }

  /** Removes all keys, and creates enough buckets that few split below {@code expectedSize}. */
  void reset(int expectedSize) {
    for (int ordinal = 0; ordinal < bucketCount; ordinal++) {
      int location = buckets.getLocation(ordinal);
      int base = getBase(location);
      Arrays.fill(buckets.getSlab(location), base, base + ENTRY_MASK + 1, 0);
    }
    bucketCount = 0;
    directoryDepth = Integer.SIZE - Integer.numberOfLeadingZeros(expectedSize / MAX_BUCKET_SIZE);
    directory = new long[1 << directoryDepth];
    Arrays.setAll(directory, _ -> addBucket(directoryDepth));
  }

  int findRow(long key, long secondKey, long thirdKey) {
    int hash = hashKey(key);
    int location = (int) getBucket(hash);
    long[] slab = buckets.getSlab(location);
    int base = getBase(location);
    long entry;
    for (int i = hash; (entry = slab[base + (i & ENTRY_MASK)]) != 0; i++) {
      if (getHash(entry) == hash && rows.hasKey(getRow(entry), key, secondKey, thirdKey)) {
        break;
      }
    }
    return getRow(entry);
  }

  /** Returns the first row that a search for {@code hash} reads, or {@link LongTable#ABSENT}. */
  int findCandidateRow(int hash) {
    int location = (int) getBucket(hash);
    long[] slab = buckets.getSlab(location);
    int base = getBase(location);
    int i = hash;
    long entry;
    while ((entry = slab[base + (i & ENTRY_MASK)]) != 0 && getHash(entry) != hash) {
      i++;
    }
    return getRow(entry);
  }

  /** Like {@link Rows#loadRows}, for the first entries that the searches for the hashes read. */
  long loadEntries(int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int location = (int) getBucket(hashes[i]);
      long[] slab = buckets.getSlab(location);
      int offset = getBase(location) + (hashes[i] & ENTRY_MASK);
      sum += slab[offset] + slab[offset + PREFETCH_DISTANCE];
    }
    return sum;
  }

  /** Adds {@code row}, whose key has {@code hash} and is not in the index. */
  void addRow(int hash, int row) {
    long bucket = getBucket(hash);
    while (bucketSizes[getOrdinal(bucket)] == MAX_BUCKET_SIZE) {
      splitBucket(hash);
      bucket = getBucket(hash);
    }
    addEntry(bucket, ((long) hash << Integer.SIZE) | (row + 1L));
  }

  /** Removes {@code row}, and shifts later entries back, so that no probe sequence has a gap. */
  void removeRow(int hash, int row) {
    long bucket = getBucket(hash);
    long[] slab = buckets.getSlab((int) bucket);
    int base = getBase((int) bucket);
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
    bucketSizes[getOrdinal(bucket)]--;
  }

  private void addEntry(long bucket, long entry) {
    long[] slab = buckets.getSlab((int) bucket);
    int base = getBase((int) bucket);
    slab[base + findVacancy(slab, base, getHash(entry))] = entry;
    bucketSizes[getOrdinal(bucket)]++;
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
    int depth = ++bucketDepths[getOrdinal(bucket)];
    if (depth > directoryDepth) {
      doubleDirectory();
    }
    int upperPrefix = getPrefix(hash, depth) | 1;
    int spanBits = directoryDepth - depth;
    Arrays.fill(
        directory, upperPrefix << spanBits, (upperPrefix + 1) << spanBits, addBucket(depth));
    long[] slab = buckets.getSlab((int) bucket);
    int base = getBase((int) bucket);
    // From a vacant entry on, no entry is reinserted after its former index.
    int start = findVacancy(slab, base, 0);
    bucketSizes[getOrdinal(bucket)] = 0;
    for (int i = start; i <= start + ENTRY_MASK; i++) {
      long entry = slab[base + (i & ENTRY_MASK)];
      if (entry != 0) {
        slab[base + (i & ENTRY_MASK)] = 0;
        addEntry(getBucket(getHash(entry)), entry);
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
    return ((long) ordinal << Integer.SIZE) | buckets.requireUnit(ordinal);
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

  private static int getOrdinal(long bucket) {
    return (int) (bucket >>> Integer.SIZE);
  }

  /** Returns the offset of a bucket's first entry in its slab. */
  private static int getBase(int location) {
    return Slabs.getUnitIndex(location) << ENTRY_BITS;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Returns {@link LongTable#ABSENT} for a vacant entry. */
  private static int getRow(long entry) {
    return (int) entry - 1;
  }
}
