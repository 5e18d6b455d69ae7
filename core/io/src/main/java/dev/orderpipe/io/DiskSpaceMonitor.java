package dev.orderpipe.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the free space of a disk on a worker, about once a second. */
public final class DiskSpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final Disk disk;
  private final long minFreeBytes;
  private final Worker worker;
  private final AtomicLong freeBytes;
  private long nextMeasurementNs;
  private boolean measuring;
  private boolean low;

  public DiskSpaceMonitor(Disk disk, long minFreeBytes, Worker worker, Metrics metrics) {
    this.disk = disk;
    this.minFreeBytes = minFreeBytes;
    this.worker = worker;
    freeBytes = metrics.register("disk_free_bytes");
  }

  /** Starts a measurement if one is due. */
  public void pollFreeSpace(long nowNs) {
    if (measuring || nowNs < nextMeasurementNs) {
      return;
    }
    measuring = true;
    nextMeasurementNs = nowNs + INTERVAL_NS;
    worker.submit(
        disk::getFreeBytes,
        this::onMeasurement,
        failure -> {
          measuring = false;
          LOG.warn("Cannot measure the free disk space: {}", failure.toString());
        });
  }

  /** Returns whether the latest measurement was below {@code minFreeBytes}. */
  public boolean isLow() {
    return low;
  }

  private void onMeasurement(long measuredBytes) {
    measuring = false;
    freeBytes.set(measuredBytes);
    if (low != (measuredBytes < minFreeBytes)) {
      low = !low;
      LOG.warn("The disk has {} free bytes, and the minimum is {}", measuredBytes, minFreeBytes);
    }
  }
}
