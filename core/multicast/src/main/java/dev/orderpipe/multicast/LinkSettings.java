package dev.orderpipe.multicast;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

/**
 * The bounds of one link. Memory is taken only as batches fill it.
 *
 * @param ringBytes the capacity of the sender's retransmission ring
 * @param maxRingBytes the capacity up to which {@link LinkSender#growRing} extends the ring
 * @param windowBytes the capacity of the receiver's window of unconsumed batches
 * @param maxBatches the most batches in the window, and in a ring of {@code ringBytes}
 * @param repairBytesPerSecond the retransmission budget of one sender for one receiver
 * @param ejectedRepairBytesPerSecond that budget while the receiver is ejected
 */
public record LinkSettings(
    long ringBytes,
    long maxRingBytes,
    long windowBytes,
    int maxBatches,
    long repairBytesPerSecond,
    long ejectedRepairBytesPerSecond) {
  public static final LinkSettings DEFAULTS =
      new LinkSettings(64 << 20, 32 << 20, 65_536, 48 << 20, 16 << 20);

  public LinkSettings {
    checkAtLeast("ringBytes", ringBytes, 1);
    checkAtLeast("maxRingBytes", maxRingBytes, ringBytes);
    checkAtLeast("windowBytes", windowBytes, 1);
    checkAtLeast("maxBatches", maxBatches, 1);
    checkAtLeast("repairBytesPerSecond", repairBytesPerSecond, 1);
    checkAtLeast("ejectedRepairBytesPerSecond", ejectedRepairBytesPerSecond, 1);
  }

  /** Creates the settings of a link whose ring does not grow. */
  public LinkSettings(
      long ringBytes,
      long windowBytes,
      int maxBatches,
      long repairBytesPerSecond,
      long ejectedRepairBytesPerSecond) {
    this(
        ringBytes,
        ringBytes,
        windowBytes,
        maxBatches,
        repairBytesPerSecond,
        ejectedRepairBytesPerSecond);
  }

  /** Returns the most batches in a ring of {@code maxRingBytes}, whose batches are longer. */
  int getMaxRingBatches() {
    return maxBatches * Math.clamp(maxRingBytes / ringBytes / 4, 1, Integer.MAX_VALUE / maxBatches);
  }

  public LinkSettings withMaxRingBytes(long bytes) {
    return new LinkSettings(
        Math.min(ringBytes, bytes),
        bytes,
        windowBytes,
        maxBatches,
        repairBytesPerSecond,
        ejectedRepairBytesPerSecond);
  }

  public LinkSettings withCapacity(long ringBytes, long windowBytes, int maxBatches) {
    return new LinkSettings(
        ringBytes, windowBytes, maxBatches, repairBytesPerSecond, ejectedRepairBytesPerSecond);
  }
}
