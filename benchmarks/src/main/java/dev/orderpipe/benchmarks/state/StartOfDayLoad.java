package dev.orderpipe.benchmarks.state;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.workload.generator.Brokerage;
import dev.orderpipe.workload.load.BulkRequests;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.GatewayLoop;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Loads a broker's state into a test cluster through the client library: named cash accounts with a
 * balance and two positions each, and two good-till-cancelled sells per five accounts. Every
 * request must be accepted. The accounts of {@code bench} are scattered among the others: a
 * fiftieth is named, for its brokerage traffic, and a fiftieth is numbered.
 */
@Command(name = "start-of-day", mixinStandardHelpOptions = true)
public final class StartOfDayLoad implements Callable<Integer> {
  private static final List<String> SYMBOLS =
      IntStream.range(0, 5000).mapToObj(index -> "S" + index).toList();
  private static final List<BigDecimal> QUANTITIES =
      IntStream.range(100, 2000).mapToObj(BigDecimal::valueOf).toList();

  /** Exceeds every account count, so multiplying by it permutes the accounts. */
  private static final long PRIME = 2_654_435_761L;

  /** Covers 30 ms at 500,000 requests/s, because snapshots delay the log's writes. */
  private static final int MAX_PENDING_REQUESTS_PER_THREAD = 16_384;

  /** Each step needs the previous one's requests to be applied. */
  private enum Step {
    ACCOUNTS,
    BALANCES,
    POSITIONS,
    ORDERS
  }

  @Parameters(description = "The cluster directory.")
  private Path directory = Path.of(".");

  @Option(names = "--threads", description = "Each has one gateway, from 1 on.")
  private int threadCount = 6;

  private int accountCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StartOfDayLoad()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(directory);
    accountCount = Math.toIntExact(cluster.readConfig().accountCount());
    GatewaySettings settings =
        GatewaySettings.DEFAULT
            .withRequestTimeout(Duration.ofSeconds(30))
            .withTestClusterOnly(true);
    List<GatewayLoop> loops = new ArrayList<>();
    try {
      for (int id = 1; id <= threadCount; id++) {
        loops.add(
            new GatewayLoop(
                cluster,
                new int[] {id},
                settings,
                GatewayGroup.DEFAULT_TICK,
                /* sharesSockets= */ true));
        loops.getLast().awaitConnection();
      }
      int tradingDay =
          loops.getFirst().getGateways().getFirstGateway().getTradingDay(/* partition= */ 0);
      long startNs = System.nanoTime();
      for (Step step : Step.values()) {
        for (int thread = 0; thread < threadCount; thread++) {
          startStep(step, thread, loops.get(thread), tradingDay);
        }
        loops.forEach(GatewayLoop::awaitBackgroundRun);
        System.out.printf(
            "load step=%s requests=%d elapsed_ms=%d%n",
            step, countRequests(step), (System.nanoTime() - startNs) / 1_000_000);
      }
    } finally {
      loops.forEach(GatewayLoop::close);
    }
    return 0;
  }

  /**
   * Returns the size of each of the two parts of {@code bench}. It gives a named account 4
   * positions.
   */
  private int countActiveAccounts() {
    return accountCount / 50;
  }

  private int countRequests(Step step) {
    int passiveCount = accountCount - 2 * countActiveAccounts();
    return switch (step) {
      case ACCOUNTS -> accountCount;
      case BALANCES -> passiveCount;
      case POSITIONS -> 2 * passiveCount;
      case ORDERS -> accountCount / 5 * 2;
    };
  }

  private void startStep(Step step, int thread, GatewayLoop loop, int tradingDay) {
    int count = (countRequests(step) - thread + threadCount - 1) / threadCount;
    Request request = new Request();
    loop.startInBackground(
        new BulkRequests(
                loop.getGateways(),
                () -> count,
                index ->
                    setContent(request, step, index * threadCount + thread)
                        .setTradingDay(tradingDay),
                (index, result) ->
                    Invariants.check(
                        result.getReason() == Reason.OK,
                        "a request of the load is accepted",
                        index,
                        result.getReason().code()))
            .setMaxPendingCount(MAX_PENDING_REQUESTS_PER_THREAD));
  }

  private Request setOpening(Request request, int number) {
    int numberedAccount = number - countActiveAccounts();
    return numberedAccount >= 1 && numberedAccount <= countActiveAccounts()
        ? request.setDeposit(numberedAccount, "open", Money.UNIT)
        : request.setOpenAccount(Brokerage.toAccountId(number), "open", AccountType.CASH);
  }

  /** The steps after the first visit the accounts in another order than that of their rows. */
  private Request setContent(Request request, Step step, int index) {
    int number = 2 * countActiveAccounts() + 1 + (step == Step.POSITIONS ? index / 2 : index);
    long account = Brokerage.toAccountId(number);
    int hash = Hashing.hash(number) >>> 1;
    return switch (step) {
      case ACCOUNTS -> setOpening(request, 1 + (int) (index * PRIME % accountCount));
      case BALANCES -> request.setBalance(account, "balance", hash % 100_000 * Money.UNIT);
      case POSITIONS ->
          request.setPosition(
              account,
              index % 2 == 0 ? "position-1" : "position-2",
              SYMBOLS.get((hash / 2 + index % 2) % SYMBOLS.size()),
              /* side= */ null,
              QUANTITIES.get(hash % QUANTITIES.size()));
      case ORDERS ->
          request
              .setOrder(
                  account,
                  "order",
                  SYMBOLS.get(hash / 2 % SYMBOLS.size()),
                  Side.SELL,
                  1 + hash % 100,
                  (1 + hash % 500) * Money.UNIT)
              .setTimeInForce(TimeInForce.GTC);
    };
  }
}
