package dev.orderpipe.multicast;

/** A token bucket of retransmitted bytes. It may be overdrawn by one batch of any size. */
final class RepairBudget {
  /** One answer fits the socket buffer of a receiver whose net.core.rmem_max is 208 KiB. */
  static final int BURST_BYTES = 128 << 10;

  private long bytesPerSecond;
  private double availableBytes = BURST_BYTES;
  private long refillTimeNs;

  RepairBudget(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void refill(long minBytesPerSecond, long nowNs) {
    double elapsedSeconds = (nowNs - refillTimeNs) / 1e9;
    double addedBytes = elapsedSeconds * Math.max(minBytesPerSecond, bytesPerSecond);
    availableBytes = Math.min(BURST_BYTES, availableBytes + addedBytes);
    refillTimeNs = nowNs;
  }

  boolean trySpend(int bytes) {
    if (availableBytes <= 0) {
      return false;
    }
    availableBytes -= bytes;
    return true;
  }
}
