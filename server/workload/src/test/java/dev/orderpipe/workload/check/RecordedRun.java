package dev.orderpipe.workload.check;

import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.History;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A history from the {@link ReferenceCluster}, which a test may corrupt before it is checked. */
final class RecordedRun {
  static final int REQUEST_COUNT = 10_000;

  /** The requests of one round are concurrent, and are applied gateway by gateway. */
  static final int ROUND_SIZE = 200;

  private static final int ACCOUNT_COUNT = 30;
  private static final Traffic TRAFFIC =
      Traffic.STANDARD.withMix(new RequestMix(48, 42, 2, 8, 100, 2000));

  final Answer[] answers = new Answer[REQUEST_COUNT];
  final ReferenceCluster cluster;
  final History history = new History(REQUEST_COUNT, 4 * ROUND_SIZE);
  final Workload workload;
  final HistoryChecker checker;
  private final Map<Long, Integer> tradingDaysByKey = new HashMap<>();

  RecordedRun(long seed, int partitionCount, long maxOpenOrders) {
    this(seed, partitionCount, maxOpenOrders, TRAFFIC);
  }

  RecordedRun(long seed, int partitionCount, long maxOpenOrders, Traffic traffic) {
    workload = new Workload(seed, traffic, new Range(1, 4), new Range(1, ACCOUNT_COUNT));
    ClusterRules rules = new ClusterRules(partitionCount, ACCOUNT_COUNT, maxOpenOrders);
    cluster = new ReferenceCluster(workload, rules);
    checker = new HistoryChecker(workload, rules, history);
    for (int account = 1; account <= ACCOUNT_COUNT; account++) {
      checker.setInitialState(account, 1, cluster.getTradingDay(), cluster.queryAccount(account));
    }
  }

  GeneratedRequest getRequest(int number) {
    return new GeneratedRequest(workload).moveTo(number);
  }

  int getTradingDay(int number) {
    return tradingDaysByKey.computeIfAbsent(
        getRequest(number).getKey(), _ -> cluster.getTradingDay());
  }

  Answer submit(int number) {
    return cluster.submit(getRequest(number), getTradingDay(number), false);
  }

  Answer resubmit(int number) {
    return cluster.submit(getRequest(number), getTradingDay(number), true);
  }

  void recordAnswers(IntFunction<Answer> gateway) {
    Comparator<Integer> byRound = Comparator.comparingInt(number -> number / ROUND_SIZE);
    IntStream.range(0, REQUEST_COUNT)
        .boxed()
        .sorted(byRound.thenComparingInt(number -> getRequest(number).getGatewayId()))
        .forEach(number -> answers[number] = gateway.apply(number));
  }

  int findNumber(IntPredicate condition) {
    return IntStream.range(0, REQUEST_COUNT).filter(condition).findFirst().orElseThrow();
  }

  CheckSummary checkHistory() {
    for (int number = 0; number < history.getRequestCount(); number++) {
      history.reserveNumbers((number / ROUND_SIZE + 1L) * ROUND_SIZE);
      history.recordAnswer(number, answers[number]);
      checker.collectAnswers((_, _) -> {});
      checker.checkCollectedAnswers();
    }
    RefusalSample refusals = checker.getRefusalSample();
    for (int index = 0; index < refusals.size(); index++) {
      int number = (int) refusals.getNumber(index);
      checker.checkRefusal(
          number, cluster.queryDecision(getRequest(number), refusals.getTradingDay(index)));
    }
    int day = cluster.getTradingDay();
    for (int account = 1; account <= ACCOUNT_COUNT; account++) {
      checker.checkFinalState(account, day, day, cluster.queryAccount(account));
    }
    return checker.finishCheck();
  }
}
