package dev.orderpipe.benchmarks.client;

import com.sun.management.ThreadMXBean;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Sends dated deposits through both client APIs in a closed loop, and prints rate, latency, CPU time and
 * allocation. Its only argument is the directory of a running cluster, whose accounts it changes.
 */
public final class ClientApiBenchmark {
  private static final int[] OUTSTANDING_COUNTS = {4096, 64, 1};
  private static final long RUN_NS = TimeUnit.SECONDS.toNanos(3);
  private static final int ROUND_COUNT = 4;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Histogram latenciesNs = new Histogram(TimeUnit.MINUTES.toNanos(1), 2);
  private final Request request = new Request();
  private final StringBuilder id = new StringBuilder();
  private final long idPrefix = new SplittableRandom().nextInt(Integer.MAX_VALUE);
  private final ClusterAccess access;
  private final int outstandingCount;
  private long submittedCount;
  private long failedCount;
  private long startNs;
  private long startCpuNs;
  private long startAllocatedBytes;

  private ClientApiBenchmark(ClusterAccess access, int outstandingCount) {
    this.access = access;
    this.outstandingCount = outstandingCount;
  }

  public static void main(String[] args) throws IOException {
    ClusterAccess access = ClusterAccess.readGateway(Path.of(args[0]), 1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      System.out.println(round == 0 ? "warm-up" : "round " + round);
      for (int outstandingCount : OUTSTANDING_COUNTS) {
        new ClientApiBenchmark(access, outstandingCount).measureGateway();
        new ClientApiBenchmark(access, outstandingCount).measureGatewayClient();
      }
    }
  }

  private void measureGateway() throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment();
        Gateway gateway =
            new Gateway(environment, access, GatewaySettings.DEFAULT, this::recordResult)) {
      while (!gateway.finishConnect()) {
        environment.runCycle(gateway);
      }
      startMeasurement();
      while (isSending() || latenciesNs.getTotalCount() < submittedCount) {
        while (submittedCount - latenciesNs.getTotalCount() < outstandingCount && isSending()) {
          Reason refusal = gateway.submit(createDeposit(gateway.getTradingDay(0)), System.nanoTime());
          if (refusal != null) {
            throw new IOException("a request was refused as " + refusal);
          }
        }
        environment.runCycle(gateway);
      }
      printFigures("Gateway");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The permits account for every future.
  private void measureGatewayClient() throws IOException {
    Semaphore permits = new Semaphore(outstandingCount);
    try (GatewayClient client = GatewayClient.connect(access, GatewaySettings.DEFAULT)) {
      startMeasurement();
      while (isSending()) {
        permits.acquireUninterruptibly();
        long submitNs = System.nanoTime();
        client
            .submit(createDeposit(client.getTradingDay(0)))
            .thenAccept(
                result -> {
                  // The action runs on the submitting thread if the future is already complete.
                  synchronized (this) {
                    recordResult(submitNs, result);
                  }
                  permits.release();
                });
      }
      permits.acquireUninterruptibly(outstandingCount);
      printFigures("GatewayClient");
    }
  }

  private void startMeasurement() {
    startAllocatedBytes = THREADS.getTotalThreadAllocatedBytes();
    startCpuNs = readProcessCpuNs();
    startNs = System.nanoTime();
  }

  private static long readProcessCpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private boolean isSending() {
    return System.nanoTime() - startNs < RUN_NS;
  }

  private Request createDeposit(int tradingDay) {
    id.setLength(0);
    id.append(idPrefix).append('-').append(++submittedCount);
    return request.setDeposit(submittedCount % access.config().accountCount() + 1, id, 1).setTradingDay(tradingDay);
  }

  private void recordResult(long submitNs, Result result) {
    latenciesNs.recordValue(System.nanoTime() - submitNs);
    failedCount += result.getOutcome() == Outcome.ACCEPTED && !result.isDuplicate() ? 0 : 1;
  }

  private void printFigures(String api) {
    long allocatedBytes = THREADS.getTotalThreadAllocatedBytes() - startAllocatedBytes;
    System.out.printf(
        Locale.ROOT,
        "api=%s outstanding=%d rate=%.0f p50_us=%d p99_us=%d cpu_ns_per_request=%d"
            + " bytes_per_request=%.1f failed=%d%n",
        api,
        outstandingCount,
        submittedCount * 1e9 / (System.nanoTime() - startNs),
        TimeUnit.NANOSECONDS.toMicros(latenciesNs.getValueAtPercentile(50)),
        TimeUnit.NANOSECONDS.toMicros(latenciesNs.getValueAtPercentile(99)),
        (readProcessCpuNs() - startCpuNs) / submittedCount,
        (double) allocatedBytes / submittedCount,
        failedCount);
  }
}
