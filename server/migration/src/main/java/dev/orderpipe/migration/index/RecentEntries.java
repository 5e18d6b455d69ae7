package dev.orderpipe.migration.index;

import java.nio.ByteBuffer;

/**
 * Finds a day's newest entries by key, through a table of {@link Bucket}s over an {@link
 * EntryRing}. Looking up and inserting a new key touch one random cache line together.
 *
 * <p>A reference is the day's entry count after an insert, modulo 2^24, so it expires by itself. An
 * entry links to the previous one of its bucket, which keeps an entry reachable after it has been
 * shifted out. The table may start with any content, because a hit compares the entry's whole key.
 */
final class RecentEntries {
  private final ByteBuffer table;
  private final long tableAddress;
  private final int bucketBits;
  private final EntryRing ring;
  private final int maxCachedCount;
  private long firstPosition;
  private long nextPosition;

  RecentEntries(IndexLayout layout, ByteBuffer table, EntryRing ring, long firstPosition) {
    this.table = table;
    this.ring = ring;
    this.firstPosition = firstPosition;
    tableAddress = RawMemory.getAddress(table);
    bucketBits = layout.getBucketBits();
    maxCachedCount = layout.getCachedEntryCount();
    nextPosition = firstPosition;
    ring.setNextPosition(firstPosition);
  }

  ByteBuffer getTable() {
    return table;
  }

  EntryRing getRing() {
    return ring;
  }

  long getNextPosition() {
    return nextPosition;
  }

  /** Returns how many of the newest entries a search may use. */
  int getCachedCount() {
    return (int) Math.min(maxCachedCount, nextPosition - firstPosition);
  }

  /** Excludes the entries before {@code position} from later searches. */
  void expireEntriesBefore(long position) {
    firstPosition = position;
  }

  long getBucketAddress(long keyHigh) {
    return tableAddress + (keyHigh >>> -bucketBits) * Bucket.BYTES;
  }

  /** Makes the ring's next entry reachable by its key, and returns the entry's address. */
  long add(long keyHigh) {
    long bucket = getBucketAddress(keyHigh);
    int link = Bucket.getReference(bucket, 0);
    Bucket.push(bucket, keyHigh, (int) ++nextPosition);
    return ring.append(link);
  }

  /** Returns the age of the first entry that {@link #find} would read if it is cached. */
  int getFirstCandidateAge(long keyHigh) {
    long bucket = getBucketAddress(keyHigh);
    int slots = Bucket.matchSlots(bucket, keyHigh);
    int slot = Integer.numberOfTrailingZeros(slots) & Bucket.OLDEST_SLOT;
    // Without a match, the second term makes the age exceed that of every cached entry.
    return getAge(Bucket.getReference(bucket, slot)) | (((slots - 1) >> Short.SIZE) >>> 1);
  }

  /** Returns whether one of the newest {@code count} entries may have left the key's bucket. */
  boolean hasOverflowed(long keyHigh, int count) {
    return getAge(Bucket.getReference(getBucketAddress(keyHigh), Bucket.OLDEST_SLOT)) < count;
  }

  /** Searches the entries that were added from {@code position} on. */
  boolean findSince(Lookup lookup, long position) {
    int count = (int) (nextPosition - position);
    return getAge(Bucket.getReference(getBucketAddress(lookup.getKeyHigh()), 0)) < count
        && findByLinks(lookup, 0, count);
  }

  /** Searches those of the newest {@code count} entries that are still in the key's bucket. */
  boolean find(Lookup lookup, int count) {
    long bucket = getBucketAddress(lookup.getKeyHigh());
    for (int slots = Bucket.matchSlots(bucket, lookup.getKeyHigh());
        slots != 0;
        slots &= slots - 1) {
      int age = getAge(Bucket.getReference(bucket, Integer.numberOfTrailingZeros(slots)));
      if (age < count && IndexEntry.readIfEqual(ring.getEntryAddress(age), lookup)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Searches the newest {@code count} entries from {@code firstSlot} of the key's bucket on,
   * including those that have left it. Each step is a cache miss.
   */
  boolean findByLinks(Lookup lookup, int firstSlot, int count) {
    long bucket = getBucketAddress(lookup.getKeyHigh());
    int previousAge = -1;
    int age = getAge(Bucket.getReference(bucket, firstSlot));
    // Only a reference from the table's initial content leads to a newer entry or another bucket.
    while (age > previousAge && age < count) {
      long entry = ring.getEntryAddress(age);
      if (getBucketAddress(IndexEntry.getKeyHigh(entry)) != bucket) {
        return false;
      }
      if (IndexEntry.readIfEqual(entry, lookup)) {
        return true;
      }
      previousAge = age;
      age = getAge(ring.getLink(age));
    }
    return false;
  }

  private int getAge(int reference) {
    return ((int) nextPosition - reference) & Bucket.REFERENCE_MASK;
  }
}
