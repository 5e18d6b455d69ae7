package dev.orderpipe.benchmarks.gateway;

import dev.orderpipe.client.ClusterAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Prints the latency of each run of {@code benchmarks/run-gateway}, and of its warm-up. */
public record FrontEndBenchmark(
    Path directory, String gatewayCores, int warmUpSeconds, int measuredSeconds) {
  private static final int LIBRARY_GATEWAY_ID = 2;
  private static final int FUNDING_GATEWAY_ID = 3;
  private static final String LAUNCHER = "./orderpipe";
  private static final String CLIENT_NAME = "benchmark";

  private enum Api {
    LIBRARY,
    FIX,
    QUICKFIX,
    HTTP
  }

  private record Run(Api api, int rate, String launcher) {
    static Run parse(String text) {
      String[] parts = text.split(":", 3);
      return new Run(
          Api.valueOf(parts[0].toUpperCase(Locale.ROOT)),
          Integer.parseInt(parts[1]),
          parts.length > 2 ? parts[2] : LAUNCHER);
    }
  }

  /** Takes the record's components, and then the runs. */
  public static void main(String[] arguments) throws Exception {
    var benchmark =
        new FrontEndBenchmark(
            Path.of(arguments[0]),
            arguments[1],
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
    List<List<Run>> groups =
        Stream.of(arguments)
            .skip(4)
            .map(text -> Stream.of(text.split("\\+", -1)).map(Run::parse).toList())
            .toList();
    benchmark.fundAccounts();
    for (List<Run> group : groups) {
      benchmark.measureConcurrently(group);
    }
  }

  /** Uses the launcher, because another build's cluster may have another wire format. */
  private void fundAccounts() throws IOException, InterruptedException {
    List<String> lines =
        new ArrayList<>(
            List.of("time_us,gateway,type,account,id,symbol,side,quantity,price,amount,order_id"));
    for (int account = 1; account <= TestRequest.ACCOUNT_COUNT; account++) {
      lines.add("0," + FUNDING_GATEWAY_ID + ",deposit," + account + ",funds,,,,,1000000,");
    }
    Path file = Files.write(directory.resolve("funds.csv"), lines);
    Process replay =
        new ProcessBuilder(
                LAUNCHER,
                "replay",
                directory.toString(),
                file.toString(),
                "--output=" + directory.resolve("funded.csv"))
            .inheritIO()
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (replay.waitFor() != 0) {
      throw new IOException("cannot replay " + file);
    }
  }

  private void measureConcurrently(List<Run> runs) throws Exception {
    try (var gateway = new GatewayProcess(runs.getLast().launcher, directory, gatewayCores);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      for (var report :
          runs.stream().map(run -> threads.submit(() -> measureRun(run, gateway))).toList()) {
        System.out.print(report.get());
      }
    }
  }

  private String measureRun(Run run, GatewayProcess gateway) throws Exception {
    int endSecond = warmUpSeconds + measuredSeconds;
    LoadRun load = new LoadRun(run.rate, endSecond);
    try (Driver driver = createDriver(run.api, load::recordAcceptance)) {
      CompletableFuture<Duration> timeAfterWarmUp =
          CompletableFuture.supplyAsync(
              gateway::getProcessorTime,
              CompletableFuture.delayedExecutor(warmUpSeconds, TimeUnit.SECONDS));
      load.sendRequests(driver);
      Duration processorTime = gateway.getProcessorTime().minus(timeAfterWarmUp.join());
      load.awaitAnswers(driver);
      String label = "api=%s rate=%d launcher=%s".formatted(run.api, run.rate, run.launcher);
      return String.format(
              "%s phase=warm-up %s%n", label, load.createReport(0, warmUpSeconds).formatKeyValues())
          + String.format(
              Locale.ROOT,
              "%s phase=measured %s gateway_cores=%.2f%n",
              label,
              load.createReport(warmUpSeconds, endSecond).formatKeyValues(),
              processorTime.toMillis() / 1000.0 / measuredSeconds);
    }
  }

  private Driver createDriver(Api api, IntConsumer listener) throws Exception {
    String password = Files.readString(directory.resolve("password")).strip();
    return switch (api) {
      case LIBRARY ->
          new LibraryDriver(ClusterAccess.readGateway(directory, LIBRARY_GATEWAY_ID), listener);
      case FIX -> new FixDriver(GatewayProcess.FIX_PORT, CLIENT_NAME, password, listener);
      case QUICKFIX -> new QuickFixDriver(GatewayProcess.FIX_PORT, CLIENT_NAME, password, listener);
      case HTTP -> new HttpDriver(GatewayProcess.API_PORT, CLIENT_NAME, password, listener);
    };
  }
}
