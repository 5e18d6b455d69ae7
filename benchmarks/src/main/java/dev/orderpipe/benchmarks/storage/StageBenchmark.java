package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Times the order stage alone on the standard traffic, without a network. The arguments are an
 * empty directory, the rate per second, and the number of requests.
 */
public final class OrderStageBenchmark implements Agent {
  private static final int BATCH_SIZE = 100;
  private static final int REQUESTS_PER_REPORT = 4_000_000;

  private final SystemEnvironment environment;
  private final BatchApplier applier;
  private final long batchIntervalNs;
  private final LoggedTraffic traffic = new LoggedTraffic();
  private final Histogram batchNs = new Histogram(2);
  private BatchReader batch = traffic.createBatch(BATCH_SIZE);
  private boolean isWaitingForDisk;
  private long batchStartNs;

  private OrderStageBenchmark(SystemEnvironment environment, FileStore store, long rate)
      throws IOException {
    this.environment = environment;
    batchIntervalNs = BATCH_SIZE * 1_000_000_000L / rate;
    StorageSettings settings = StorageSettings.createDefault(Long.MAX_VALUE);
    applier =
        new BatchApplier(
            OrderStateMachine.load(environment, store, settings, List.of()),
            new StreamPosition(0, 0, 0, 0, 0),
            ApplyObserver.NONE);
  }

  public static void main(String[] arguments) throws IOException {
    long requestCount = Long.parseLong(arguments[2]);
    try (FileDisk disk = new FileDisk(Path.of(arguments[0]));
        SystemEnvironment environment = new SystemEnvironment()) {
      OrderStageBenchmark benchmark =
          new OrderStageBenchmark(environment, new FileStore(disk), Long.parseLong(arguments[1]));
      while (benchmark.applier.getSequence() < requestCount) {
        environment.runCycle(benchmark);
      }
      System.out.println(environment.getMetrics().getValues());
    }
  }

  @Override
  public int doWork(long nowNs) {
    if (!isWaitingForDisk) {
      if (nowNs < getNextDeadlineNs()) {
        return 0;
      }
      batchStartNs = nowNs;
    }
    try {
      isWaitingForDisk = !applier.tryApplyBatch(batch, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isWaitingForDisk) {
      return 0;
    }
    recordBatch(environment.getClock().getMonotonicNs() - batchStartNs);
    batch = traffic.createBatch(BATCH_SIZE);
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return isWaitingForDisk ? Long.MAX_VALUE : batchStartNs + batchIntervalNs;
  }

  private void recordBatch(long durationNs) {
    batchNs.recordValue(durationNs);
    if (applier.getSequence() % REQUESTS_PER_REPORT == 0) {
      System.out.printf(
          "requests=%d request_ns=%.0f batch_p50_us=%d p99_us=%d p999_us=%d max_us=%d%n",
          applier.getSequence(),
          batchNs.getMean() / BATCH_SIZE,
          batchNs.getValueAtPercentile(50) / 1000,
          batchNs.getValueAtPercentile(99) / 1000,
          batchNs.getValueAtPercentile(99.9) / 1000,
          batchNs.getMaxValue() / 1000);
      batchNs.reset();
    }
  }
}
