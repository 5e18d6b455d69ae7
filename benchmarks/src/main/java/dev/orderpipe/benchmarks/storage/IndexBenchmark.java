package dev.orderpipe.benchmarks.storage;

import static dev.orderpipe.benchmarks.storage.IndexTraffic.BATCH_SIZE;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.index.LookupBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fills one request index, checks every result, and reports speed, memory, disk and load time. */
@Command(name = "IndexBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class IndexBenchmark implements Callable<Integer> {
  private static final int PHASE_COUNT = 10;
  private static final int IDS_PER_SNAPSHOT = 4_000_000;
  private static final int SAMPLED_ID_COUNT = 200_000;

  @Parameters(description = "An empty directory for the index files.")
  private Path directory = Path.of("");

  @Option(names = "--ids", description = "The number of IDs to insert.")
  private long idCount = 1_000_000_000;

  @Option(names = "--recent", description = "Lookups of recent IDs per 100 inserts.")
  private int recentCount = 45;

  @Option(names = "--old", description = "Lookups of IDs of any age per 100 inserts.")
  private int oldCount = 0;

  @Option(names = "--rate", description = "The maximum number of inserts per second.")
  private double rate = Double.POSITIVE_INFINITY;

  @Option(names = "--memory-cap", description = "The index memory cap in bytes.")
  private long memoryCapBytes = 3_000_000_000L;

  private final IndexTraffic traffic = new IndexTraffic(/* tableId= */ 1);

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new IndexBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (FileDisk disk = new FileDisk(directory);
        SystemEnvironment environment = new SystemEnvironment()) {
      IndexDriver driver =
          new IndexDriver(
              environment, new FileStore(disk), StorageSettings.createDefault(memoryCapBytes));
      for (int phase = 1; phase <= PHASE_COUNT; phase++) {
        insertIds(driver, idCount / PHASE_COUNT);
      }
      System.out.println(environment.getMetrics().getValues());
      measureSizeAndLoad(driver);
    }
    return 0;
  }

  private void insertIds(IndexDriver driver, long count) throws IOException {
    Histogram batchNs = new Histogram(2);
    long startNs = driver.getNowNs();
    for (long inserted = 0; inserted < count; inserted += BATCH_SIZE) {
      driver.waitUntil(startNs + (long) (inserted * 1e9 / rate));
      LookupBatch batch = traffic.createBatch(BATCH_SIZE, recentCount, oldCount);
      long batchStartNs = driver.getNowNs();
      driver.applyBatch(traffic, batch);
      if (traffic.getInsertedCount() % IDS_PER_SNAPSHOT == 0) {
        driver.startSnapshot();
      }
      batchNs.recordValue(driver.getNowNs() - batchStartNs);
    }
    System.out.printf(
        "ids=%d ids_per_s=%.0f batch_p50_us=%d p99_us=%d p999_us=%d max_us=%d%n",
        traffic.getInsertedCount(),
        count * 1e9 / (driver.getNowNs() - startNs),
        batchNs.getValueAtPercentile(50) / 1000,
        batchNs.getValueAtPercentile(99) / 1000,
        batchNs.getValueAtPercentile(99.9) / 1000,
        batchNs.getMaxValue() / 1000);
  }

  private void measureSizeAndLoad(IndexDriver driver) throws IOException {
    double insertedCount = (double) traffic.getInsertedCount();
    long diskBytes = driver.takeSnapshot().stream().mapToLong(StoredFile::length).sum();
    long peakResidentBytes = readPeakResidentBytes();
    long loadNs = driver.reloadIndex();
    long startNs = driver.getNowNs();
    for (int i = 0; i < SAMPLED_ID_COUNT; i += BATCH_SIZE) {
      driver.applyBatch(traffic, traffic.createBatch(0, 0, BATCH_SIZE));
    }
    System.out.printf(
        "peak_process_bytes_per_id=%.2f disk_bytes_per_id=%.2f load_s=%.2f"
            + " old_lookups_per_s=%.0f%n",
        peakResidentBytes / insertedCount,
        diskBytes / insertedCount,
        loadNs / 1e9,
        SAMPLED_ID_COUNT * 1e9 / (driver.getNowNs() - startNs));
  }

  private static long readPeakResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
