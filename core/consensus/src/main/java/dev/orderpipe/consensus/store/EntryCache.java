package dev.orderpipe.consensus.store;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.store.codec.EntryHeaderEncoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;

/**
 * A ring of the newest entries. The last entry before the wrap extends into spare space behind the
 * ring. The entries that fit therefore do not depend on where the ring wraps, and a member can
 * always hold the uncommitted entries of another.
 */
final class EntryCache {
  /** Each entry counts as at least this long, which bounds the number of entries. */
  private static final int MIN_ENTRY_BYTES = 256;

  private final EntryHeaderEncoder encoder = new EntryHeaderEncoder();
  private final Entry entry = new Entry();
  private final long[] positions;
  private final Buffer ring;
  private final int capacityBytes;
  private long firstIndex = 1;
  private long lastIndex;
  private long digestBeforeFirst;
  private long endPosition;

  EntryCache(StoreSettings settings) {
    capacityBytes = settings.cacheBytes();
    // An entry written under an earlier configuration can exceed the current maximum.
    ring = new Buffer(capacityBytes + Limits.MAX_DATAGRAM_BYTES);
    positions = new long[capacityBytes / MIN_ENTRY_BYTES];
  }

  /** Empties the cache; the next entry is {@code index + 1}. */
  void reset(long index, long digest) {
    firstIndex = index + 1;
    lastIndex = index;
    digestBeforeFirst = digest;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the total length of the entries since the start, without the truncated ones. */
  long getTotalBytes() {
    return endPosition;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns whether {@code index} is that of a cached entry, or of the one before the first. */
  boolean hasDigest(long index) {
    return index >= firstIndex - 1 && index <= lastIndex;
  }

  boolean containsDigest(long index, long digest) {
    return hasDigest(index) && getDigest(index) == digest;
  }

  /** Requires {@link #hasDigest}. */
  long getDigest(long index) {
    return index == firstIndex - 1 ? digestBeforeFirst : getEntry(index).getDigest();
  }

  /** The result is valid until the next call of any method. */
  Entry getEntry(long index) {
    check(index >= firstIndex && index <= lastIndex, "the entry is cached", index, firstIndex);
    return entry.wrap(ring, getOffset(getPosition(index)));
  }

  /** Returns whether {@code length} more bytes fit without evicting {@code retainedIndex}. */
  boolean hasCapacity(long retainedIndex, int length) {
    long usedBytes = endPosition - getPosition(retainedIndex);
    return usedBytes + Math.max(length, MIN_ENTRY_BYTES) <= capacityBytes;
  }

  void appendCopy(Entry source) {
    source.copyTo(ring, allocateEntry(source.getLength()));
  }

  Entry appendNew(long view, Buffer payload, int payloadOffset, int payloadLength) {
    long previousDigest = getDigest(lastIndex);
    int offset = allocateEntry(Entry.HEADER_BYTES + payloadLength);
    ring.putBytes(offset + Entry.HEADER_BYTES, payload, payloadOffset, payloadLength);
    encoder.wrap(ring, offset).index(lastIndex).view(view).payloadLength(payloadLength);
    encoder.digest(entry.wrap(ring, offset).computeDigest(previousDigest));
    return entry;
  }

  void truncateAfter(long index) {
    check(index >= firstIndex - 1, "only cached entries are truncated", index, firstIndex);
    endPosition = getPosition(index + 1);
    lastIndex = index;
  }

  /** Returns the offset of the new entry. */
  private int allocateEntry(int length) {
    while (!hasCapacity(firstIndex, length)) {
      digestBeforeFirst = getDigest(firstIndex);
      firstIndex++;
    }
    long position = endPosition;
    lastIndex++;
    positions[(int) (lastIndex % positions.length)] = position;
    endPosition += Math.max(length, MIN_ENTRY_BYTES);
    return getOffset(position);
  }

  private long getPosition(long index) {
    return index > lastIndex ? endPosition : positions[(int) (index % positions.length)];
  }

  private int getOffset(long position) {
    return (int) (position % capacityBytes);
  }
}
