package dev.orderpipe.consensus.store;

import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Limits;

/**
 * The sizes of one member's log. All members must use the same {@code cacheBytes}.
 *
 * @param maxFrameBytes the largest disk write
 * @param retentionBytes the total size of the segments, beyond which trimmed ones are removed
 * @param cacheBytes the memory for recent entries; it bounds those not yet committed or durable
 */
public record StoreSettings(
    int maxPayloadBytes,
    int maxFrameBytes,
    int segmentBytes,
    long retentionBytes,
    int cacheBytes,
    int maxWritesInFlight) {
  /** Together with one frame, this fits a bulk message. */
  static final int MAX_READ_BYTES = 1 << 20;

  static final int MAX_WRITES_IN_FLIGHT = 8;

  public StoreSettings {
    checkRange(
        "maxPayloadBytes",
        maxPayloadBytes,
        1,
        Limits.getMaxPayloadBytes(Limits.MAX_DATAGRAM_BYTES));
    int maxEntryBytes = Entry.HEADER_BYTES + maxPayloadBytes;
    checkRange("maxFrameBytes", maxFrameBytes, Frame.getLength(maxEntryBytes), MAX_READ_BYTES / 2);
    checkRange("segmentBytes", segmentBytes, maxFrameBytes, 1 << 30);
    checkRange("retentionBytes", retentionBytes, 0, Long.MAX_VALUE);
    checkRange("cacheBytes", cacheBytes, 2L * maxFrameBytes, 1 << 30);
    checkRange("maxWritesInFlight", maxWritesInFlight, 1, MAX_WRITES_IN_FLIGHT);
    if (maxFrameBytes % Disk.BLOCK_SIZE != 0 || segmentBytes % Disk.BLOCK_SIZE != 0) {
      throw new IllegalArgumentException(
          "maxFrameBytes and segmentBytes must be multiples of " + Disk.BLOCK_SIZE);
    }
  }

  public static StoreSettings createDefault(int maxPayloadBytes) {
    return new StoreSettings(maxPayloadBytes, 512 << 10, 32 << 20, 1L << 30, 16 << 20, 2);
  }

  /** Returns sizes at which a short simulation wraps the cache and recycles segments. */
  public static StoreSettings createSmall(int maxPayloadBytes) {
    int frameBytes = 2 * Frame.getLength(Entry.HEADER_BYTES + maxPayloadBytes);
    return new StoreSettings(maxPayloadBytes, frameBytes, 16 * frameBytes, 0, 4 * frameBytes, 2)
        .withRetentionBytes(128L * frameBytes);
  }

  public StoreSettings withRetentionBytes(long bytes) {
    return new StoreSettings(
        maxPayloadBytes, maxFrameBytes, segmentBytes, bytes, cacheBytes, maxWritesInFlight);
  }

  public StoreSettings withMaxWritesInFlight(int count) {
    return new StoreSettings(
        maxPayloadBytes, maxFrameBytes, segmentBytes, retentionBytes, cacheBytes, count);
  }

  public int getMaxEntryBytes() {
    return Entry.HEADER_BYTES + maxPayloadBytes;
  }

  /** Returns the total length of the entries that fit one disk write. */
  public int getMaxFrameEntryBytes() {
    return maxFrameBytes - Frame.HEADER_BYTES;
  }

  /** Returns the approximate size of one background read. */
  int getReadBytes() {
    return Math.min(MAX_READ_BYTES, segmentBytes / 2);
  }
}
