package dev.orderpipe.benchmarks.client;

import com.sun.management.ThreadMXBean;
import dev.orderpipe.client.AsciiText;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Measures the client library alone, in a closed loop against an {@link AcceptingPartition}, with
 * the orders and cancels of the standard traffic. The CPU time is that of the whole process without
 * the partition's thread, and includes the system calls. Its arguments are an {@link Api} and the
 * datagram size.
 */
public final class ClientApiBenchmark {
  private enum Api {
    GATEWAY_STRINGS,
    GATEWAY_BYTES,
    FUTURES
  }

  private record Content(
      boolean isOrder,
      long account,
      CharSequence id,
      CharSequence symbolOrOrderId,
      long quantity,
      long price) {}

  /** Fits the second-level cache, as the texts that a caller has just parsed do. */
  private static final int CONTENT_COUNT = 1 << 11;

  private static final int OUTSTANDING_COUNT = 4096;
  private static final int SUBMISSIONS_PER_CYCLE = 256;
  private static final int ROUND_COUNT = 5;
  private static final long ROUND_NS = TimeUnit.SECONDS.toNanos(2);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Request request = new Request();
  private final AtomicLong failedCount = new AtomicLong();
  private final Api api;
  private final Content[] contents;
  private final long partitionThreadId;
  private long submittedCount;
  private long answeredCount;

  private ClientApiBenchmark(Api api, long partitionThreadId) {
    this.api = api;
    this.partitionThreadId = partitionThreadId;
    Workload workload =
        new Workload(Long.MAX_VALUE, Traffic.STANDARD, new Range(1, 1), new Range(1, 60_000));
    contents =
        IntStream.range(0, CONTENT_COUNT)
            .mapToObj(index -> createContent(workload, 10_000_000L + index))
            .toArray(Content[]::new);
  }

  public static void main(String[] args) throws IOException {
    SystemEnvironment server = new SystemEnvironment();
    AcceptingPartition partition = new AcceptingPartition(server, Integer.parseInt(args[1]));
    Thread thread =
        Thread.ofPlatform().daemon().name("partition").start(() -> server.run(partition));
    Api api = Api.valueOf(args[0].toUpperCase(Locale.ROOT));
    ClientApiBenchmark benchmark = new ClientApiBenchmark(api, thread.threadId());
    if (api == Api.FUTURES) {
      benchmark.measureGatewayClient(partition.getAccess());
    } else {
      benchmark.measureGateway(partition.getAccess());
    }
  }

  private void measureGateway(ClusterAccess access) throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment();
        Gateway gateway =
            new Gateway(
                environment,
                access,
                GatewaySettings.DEFAULT,
                (_, result) -> {
                  answeredCount++;
                  checkResult(result);
                })) {
      while (!gateway.finishConnect()) {
        environment.runCycle(gateway);
      }
      measureRounds(
          () -> {
            for (int count = 0;
                count < SUBMISSIONS_PER_CYCLE && submittedCount - answeredCount < OUTSTANDING_COUNT;
                count++) {
              if (gateway.submit(createRequest(gateway.getTradingDay(0)), /* tag= */ 0) != null) {
                throw new IllegalStateException("a request was refused");
              }
            }
            environment.runCycle(gateway);
          });
    }
  }

  private void measureGatewayClient(ClusterAccess access) throws IOException {
    Semaphore permits = new Semaphore(OUTSTANDING_COUNT / SUBMISSIONS_PER_CYCLE);
    try (GatewayClient client = GatewayClient.connect(access, GatewaySettings.DEFAULT)) {
      measureRounds(
          () -> {
            permits.acquireUninterruptibly();
            for (int count = 1; count < SUBMISSIONS_PER_CYCLE; count++) {
              var _ =
                  client
                      .submit(createRequest(client.getTradingDay(0)))
                      .thenAccept(this::checkResult);
            }
            var _ = client.submit(createRequest(client.getTradingDay(0))).thenRun(permits::release);
          });
    }
  }

  /** The first round is the warm-up. */
  private void measureRounds(Runnable step) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startCount = submittedCount;
      long startBytes = readAllocatedBytes();
      long startCpuNs = readCpuNs();
      long startNs = System.nanoTime();
      while (System.nanoTime() - startNs < ROUND_NS) {
        step.run();
      }
      double count = (double) (submittedCount - startCount);
      System.out.printf(
          Locale.ROOT,
          "api=%s round=%d rate=%.0f cpu_ns_per_request=%.0f bytes_per_request=%.1f failed=%d%n",
          api,
          round,
          count * 1e9 / (System.nanoTime() - startNs),
          (readCpuNs() - startCpuNs) / count,
          (readAllocatedBytes() - startBytes) / count,
          failedCount.get());
    }
  }

  private long readCpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - THREADS.getThreadCpuTime(partitionThreadId);
  }

  private long readAllocatedBytes() {
    return THREADS.getTotalThreadAllocatedBytes()
        - THREADS.getThreadAllocatedBytes(partitionThreadId);
  }

  private void checkResult(Result result) {
    if (result.getReason() != Reason.OK) {
      failedCount.incrementAndGet();
    }
  }

  private Request createRequest(int tradingDay) {
    Content content = contents[(int) (submittedCount++ % CONTENT_COUNT)];
    return (content.isOrder
            ? request.setOrder(
                content.account,
                content.id,
                content.symbolOrOrderId,
                Side.BUY,
                content.quantity,
                content.price)
            : request.setCancel(content.account, content.id, content.symbolOrOrderId))
        .setTradingDay(tradingDay);
  }

  private Content createContent(Workload workload, long number) {
    GeneratedRequest source = new GeneratedRequest(workload).moveTo(number);
    boolean isOrder = source.getType() != RecordType.CANCEL;
    return new Content(
        isOrder,
        source.getAccount(),
        convertText(source.formatId()),
        convertText(
            isOrder
                ? source.getSymbol()
                : new RequestId(workload).moveTo(source.getOrderKey()).toString()),
        source.getQuantity(),
        source.getPrice());
  }

  private CharSequence convertText(String text) {
    return api == Api.GATEWAY_BYTES
        ? new AsciiText().wrap(text.getBytes(StandardCharsets.US_ASCII), 0, text.length())
        : text;
  }
}
