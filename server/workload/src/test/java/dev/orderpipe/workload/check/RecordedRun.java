package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.workload.generator.BackOfficeMix;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.History;
import java.util.Comparator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A history from the {@link ReferenceCluster}, which a test may corrupt before it is checked. */
final class RecordedRun {
  static final int REQUEST_COUNT = 10_000;

  /** The requests of one round are concurrent, and are applied gateway by gateway. */
  static final int ROUND_SIZE = 200;

  static final int ACCOUNT_COUNT = 30;
  static final Traffic ALL_TYPES =
      Traffic.STANDARD
          .withMix(new RequestMix(42, 36, 2, 8, 100, 2000, new BackOfficeMix(8, 2, 2, 3)))
          .withUndatedPercent(30);
  private static final Traffic TRAFFIC =
      Traffic.STANDARD.withMix(new RequestMix(48, 42, 2, 8, 100, 2000));

  final Answer[] answers = new Answer[REQUEST_COUNT];
  final ReferenceCluster cluster;
  final History history = new History(REQUEST_COUNT, 4 * ROUND_SIZE);
  final Workload workload;
  final HistoryChecker checker;
  final RequestDays days;
  DecisionLookup lostDecisions = DecisionLookup.NONE;

  RecordedRun(long seed, int partitionCount, long maxOpenOrders) {
    this(seed, partitionCount, maxOpenOrders, TRAFFIC);
  }

  RecordedRun(long seed, int partitionCount, long maxOpenOrders, Traffic traffic) {
    this(
        seed,
        new ClusterRules(partitionCount, ACCOUNT_COUNT, maxOpenOrders),
        traffic,
        ACCOUNT_COUNT);
  }

  RecordedRun(long seed, ClusterRules rules, Traffic traffic, int fundedCount) {
    workload = new Workload(seed, traffic, new Range(1, 4), new Range(1, ACCOUNT_COUNT));
    days = new RequestDays(workload, REQUEST_COUNT);
    cluster = new ReferenceCluster(workload, days, rules, fundedCount);
    checker =
        new HistoryChecker(
            workload,
            days,
            history,
            rules,
            cluster.controls,
            (request, day) -> lostDecisions.findDecision(request, day));
    for (int account = 1; account <= ACCOUNT_COUNT; account++) {
      checker.setInitialState(
          account, cluster.takeQuerySequence(account), cluster.queryAccount(account));
    }
  }

  GeneratedRequest getRequest(int number) {
    return new GeneratedRequest(workload).moveTo(number);
  }

  /** Dates the request on the current day, unless its ID has a day. */
  int assignTradingDay(int number) {
    days.assignDays(getRequest(number), cluster.getTradingDay());
    return days.getTradingDay(getRequest(number));
  }

  Answer submit(int number) {
    return cluster.submit(getRequest(number), assignTradingDay(number), false);
  }

  Answer resubmit(int number) {
    return cluster.submit(getRequest(number), assignTradingDay(number), true);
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
    checker.updateMap(cluster.map);
    for (int number = 0; number < history.getRequestCount(); number++) {
      history.reserveNumbers((number / ROUND_SIZE + 1L) * ROUND_SIZE);
      history.recordAnswer(number, answers[number]);
      checker.collectAnswers((_, _) -> {});
      checker.checkCollectedAnswers();
    }
    RefusalSample refusals = checker.getRefusalSample();
    for (int index = 0; index < refusals.size(); index++) {
      int number = (int) refusals.getNumber(index);
      checker.checkRefusal(number, cluster.queryDecision(getRequest(number)));
    }
    FinalStateAudit audit = checker.createFinalAudit();
    for (int account = 1; account <= ACCOUNT_COUNT; account++) {
      audit.checkAccount(
          account, cluster.takeQuerySequence(account), cluster.queryAccount(account));
    }
    assertThat(audit.tryFinishAudit()).isTrue();
    return checker.finishCheck();
  }
}
