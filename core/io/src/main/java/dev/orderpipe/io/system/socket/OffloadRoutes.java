package dev.orderpipe.io.system.socket;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The hosts to which a socket uses segmentation offload. It fails if the route's device lacks
 * checksum offload, or if the segments exceed its MTU, and each attempt then copies a burst in
 * vain.
 */
final class OffloadRoutes {
  static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_FAILED_HOSTS = 1024;

  private final Map<InetAddress, Long> retryTimesNs = new HashMap<>();
  private final boolean isSupported;
  private final LongSupplier clockNs;

  OffloadRoutes(boolean isSupported, LongSupplier clockNs) {
    this.isSupported = isSupported;
    this.clockNs = clockNs;
  }

  boolean allowsOffload(InetSocketAddress target) {
    Long retryNs = retryTimesNs.get(target.getAddress());
    if (retryNs != null && clockNs.getAsLong() - retryNs < 0) {
      return false;
    }
    retryTimesNs.remove(target.getAddress());
    return isSupported;
  }

  /** Records that a burst to {@code target} failed, although its single datagrams did not. */
  void recordFailure(InetSocketAddress target) {
    if (retryTimesNs.size() == MAX_FAILED_HOSTS) {
      retryTimesNs.clear();
    }
    retryTimesNs.put(target.getAddress(), clockNs.getAsLong() + RETRY_INTERVAL_NS);
  }
}
