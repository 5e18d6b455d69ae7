package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps fully allocated segment files ready ahead of the writer, because a write that allocates
 * blocks also waits for the file system's journal. Recycles or deletes trimmed segments.
 */
final class SegmentFilePool implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFilePool.class);
  private static final int SPARE_COUNT = 2;

  /**
   * The last spare grows in step with the writer, by small writes that a log write hardly waits
   * for. See journal/log-storage.md.
   */
  private static final int MIN_FILL_BYTES = 256 << 10;

  private static final int MAX_FILL_BYTES = 512 << 10;

  private static final long RETRY_INTERVAL_NS = 200_000_000;

  private final NavigableMap<Long, DiskFile> openFiles = new TreeMap<>();
  private final NavigableSet<Long> segmentNumbers;
  private final Disk disk;
  private final StoreSettings settings;
  private final Worker worker;
  private final Metrics metrics;
  private final byte[] zeros;
  private @Nullable SpareSegment spare;
  private long writerNumber;
  private long preparedNumber;
  private long firstRequiredNumber;
  private long nowNs;
  private long retryNs;
  private boolean busy;
  private boolean failing;

  /** Blocks until the segment {@code writerNumber} is ready. */
  SegmentFilePool(Environment environment, Disk disk, StoreSettings settings, long writerNumber)
      throws IOException {
    this.disk = disk;
    this.settings = settings;
    this.writerNumber = writerNumber;
    worker = environment.createWorker("log-segments", Environment.Priority.LATENCY_CRITICAL);
    metrics = environment.getMetrics();
    segmentNumbers = SegmentNames.listNumbers(disk);
    zeros = new byte[Math.min(MAX_FILL_BYTES, settings.segmentBytes())];
    SpareSegment current = new SpareSegment(disk, writerNumber, settings.segmentBytes(), null);
    while (preparedNumber < writerNumber) {
      onExtended(current, current.extendFile(zeros, zeros.length));
    }
  }

  /** Moves the writer to {@code segmentNumber}; returns null while that segment is not ready. */
  @Nullable DiskFile acquireSegment(long segmentNumber) {
    DiskFile file = openFiles.get(segmentNumber);
    if (file != null) {
      writerNumber = segmentNumber;
    }
    return file;
  }

  /** Closes the segments before {@code segmentNumber}, whose writes have all completed. */
  void closeBefore(long segmentNumber) throws IOException {
    while (!openFiles.isEmpty() && openFiles.firstKey() < segmentNumber) {
      openFiles.pollFirstEntry().getValue().close();
    }
  }

  /** Permits the removal of the segments before {@code segmentNumber}. */
  void releaseBefore(long segmentNumber) {
    firstRequiredNumber = segmentNumber;
  }

  /** {@code writerOffset} is the writer's position in its segment. */
  void doWork(long nowNs, int writerOffset) {
    this.nowNs = nowNs;
    if (busy || nowNs < retryNs) {
      return;
    }
    long excessBytes =
        (long) segmentNumbers.size() * settings.segmentBytes() - settings.retentionBytes();
    boolean removable = segmentNumbers.first() < firstRequiredNumber;
    if (preparedNumber < writerNumber + SPARE_COUNT) {
      if (spare == null) {
        spare = createSpare(removable && (failing || excessBytes + settings.segmentBytes() > 0));
      }
      extendSpare(spare, writerOffset);
    }
    if (!busy && segmentNumbers.first() < firstRequiredNumber && excessBytes > 0) {
      deleteOldestSegment();
    }
  }

  @Override
  public void close() throws IOException {
    worker.close();
    closeBefore(Long.MAX_VALUE);
    if (spare != null) {
      spare.close();
    }
  }

  private SpareSegment createSpare(boolean recycle) {
    long number = preparedNumber + 1;
    Long recycledNumber =
        (segmentNumbers.add(number) || failing) && recycle ? segmentNumbers.pollFirst() : null;
    String event =
        recycledNumber == null ? "log_segments_allocated_total" : "log_segments_recycled_total";
    metrics.register(event).incrementAndGet();
    return new SpareSegment(disk, number, settings.segmentBytes(), recycledNumber);
  }

  private void extendSpare(SpareSegment segment, int writerOffset) {
    boolean paced = segment.getNumber() == writerNumber + SPARE_COUNT;
    long dueBytes = paced ? writerOffset - segment.getFilledBytes() : MAX_FILL_BYTES;
    if (dueBytes >= MIN_FILL_BYTES) {
      int length = (int) Math.min(dueBytes, zeros.length);
      busy = true;
      worker.submit(
          () -> segment.extendFile(zeros, length),
          file -> onExtended(segment, file),
          this::onFailure);
    }
  }

  private void deleteOldestSegment() {
    long number = segmentNumbers.removeFirst();
    metrics.register("log_segments_deleted_total").incrementAndGet();
    busy = true;
    worker.submit(
        () -> {
          disk.delete(SegmentNames.getName(number));
          return number;
        },
        _ -> onCompleted(),
        this::onFailure);
  }

  private void onExtended(SpareSegment segment, Optional<DiskFile> completeFile) {
    if (completeFile.isPresent()) {
      preparedNumber = segment.getNumber();
      openFiles.put(preparedNumber, completeFile.get());
      segmentNumbers.add(preparedNumber);
      spare = null;
    }
    onCompleted();
  }

  private void onCompleted() {
    busy = false;
    failing = false;
    metrics.register("log_disk_bytes").set((long) segmentNumbers.size() * settings.segmentBytes());
  }

  /** Nothing acknowledged depends on a spare segment, so a full disk only delays the writer. */
  private void onFailure(IOException failure) {
    if (!failing) {
      LOG.warn("Cannot allocate or delete a log segment; retrying: {}", failure.toString());
    }
    metrics.register("log_segment_failures_total").incrementAndGet();
    busy = false;
    failing = true;
    spare = null;
    retryNs = nowNs + RETRY_INTERVAL_NS;
  }
}
