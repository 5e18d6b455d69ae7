package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.system.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Measures synchronous log writes while three replicas flush a run to the same device, for several
 * intervals between the flushes' syncs. The argument is an empty directory.
 */
public final class SyncIntervalBenchmark {
  private static final int REPLICA_COUNT = 3;
  private static final int ROUND_COUNT = 10;
  private static final int FILE_BYTES = 32 << 20;
  private static final int LOG_WRITE_BYTES = 8 << 10;

  private final Disk disk;
  private final ExecutorService executor;
  private final byte[] chunk = new byte[32 << 10];

  private SyncIntervalBenchmark(Disk disk, ExecutorService executor) {
    this.disk = disk;
    this.executor = executor;
    new SplittableRandom().nextBytes(chunk);
  }

  public static void main(String[] arguments) throws IOException {
    try (FileDisk disk = new FileDisk(Path.of(arguments[0]));
        ExecutorService executor = Executors.newFixedThreadPool(REPLICA_COUNT)) {
      SyncIntervalBenchmark benchmark = new SyncIntervalBenchmark(disk, executor);
      benchmark.writeFile("log", FILE_BYTES);
      for (int intervalBytes : new int[] {FILE_BYTES, 4 << 20, 1 << 20, 256 << 10, 64 << 10}) {
        benchmark.measureLogWrites(intervalBytes);
      }
    }
  }

  private void measureLogWrites(int intervalBytes) throws IOException {
    Histogram writeUs = new Histogram(2);
    long flushNs = 0;
    try (DiskFile log = disk.open("log", Disk.Mode.WRITE_SYNCHRONOUS)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        flushNs += runRound(log, intervalBytes, writeUs);
      }
    }
    System.out.printf(
        "sync_interval_kib=%d flush_ms=%d log_p50_us=%d p99_us=%d p999_us=%d max_us=%d%n",
        intervalBytes >> 10,
        flushNs / ROUND_COUNT / 1_000_000,
        writeUs.getValueAtPercentile(50),
        writeUs.getValueAtPercentile(99),
        writeUs.getValueAtPercentile(99.9),
        writeUs.getMaxValue());
  }

  /** Returns the duration of the flushes. */
  private long runRound(DiskFile log, int intervalBytes, Histogram writeUs) throws IOException {
    long startNs = System.nanoTime();
    List<Future<String>> flushes =
        IntStream.range(0, REPLICA_COUNT)
            .mapToObj(replica -> executor.submit(() -> writeFile("run-" + replica, intervalBytes)))
            .toList();
    while (!flushes.stream().allMatch(Future::isDone)) {
      long writeStartNs = System.nanoTime();
      log.write(writeUs.getTotalCount() * LOG_WRITE_BYTES % FILE_BYTES, chunk, 0, LOG_WRITE_BYTES);
      writeUs.recordValue((System.nanoTime() - writeStartNs) / 1000);
    }
    long durationNs = System.nanoTime() - startNs;
    for (Future<String> flush : flushes) {
      disk.delete(flush.resultNow());
    }
    return durationNs;
  }

  private String writeFile(String name, int intervalBytes) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.WRITE)) {
      for (int position = 0; position < FILE_BYTES; position += chunk.length) {
        file.write(position, chunk, 0, chunk.length);
        if ((position + chunk.length) % intervalBytes == 0) {
          file.sync();
        }
      }
    }
    return name;
  }
}
