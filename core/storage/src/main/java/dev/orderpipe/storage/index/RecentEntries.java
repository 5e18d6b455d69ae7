package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.RawMemory;
import java.nio.ByteBuffer;

/**
 * Finds a table's newest entries by key, through {@link Bucket}s over an {@link EntryRing}. Looking
 * up and inserting a new key touch one random cache line together.
 *
 * <p>A reference is the number of inserts into the buckets, modulo 2^24, so it expires by itself.
 * An entry links to the previous one of its bucket, which keeps an entry reachable after its slot
 * was overwritten. The buckets may start with any content, because a hit compares the whole key.
 */
final class RecentEntries {
  /** No entry has this address. */
  static final long ABSENT = 0;

  /** The memory of the buckets, and the last reference that was stored in it. */
  record Buckets(ByteBuffer memory, int lastReference) {}

  private final ByteBuffer bucketMemory;
  private final long bucketsAddress;
  private final int bucketShift;
  private final EntryRing ring;
  private final int maxCachedCount;
  private final long firstPosition;
  private long nextPosition;
  private int lastReference;

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("unused")
  private int touchedSum;

  RecentEntries(IndexLayout layout, Buckets buckets, EntryRing ring, long firstPosition) {
    this.ring = ring;
    this.firstPosition = firstPosition;
    bucketMemory = buckets.memory();
    lastReference = buckets.lastReference();
    bucketsAddress = RawMemory.getAddress(bucketMemory);
    bucketShift = Long.SIZE - layout.getBucketBits();
    maxCachedCount = layout.getCachedEntryCount();
    nextPosition = firstPosition;
    ring.setNextPosition(firstPosition);
  }

  Buckets getBuckets() {
    return new Buckets(bucketMemory, lastReference);
  }

  EntryRing getRing() {
    return ring;
  }

  long getNextPosition() {
    return nextPosition;
  }

  /**
   * Loads the buckets of {@code count} keys into the processor's cache, with overlapping misses.
   */
  void touchBuckets(long[] keyHighs, int count) {
    long address = bucketsAddress;
    int shift = bucketShift;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += RawMemory.getByte(address + (keyHighs[i] >>> shift) * Bucket.BYTES);
    }
    touchedSum = sum;
  }

  /** Makes the ring's next entry reachable by its key, and returns the entry's address. */
  long add(long keyHigh) {
    nextPosition++;
    return ring.append(Bucket.push(getBucketAddress(keyHigh), keyHigh, ++lastReference));
  }

  /** Like {@link #findEntry}, among all entries that the ring still holds. */
  long findCachedEntry(long keyHigh, int keyLow) {
    return findEntry(keyHigh, keyLow, Math.max(firstPosition, nextPosition - maxCachedCount));
  }

  /** Returns the address of the key's entry from {@code position} on, or {@link #ABSENT}. */
  long findEntry(long keyHigh, int keyLow, long position) {
    int count = (int) (nextPosition - position);
    long bucket = getBucketAddress(keyHigh);
    long secondWord = RawMemory.getLong(bucket + Long.BYTES);
    int slots = Bucket.matchSlots(RawMemory.getLong(bucket), secondWord, keyHigh);
    int oldestAge = getAge(Bucket.getReference(bucket, Bucket.getOldestSlot(secondWord)));
    return slots == 0 && oldestAge >= count
        ? ABSENT
        : searchBucket(keyHigh, keyLow, slots, oldestAge, count);
  }

  /** Is apart from {@link #findEntry}, so that the compiler inlines that. */
  private long searchBucket(long keyHigh, int keyLow, int slots, int oldestAge, int count) {
    long entry = searchSlots(keyHigh, keyLow, slots, count);
    return oldestAge < count && entry == ABSENT
        ? searchLinks(keyHigh, keyLow, oldestAge, count)
        : entry;
  }

  private long searchSlots(long keyHigh, int keyLow, int slots, int count) {
    long bucket = getBucketAddress(keyHigh);
    for (int remaining = slots; remaining != 0; remaining &= remaining - 1) {
      int age = getAge(Bucket.getReference(bucket, Integer.numberOfTrailingZeros(remaining)));
      if (age < count && IndexEntry.hasKey(ring.getEntryAddress(age), keyHigh, keyLow)) {
        return ring.getEntryAddress(age);
      }
    }
    return ABSENT;
  }

  /** Searches the entries whose slots were overwritten. Each step is a cache miss. */
  private long searchLinks(long keyHigh, int keyLow, int firstAge, int count) {
    // Only a reference from the initial content leads to a newer entry or another bucket.
    int previousAge = -1;
    for (int age = firstAge; age > previousAge && age < count; age = getAge(ring.getLink(age))) {
      long entry = ring.getEntryAddress(age);
      if (getBucketAddress(IndexEntry.getKeyHigh(entry)) != getBucketAddress(keyHigh)) {
        break;
      }
      if (IndexEntry.hasKey(entry, keyHigh, keyLow)) {
        return entry;
      }
      previousAge = age;
    }
    return ABSENT;
  }

  private long getBucketAddress(long keyHigh) {
    return bucketsAddress + (keyHigh >>> bucketShift) * Bucket.BYTES;
  }

  private int getAge(int reference) {
    return (lastReference - reference) & Bucket.REFERENCE_MASK;
  }
}
