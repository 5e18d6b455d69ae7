package dev.orderpipe.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the free space of a disk on a worker, about once a second, and limits its file count.
 */
public final class DiskSpaceMonitor {
  public static final String SNAPSHOT_FILES_METRIC = "disk_snapshot_files";
  public static final String MAX_SNAPSHOT_FILES_METRIC = "disk_max_snapshot_files";

  private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Each file takes heap that no budget covers. */
  private static final long MAX_SNAPSHOT_FILES = 20_000;

  /** For sockets, jars and transfers. */
  private static final long RESERVED_DESCRIPTORS = 256;

  /** Covers the files of a merge that are not in a snapshot yet, and further cancels and fills. */
  private static final long DESCRIPTORS_PER_SNAPSHOT_FILE = 3;

  private final Disk disk;
  private final Metrics metrics;
  private final long minFreeBytes;
  private final Worker worker;
  private final AtomicLong freeBytes;
  private long nextMeasurementNs;
  private boolean measuring;
  private boolean low;
  private int fileCount;
  private boolean hasTooManyFiles;

  public DiskSpaceMonitor(Disk disk, long minFreeBytes, Worker worker, Metrics metrics) {
    this.disk = disk;
    this.minFreeBytes = minFreeBytes;
    this.worker = worker;
    this.metrics = metrics;
    freeBytes = metrics.register("disk_free_bytes");
  }

  /** Makes the next {@link #pollFreeSpace} measure, whatever the time. */
  public void expireMeasurement() {
    nextMeasurementNs = 0;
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

  /** Takes the file count of a replica's newest snapshot, whose files it keeps open. */
  public void setSnapshotFileCount(int count) {
    if (count == fileCount) {
      return;
    }
    fileCount = count;
    long maxCount =
        Math.min(
            MAX_SNAPSHOT_FILES,
            (disk.getMaxOpenFiles() - RESERVED_DESCRIPTORS) / DESCRIPTORS_PER_SNAPSHOT_FILE);
    metrics.register(SNAPSHOT_FILES_METRIC).set(count);
    metrics.register(MAX_SNAPSHOT_FILES_METRIC).set(maxCount);
    if (hasTooManyFiles != count > maxCount) {
      hasTooManyFiles = !hasTooManyFiles;
      LOG.warn(
          "The snapshot has {} files, and the maximum for new orders is {}. Closing trading days"
              + " frees files; this process may open {}",
          count,
          maxCount,
          disk.getMaxOpenFiles());
    }
  }

  /** Returns whether the free space is below {@code minFreeBytes}, or there are too many files. */
  public boolean isLow() {
    return low || hasTooManyFiles;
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
