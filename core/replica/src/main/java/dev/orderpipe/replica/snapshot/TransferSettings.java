package dev.orderpipe.replica.snapshot;

import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.transport.BulkTransport;

/**
 * The pacing of a snapshot transfer.
 *
 * @param chunkBytes the most bytes fetched by one request
 * @param minBytesPerSecond the initial rate, and the lowest to which congestion reduces it
 * @param maxBytesPerSecond the highest rate, which protects the donors' disks
 */
public record TransferSettings(int chunkBytes, long minBytesPerSecond, long maxBytesPerSecond) {
  public static final TransferSettings BETWEEN_MACHINES =
      new TransferSettings(1 << 20, 8 << 20, 256 << 20);

  /** Without a network, a slower transfer relieves no congestion. */
  public static final TransferSettings SINGLE_MACHINE =
      new TransferSettings(1 << 20, 256 << 20, 256 << 20);

  public TransferSettings {
    checkRange("chunkBytes", chunkBytes, 1, BulkTransport.MAX_MESSAGE_BYTES);
    checkRange("minBytesPerSecond", minBytesPerSecond, 1, maxBytesPerSecond);
  }
}
