package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/**
 * Times the growth, the snapshots and the load of a table with rows like those of open orders. The
 * arguments are an empty directory and the number of rows.
 */
public final class TableBenchmark implements Agent {
  private static final int[] COLUMN_BITS = {62, 32, 50, 28, 32, 22, 10, 0, 0};

  /** The rows replaced before each snapshot, at random positions, in percent. */
  private static final int[] CHANGED_PERCENTS = {0, 0, 1, 1, 1, 10, 10, 1, 1};

  private static final long INSERTION_INTERVAL_NS = 500;
  private static final int BATCH_SIZE = 256;

  private final SplittableRandom random = new SplittableRandom();
  private final long[] columns = new long[COLUMN_BITS.length];
  private final SystemEnvironment environment;
  private final TableSet tables;
  private final LongTable table;
  private boolean isGrowing = true;

  private TableBenchmark(SystemEnvironment environment, FileStore store) {
    this.environment = environment;
    tables = new TableSet(environment, store);
    table = tables.createTable(2, COLUMN_BITS.length);
  }

  public static void main(String[] arguments) throws IOException {
    try (FileDisk disk = new FileDisk(Path.of(arguments[0]));
        SystemEnvironment environment = new SystemEnvironment()) {
      FileStore store = new FileStore(disk);
      TableBenchmark source = new TableBenchmark(environment, store);
      List<StoredFile> snapshot = source.writeSnapshots(Integer.parseInt(arguments[1]));
      long startNs = System.nanoTime();
      TableSet loaded = new TableBenchmark(environment, store).tables;
      loaded.load(snapshot);
      System.out.printf("load_ms=%d%n", (System.nanoTime() - startNs) / 1_000_000);
      Invariants.check(
          loaded.getContentHash() == source.tables.getContentHash(), "a load restores the hash");
    }
  }

  /** Reports work while the table grows, so that the environment does not block. */
  @Override
  public int doWork(long nowNs) {
    return isGrowing ? 1 : 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  private List<StoredFile> writeSnapshots(int rowCount) {
    growTable(rowCount);
    List<StoredFile> snapshot = List.of();
    for (int percent : CHANGED_PERCENTS) {
      for (int i = 0; i < rowCount / 100 * percent; i++) {
        table.removeRow(random.nextInt(rowCount));
        insertRow();
      }
      long startNs = System.nanoTime();
      snapshot = writeSnapshot();
      System.out.printf(
          "changed_percent=%d write_ms=%d written_mb=%d file_count=%d total_mb=%d%n",
          percent,
          (System.nanoTime() - startNs) / 1_000_000,
          snapshot.getLast().length() / 1_000_000,
          snapshot.size(),
          snapshot.stream().mapToLong(StoredFile::length).sum() / 1_000_000);
    }
    return snapshot;
  }

  /** Inserts 2,000,000 rows per second, and prints the durations of the insertions. */
  private void growTable(int rowCount) {
    Histogram durationsNs = new Histogram(2);
    long startNs = System.nanoTime();
    while (table.size() < rowCount) {
      while (System.nanoTime() - startNs < table.size() * INSERTION_INTERVAL_NS) {
        Thread.onSpinWait();
      }
      for (int i = 0; i < BATCH_SIZE; i++) {
        long insertionStartNs = System.nanoTime();
        insertRow();
        durationsNs.recordValue(System.nanoTime() - insertionStartNs);
      }
      tables.replenishSpareMemory();
      environment.runCycle(this);
    }
    isGrowing = false;
    System.out.printf(
        "insert_p50_ns=%d insert_p9999_us=%d insert_max_us=%d inserts_over_200_us=%d"
            + " resident_bytes_per_row=%d%n",
        durationsNs.getValueAtPercentile(50),
        durationsNs.getValueAtPercentile(99.99) / 1000,
        durationsNs.getMaxValue() / 1000,
        durationsNs.getCountBetweenValues(200_000, durationsNs.getMaxValue()),
        tables.computeResidentBytes() / rowCount);
  }

  private void insertRow() {
    for (int column = 0; column < columns.length; column++) {
      columns[column] = random.nextLong(1L << COLUMN_BITS[column]);
    }
    columns[0] |= 1;
    table.insertRow(columns);
  }

  private List<StoredFile> writeSnapshot() {
    CompletableFuture<List<StoredFile>> result = new CompletableFuture<>();
    tables.writeSnapshot(result::complete, result::completeExceptionally);
    while (!result.isDone()) {
      environment.runCycle(this);
    }
    return result.join();
  }
}
