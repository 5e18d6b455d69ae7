package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Metrics;
import java.util.concurrent.atomic.AtomicLong;

/** The counters of completed log writes. */
final class WriteMetrics {
  private static final long SLOW_WRITE_NS = 2_000_000;

  private final AtomicLong writes;
  private final AtomicLong slowWrites;
  private final AtomicLong writtenBytes;
  private final AtomicLong writeNs;

  WriteMetrics(Metrics metrics) {
    writes = metrics.register("log_writes_total");
    slowWrites = metrics.register("log_slow_writes_total");
    writtenBytes = metrics.register("log_written_bytes_total");
    writeNs = metrics.register("log_write_nanoseconds_total");
  }

  void recordWrite(int bytes, long durationNs) {
    writes.incrementAndGet();
    writtenBytes.addAndGet(bytes);
    writeNs.addAndGet(durationNs);
    if (durationNs >= SLOW_WRITE_NS) {
      slowWrites.incrementAndGet();
    }
  }
}
