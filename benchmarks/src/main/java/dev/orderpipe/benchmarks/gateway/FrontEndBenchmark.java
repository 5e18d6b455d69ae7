package dev.orderpipe.benchmarks.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/** Measures a gateway process, and checks every response. See benchmarks/run-gateway. */
public final class FrontEndBenchmark {
  private static final String CLIENT_NAME = "benchmark";
  private static final int FUNDING_THREAD_COUNT = 32;

  /** An argument of the form API:CONNECTIONS:RATE:CORES. */
  private record Run(String api, int connectionCount, int rate, int coreCount) {
    static Run parse(String text) {
      String[] parts = text.split(":", -1);
      if (parts.length != 4 || !List.of("fix", "http").contains(parts[0])) {
        throw new IllegalArgumentException("expected fix|http:CONNECTIONS:RATE:CORES: " + text);
      }
      return new Run(
          parts[0],
          Integer.parseInt(parts[1]),
          Integer.parseInt(parts[2]),
          Integer.parseInt(parts[3]));
    }
  }

  private final Path directory;
  private final int firstCore;
  private final int warmUpSeconds;
  private final int measuredSeconds;
  private final String password;
  private final String authorization;
  private int tradingDay;

  private FrontEndBenchmark(String[] arguments) throws IOException {
    directory = Path.of(arguments[0]);
    firstCore = Integer.parseInt(arguments[1]);
    warmUpSeconds = Integer.parseInt(arguments[2]);
    measuredSeconds = Integer.parseInt(arguments[3]);
    password = Files.readString(directory.resolve("password")).strip();
    authorization =
        "Basic "
            + Base64.getEncoder().encodeToString((CLIENT_NAME + ":" + password).getBytes(UTF_8));
  }

  /** The arguments are DIR FIRST_GATEWAY_CORE WARM_UP_SECONDS MEASURED_SECONDS RUN... */
  public static void main(String[] arguments) throws Exception {
    FrontEndBenchmark benchmark = new FrontEndBenchmark(arguments);
    List<Run> runs =
        List.of(arguments).subList(4, arguments.length).stream().map(Run::parse).toList();
    benchmark.fundAccounts(runs.stream().mapToInt(Run::connectionCount).max().orElse(0));
    for (Run run : runs) {
      benchmark.measureRun(run);
    }
  }

  /** Uses a gateway of its own. */
  private void fundAccounts(int count) throws Exception {
    try (var _ = new GatewayProcess(directory, firstCore, 4, "--fix-port=0");
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      List<Callable<String>> deposits = new ArrayList<>();
      for (int account = 1; account <= count; account++) {
        String body = "{\"account\":" + account + ",\"id\":\"D\",\"amount\":100000000}";
        deposits.add(() -> sendRequest(http, "deposits", body));
      }
      runTasks(deposits, FUNDING_THREAD_COUNT);
      Matcher day =
          Pattern.compile("\"trading_day\":(\\d+)").matcher(sendRequest(http, "accounts/1", ""));
      tradingDay = day.find() ? Integer.parseInt(day.group(1)) : 0;
    }
  }

  private String sendRequest(HttpClient http, String path, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + GatewayProcess.API_PORT + "/v1/" + path))
            .header("Authorization", authorization)
            .header("Content-Type", "application/json")
            .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(path + " returned " + response.body());
    }
    return response.body();
  }

  private void measureRun(Run run) throws Exception {
    int threadCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() - 2, 1, run.connectionCount);
    List<LoadThread> threads = new ArrayList<>();
    String idPrefix = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX) + "-";
    boolean isFix = run.api.equals("fix");
    // The clients are new, so that the gateway does not load the orders of earlier runs.
    Path clients = directory.resolve("clients");
    for (int account = 1; isFix && account <= run.connectionCount; account++) {
      Files.copy(
          clients.resolve(CLIENT_NAME + ".json"), clients.resolve(idPrefix + account + ".json"));
    }
    try (GatewayProcess gateway =
        new GatewayProcess(
            directory, firstCore, run.coreCount, "--fix-port=" + GatewayProcess.FIX_PORT)) {
      for (int account = 1; account <= run.connectionCount; account++) {
        if (account <= threadCount) {
          // An HTTP client spreads a busy account's requests over its connections.
          threads.add(new LoadThread(/* isUneven= */ isFix));
        }
        threads
            .get((account - 1) % threadCount)
            .addConnection(
                isFix
                    ? new FixConnection(idPrefix + account, account, idPrefix, password)
                    : new HttpLoadConnection(account, idPrefix, authorization, tradingDay));
      }
      for (LoadThread thread : threads) {
        thread.awaitLogons();
      }
      double coreLoad = sendLoad(run, threads, gateway);
      printResult(run, threads, coreLoad, gateway.readResidentMib());
    } finally {
      for (LoadThread thread : threads) {
        thread.close();
      }
    }
  }

  /** Returns the number of cores that the gateway used in the measured seconds. */
  private double sendLoad(Run run, List<LoadThread> threads, GatewayProcess gateway)
      throws Exception {
    long startNs = System.nanoTime();
    List<Callable<Double>> tasks = new ArrayList<>();
    tasks.add(
        () -> {
          Thread.sleep(Duration.ofSeconds(warmUpSeconds));
          Duration earlierTime = gateway.getProcessorTime();
          Thread.sleep(Duration.ofSeconds(measuredSeconds));
          return gateway.getProcessorTime().minus(earlierTime).toMillis()
              / 1000.0
              / measuredSeconds;
        });
    for (LoadThread thread : threads) {
      tasks.add(
          () -> {
            thread.sendLoad(
                (double) run.rate / threads.size(), startNs, warmUpSeconds, measuredSeconds);
            return 0.0;
          });
    }
    return runTasks(tasks, tasks.size()).getFirst();
  }

  private void printResult(Run run, List<LoadThread> threads, double coreLoad, long residentMib) {
    Histogram all = new Histogram(LoadThread.MAX_LATENCY_MICROS, 3);
    long worstP99 = 0;
    StringJoiner p99BySecond = new StringJoiner(" ", "p99 by second: ", "");
    for (int second = 0; second < measuredSeconds; second++) {
      Histogram latencies = new Histogram(LoadThread.MAX_LATENCY_MICROS, 3);
      for (LoadThread thread : threads) {
        latencies.add(thread.latencies.get(second));
      }
      worstP99 = Math.max(worstP99, latencies.getValueAtPercentile(99));
      p99BySecond.add(formatMillis(latencies.getValueAtPercentile(99)));
      all.add(latencies);
    }
    System.out.printf(
        "%s:%d:%d:%d accepted/s %d, not accepted %d, p50 %s, p99 %s, p99.9 %s, max %s, worst"
            + " second's p99 %s, cores %.2f, MiB %d%n",
        run.api,
        run.connectionCount,
        run.rate,
        run.coreCount,
        threads.stream().mapToLong(thread -> thread.acceptedCount).sum() / measuredSeconds,
        threads.stream().mapToLong(thread -> thread.otherResponseCount).sum(),
        formatMillis(all.getValueAtPercentile(50)),
        formatMillis(all.getValueAtPercentile(99)),
        formatMillis(all.getValueAtPercentile(99.9)),
        formatMillis(all.getMaxValue()),
        formatMillis(worstP99),
        coreLoad,
        residentMib);
    System.err.println(p99BySecond);
    threads.stream()
        .filter(thread -> thread.otherResponseCount > 0)
        .limit(1)
        .forEach(thread -> System.err.println(thread.otherResponse.replace('\001', '|')));
  }

  private static String formatMillis(long micros) {
    return micros >= LoadThread.MAX_LATENCY_MICROS ? "late" : "%.2f".formatted(micros / 1000.0);
  }

  private static <T> List<T> runTasks(List<Callable<T>> tasks, int threadCount) throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<T> results = new ArrayList<>();
      for (Future<T> result : executor.invokeAll(tasks)) {
        results.add(result.get());
      }
      return results;
    }
  }
}
