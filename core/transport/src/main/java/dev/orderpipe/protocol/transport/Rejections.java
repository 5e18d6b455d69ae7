package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Metrics;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts rejections. Logs only the first of each kind, so that bad input cannot fill the log. */
final class Rejections {
  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

  private final Map<Rejection, AtomicLong> counters = new EnumMap<>(Rejection.class);

  Rejections(Metrics metrics) {
    for (Rejection rejection : Rejection.values()) {
      counters.put(rejection, metrics.register(rejection.getMetricName()));
    }
  }

  void record(Rejection rejection, InetSocketAddress source) {
    if (Objects.requireNonNull(counters.get(rejection)).incrementAndGet() == 1) {
      LOG.info(
          "Dropped a datagram from {}: {}. {} counts further ones.",
          source,
          rejection.getCause(),
          rejection.getMetricName());
    }
  }
}
