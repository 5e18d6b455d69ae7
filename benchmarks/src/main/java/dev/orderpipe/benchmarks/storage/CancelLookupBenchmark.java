package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowPrefetcher;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.index.LookupBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/**
 * Compares two ways to find a cancel's order in memory; see journal/open-orders.md. The arguments
 * are an empty directory, {@code always} or {@code after-miss}, and the number of open orders.
 *
 * <p>With {@code always} every order is stored by key. With {@code after-miss} the request index
 * finds a recent order, whose row is in a ring, and only the orders that outlive the ring are
 * stored by key.
 */
public final class CancelLookupBenchmark {
  private static final int ORDERS_PER_BATCH = 100;
  private static final int MEASURED_ORDER_COUNT = 3_000_000;
  private static final int COLUMN_COUNT = 5;
  private static final int RING_ROWS = 1 << 18;

  private final long[] ring = new long[RING_ROWS * COLUMN_COUNT];
  private final LongTable table;
  private final RowPrefetcher insertPrefetcher;
  private final RowPrefetcher findPrefetcher;
  private final int recentCount;
  private final long lifetime;

  private CancelLookupBenchmark(LongTable table, int recentCount, long lifetime) {
    this.table = table;
    this.recentCount = recentCount;
    this.lifetime = lifetime;
    insertPrefetcher = new RowPrefetcher(table, RowPrefetcher.Operation.INSERT);
    findPrefetcher = new RowPrefetcher(table, RowPrefetcher.Operation.FIND);
  }

  public static void main(String[] arguments) throws IOException {
    int recentCount =
        switch (arguments[1]) {
          case "always" -> 0;
          case "after-miss" -> RING_ROWS;
          default -> throw new IllegalArgumentException("unknown design " + arguments[1]);
        };
    try (FileDisk disk = new FileDisk(Path.of(arguments[0]));
        SystemEnvironment environment = new SystemEnvironment()) {
      FileStore store = new FileStore(disk);
      LongTable table = new TableSet(environment, store).createTable(COLUMN_COUNT);
      new CancelLookupBenchmark(table, recentCount, Long.parseLong(arguments[2]))
          .runBatches(
              new IndexDriver(environment, store, StorageSettings.createDefault(Long.MAX_VALUE)));
    }
  }

  private void runBatches(IndexDriver driver) throws IOException {
    IndexTraffic traffic = new IndexTraffic();
    Histogram indexNs = new Histogram(3);
    Histogram tableNs = new Histogram(3);
    // A search that misses the recent entries is counted as free, which favours after-miss.
    int recentLookupCount = lifetime < recentCount ? ORDERS_PER_BATCH : 0;
    for (long first = 1; first < lifetime + MEASURED_ORDER_COUNT; first += ORDERS_PER_BATCH) {
      LookupBatch batch = traffic.createBatch(2 * ORDERS_PER_BATCH, recentLookupCount, 0);
      long startNs = driver.getNowNs();
      driver.applyBatch(traffic, batch);
      long middleNs = driver.getNowNs();
      applyOrdersAndCancels(first);
      if (first > lifetime) {
        indexNs.recordValue(middleNs - startNs);
        tableNs.recordValue(driver.getNowNs() - middleNs);
      }
    }
    System.out.printf(
        "median_index_ns=%d median_table_ns=%d%n",
        indexNs.getValueAtPercentile(50) / (2 * ORDERS_PER_BATCH),
        tableNs.getValueAtPercentile(50) / (2 * ORDERS_PER_BATCH));
  }

  /** An order's number is its key, which the table hashes. */
  private void applyOrdersAndCancels(long first) {
    for (long order = first; order < first + ORDERS_PER_BATCH && lifetime >= recentCount; order++) {
      insertPrefetcher.addKey(order - recentCount);
      findPrefetcher.addKey(order - lifetime);
    }
    insertPrefetcher.prefetchRows();
    findPrefetcher.prefetchRows();
    for (long order = first; order < first + ORDERS_PER_BATCH; order++) {
      addOrder(order);
      if (order > lifetime) {
        cancelOrder(order - lifetime);
      }
    }
  }

  private void addOrder(long order) {
    long keyedOrder = order;
    if (recentCount > 0) {
      keyedOrder = ring[getRingOffset(order)];
      Arrays.fill(ring, getRingOffset(order), getRingOffset(order) + COLUMN_COUNT, order);
    }
    if (keyedOrder != 0) {
      int row = table.insertRow(keyedOrder);
      for (int column = 0; column < COLUMN_COUNT; column++) {
        table.addToValue(row, column, keyedOrder);
      }
    }
  }

  private void cancelOrder(long order) {
    if (lifetime < recentCount) {
      Invariants.check(ring[getRingOffset(order)] == order, "the ring holds a recent order");
      ring[getRingOffset(order)] = 0;
    } else {
      int row = table.findRow(order);
      Invariants.check(table.getValue(row, 0) == order, "the table holds an older order");
      table.removeRow(row);
    }
  }

  private static int getRingOffset(long order) {
    return (int) (order & (RING_ROWS - 1)) * COLUMN_COUNT;
  }
}
