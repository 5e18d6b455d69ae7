package dev.orderpipe.stages.table;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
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

  private static final int BUCKET_ENTRIES = 512;
  private static final int ENTRY_MASK = BUCKET_ENTRIES - 1;
  private static final int MAX_BUCKET_SIZE = BUCKET_ENTRIES * 3 / 4;
  private static final int SLAB_SHIFT = 5;
  private static final int SLAB_BUCKETS = 1 << SLAB_SHIFT;

  // A slab starts with these two fields, each of which has one long per bucket.
  private static final int SIZE = 0;
  private static final int DEPTH = SLAB_BUCKETS;
  private static final int FIRST_ENTRY_OFFSET = 2 * SLAB_BUCKETS;

  private final Slabs slabs = new Slabs(FIRST_ENTRY_OFFSET + SLAB_BUCKETS * BUCKET_ENTRIES);
  private final long[] splitEntries = new long[BUCKET_ENTRIES];
  private final Rows rows;

  /** It is off the heap, because it outgrows a slab. */
  private IntBuffer directory = allocateDirectory(0);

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

  /** Removes all keys, and creates the buckets for {@code expectedSize}. */
  void reset(long expectedSize) {
    bucketCount = 0;
    directoryDepth = Long.SIZE - Long.numberOfLeadingZeros(expectedSize / MAX_BUCKET_SIZE);
    directory = allocateDirectory(directoryDepth);
    for (int i = 0; i < directory.capacity(); i++) {
      directory.put(i, addBucket(directoryDepth));
    }
  }

  int findRow(long key) {
    int hash = hashKey(key);
    int bucket = getBucket(hash);
    long[] slab = getSlab(bucket);
    long entry;
    for (int i = hash; (entry = slab[getEntryOffset(bucket, i)]) != 0; i++) {
      if (getHash(entry) == hash && rows.getKey(getRow(entry)) == key) {
        break;
      }
    }
    return getRow(entry);
  }

  /** Returns the first row that {@link #findRow} would read, or {@link LongTable#ABSENT}. */
  int findCandidateRow(int hash) {
    int bucket = getBucket(hash);
    long[] slab = getSlab(bucket);
    int i = hash;
    long entry;
    while ((entry = slab[getEntryOffset(bucket, i)]) != 0 && getHash(entry) != hash) {
      i++;
    }
    return getRow(entry);
  }

  /** Like {@link Rows#prefetchRow}, for the first entries of a search. */
  long prefetchSearch(int hash) {
    int bucket = getBucket(hash);
    long[] slab = getSlab(bucket);
    return slab[getFieldOffset(bucket, SIZE)]
        + slab[getEntryOffset(bucket, hash)]
        + slab[getEntryOffset(bucket, hash + 4)];
  }

  /** Adds {@code row}, whose key has {@code hash} and is not in the index. */
  void addRow(int hash, int row) {
    int bucket = getBucket(hash);
    while (getSlab(bucket)[getFieldOffset(bucket, SIZE)] == MAX_BUCKET_SIZE) {
      splitBucket(hash);
      bucket = getBucket(hash);
    }
    addEntry(bucket, ((long) hash << Integer.SIZE) | (row + 1L));
  }

  /** Removes {@code row}, and shifts later entries back, so that no probe sequence has a gap. */
  void removeRow(int hash, int row) {
    int bucket = getBucket(hash);
    long[] slab = getSlab(bucket);
    int gap = hash;
    while (getRow(slab[getEntryOffset(bucket, gap)]) != row) {
      gap++;
    }
    long entry;
    for (int i = gap + 1; (entry = slab[getEntryOffset(bucket, i)]) != 0; i++) {
      if (((i - getHash(entry)) & ENTRY_MASK) >= i - gap) {
        slab[getEntryOffset(bucket, gap)] = entry;
        gap = i;
      }
    }
    slab[getEntryOffset(bucket, gap)] = 0;
    slab[getFieldOffset(bucket, SIZE)]--;
  }

  private void addEntry(int bucket, long entry) {
    long[] slab = getSlab(bucket);
    int i = getHash(entry);
    while (slab[getEntryOffset(bucket, i)] != 0) {
      i++;
    }
    slab[getEntryOffset(bucket, i)] = entry;
    slab[getFieldOffset(bucket, SIZE)]++;
  }

  /** Moves the upper half of the hash range of the bucket that holds {@code hash} to a new one. */
  private void splitBucket(int hash) {
    int bucket = getBucket(hash);
    int depth = (int) getSlab(bucket)[getFieldOffset(bucket, DEPTH)] + 1;
    if (depth > directoryDepth) {
      doubleDirectory();
    }
    int upperBucket = addBucket(depth);
    int upperPrefix = getPrefix(hash, depth) | 1;
    int spanBits = directoryDepth - depth;
    for (int i = upperPrefix << spanBits; i < (upperPrefix + 1) << spanBits; i++) {
      directory.put(i, upperBucket);
    }
    System.arraycopy(getSlab(bucket), getEntryOffset(bucket, 0), splitEntries, 0, BUCKET_ENTRIES);
    initializeBucket(bucket, depth);
    for (long entry : splitEntries) {
      if (entry != 0) {
        addEntry(getPrefix(getHash(entry), depth) == upperPrefix ? upperBucket : bucket, entry);
      }
    }
  }

  private void doubleDirectory() {
    IntBuffer previous = directory;
    directory = allocateDirectory(++directoryDepth);
    for (int i = 0; i < directory.capacity(); i++) {
      directory.put(i, previous.get(i / 2));
    }
  }

  private int addBucket(int depth) {
    slabs.requireSlab(bucketCount >>> SLAB_SHIFT);
    initializeBucket(bucketCount, depth);
    return bucketCount++;
  }

  private void initializeBucket(int bucket, int depth) {
    long[] slab = getSlab(bucket);
    slab[getFieldOffset(bucket, SIZE)] = 0;
    slab[getFieldOffset(bucket, DEPTH)] = depth;
    Arrays.fill(slab, getEntryOffset(bucket, 0), getEntryOffset(bucket, 0) + BUCKET_ENTRIES, 0);
  }

  private int getBucket(int hash) {
    return directory.get(getPrefix(hash, directoryDepth));
  }

  private long[] getSlab(int bucket) {
    return slabs.getSlab(bucket >>> SLAB_SHIFT);
  }

  private static int getFieldOffset(int bucket, int field) {
    return field + (bucket & (SLAB_BUCKETS - 1));
  }

  /** {@code index} wraps around at the end of the bucket. */
  private static int getEntryOffset(int bucket, int index) {
    return FIRST_ENTRY_OFFSET
        + (bucket & (SLAB_BUCKETS - 1)) * BUCKET_ENTRIES
        + (index & ENTRY_MASK);
  }

  private static int getPrefix(int hash, int depth) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - depth));
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Returns {@link LongTable#ABSENT} for a vacant entry. */
  private static int getRow(long entry) {
    return (int) entry - 1;
  }

  static IntBuffer allocateDirectory(int depth) {
    return ByteBuffer.allocateDirect(Integer.BYTES << depth)
        .order(ByteOrder.nativeOrder())
        .asIntBuffer();
  }
}
