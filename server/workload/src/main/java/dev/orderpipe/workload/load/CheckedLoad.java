package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.workload.check.ClusterRules;
import dev.orderpipe.workload.check.ControlLog;
import dev.orderpipe.workload.check.DecisionLookup;
import dev.orderpipe.workload.check.FinalStateAudit;
import dev.orderpipe.workload.check.HistoryChecker;
import dev.orderpipe.workload.check.RefusalSample;
import dev.orderpipe.workload.generator.Brokerage;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.latency.PartitionSeries;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.send.GatewayGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects a run to its checker: the requests before and after it, and the answers during it. */
final class CheckedLoad {
  /** A shorter run is checked while it runs, so that it stops at the first wrong answer. */
  private static final long MIN_DEFERRED_REQUESTS = 1_000_000;

  private final LoadState state;

  /**
   * Whether the checker waits for the last answer, so that it takes no CPU time from the cluster.
   */
  private final boolean defersCheck;

  private final Range accounts;
  private final HistoryChecker checker;
  private final FinalStateAudit finalStates;
  private final LatencyRecorder latencies;
  private final PartitionSeries partitionSeries;

  /** For the gateway that sends only cold retries, whose latency is reported apart. */
  private final @Nullable LatencyRecorder coldLatencies;

  private final GeneratedRequest timedRequest;
  private final RequestFactory factory;
  private final Supplier<PartitionMap> maps;
  private final HistoryChecker.AnswerListener latencyListener = this::recordLatency;

  /** {@code maps} returns the newest map of all gateways, whose partitions {@code controls} has. */
  CheckedLoad(
      LoadState state,
      ClusterConfig config,
      LatencyRecorder latencies,
      Supplier<PartitionMap> maps,
      List<ControlLog> controls,
      DecisionLookup lostDecisions) {
    this.state = state;
    this.maps = maps;
    this.latencies = latencies;
    partitionSeries = latencies.createPartitionSeries();
    coldLatencies = state.workload().getColdGatewayId() == 0 ? null : latencies.createEmptyCopy();
    timedRequest = new GeneratedRequest(state.workload());
    defersCheck =
        state.history().holdsAllRequests()
            && state.history().getRequestCount() >= MIN_DEFERRED_REQUESTS;
    accounts = state.workload().getAccounts();
    factory = new RequestFactory(state.workload(), state.days());
    ClusterRules rules =
        new ClusterRules(
            config.getPartitionMap().getInitialCount(),
            config.accountCount(),
            config.limits().maxOpenOrders());
    checker =
        new HistoryChecker(
            state.workload(), state.days(), state.history(), rules, controls, lostDecisions);
    checker.updateMap(config.getPartitionMap());
    finalStates = checker.createFinalAudit();
  }

  void useExecutors(Executor forValues, Executor forModel) {
    checker.useExecutors(forValues, forModel);
  }

  void disableModel() {
    checker.disableModel();
  }

  void setMemoryLimit(int partition, long maxOpenOrders) {
    checker.setMemoryLimit(partition, maxOpenOrders);
  }

  /** Returns the consecutive steps that fund the accounts and tell the checker their state. */
  List<BulkRequests> createSetup(GatewayGroup gateways) {
    return List.of(
        new BulkRequests(
            gateways,
            () -> 1,
            _ -> createSeedQuery(),
            (_, result) -> {
              checkSeedIsUnused(result);
              state.days().assignFirstDay(gateways.findCurrentDay(accounts.first()));
            }),
        new BulkRequests(gateways, () -> 1, _ -> factory.createSeedMarker(), (_, _) -> {}),
        createFunding(gateways),
        sendPerAccount(
            gateways,
            factory::createAccountQuery,
            (result, account) -> {
              checker.updateMap(maps.get());
              checker.setInitialState(account, result.getSequence(), toSnapshot(result));
            }));
  }

  /**
   * Times a bounded number of new answers, and returns that number. Checks them now or with the
   * last.
   */
  int checkAnswers(GatewayGroup gateways) {
    int count = checker.collectAnswers(latencyListener);
    if (count > 0) {
      Gateway gateway = gateways.getFirstGateway();
      int partitionCount = gateway.getPartitionCount();
      checker.updateMap(maps.get());
      for (int partition = 0; partition < partitionCount; partition++) {
        observeLimits(gateway, partition);
      }
    }
    if (!defersCheck || checker.hasCollectedAllAnswers()) {
      checker.checkCollectedAnswers();
    }
    return count;
  }

  /** Returns the steps that compare the cluster with the model once the history is complete. */
  List<BulkRequests> createAudit(GatewayGroup gateways) {
    RefusalSample refusals = checker.getRefusalSample();
    GeneratedRequest refused = new GeneratedRequest(state.workload());
    IntFunction<Request> refusalQueries =
        index -> factory.createDecisionQuery(refused.moveTo(refusals.getNumber(index)));
    return List.of(
        new BulkRequests(
            gateways,
            refusals::size,
            refusalQueries,
            (index, result) ->
                checker.checkRefusal(refusals.getNumber((int) index), result.getReason())),
        sendPerAccount(
            gateways,
            factory::createAccountQuery,
            (result, account) -> {
              if (checker.usesModel()) {
                checker.updateMap(maps.get());
                finalStates.checkAccount(account, result.getSequence(), toSnapshot(result));
              }
            }));
  }

  /** Returns false until the control logs are known through the last answer of the audit. */
  boolean tryFinishAudit() {
    return finalStates.tryFinishAudit();
  }

  boolean hasCollectedAllAnswers() {
    return checker.hasCollectedAllAnswers();
  }

  LoadResult finishRun() {
    return new LoadResult(
        latencies.finishReport(),
        coldLatencies == null ? null : coldLatencies.finishReport(),
        partitionSeries,
        checker.finishCheck());
  }

  private void observeLimits(Gateway gateway, int partition) {
    if (gateway.getOpenOrderLimit(partition) > 0) {
      checker.observeOpenOrderLimit(partition, gateway.getOpenOrderLimit(partition));
    }
    if (gateway.getUndatedIdLimit(partition) > 0) {
      checker.observeUndatedIdLimit(partition, gateway.getUndatedIdLimit(partition));
    }
  }

  private BulkRequests createFunding(GatewayGroup gateways) {
    Brokerage brokerage = state.workload().getBrokerage();
    if (brokerage == null) {
      return sendPerAccount(gateways, factory::createFunding, CheckedLoad::checkFunding);
    }
    BrokerageSetup setup = new BrokerageSetup(brokerage, factory);
    setup.applyTo(checker);
    return new BulkRequests(
        gateways,
        setup::getRequestCount,
        setup::createRequest,
        (_, result) -> {
          if (result.getReason() != Reason.OK && result.getReason() != Reason.ACCOUNT_EXISTS) {
            throw new UncheckedIOException(
                new IOException("the setup of the cash accounts got " + result));
          }
        });
  }

  /** The model takes an account without a balance for one that the limit of accounts excludes. */
  private static void checkFunding(Result result, int account) {
    if (!List.of(Reason.OK, Reason.OVERFLOW, Reason.TOO_MANY_ACCOUNTS)
        .contains(result.getReason())) {
      throw new UncheckedIOException(
          new IOException("the funding of account " + account + " got " + result));
    }
  }

  private static AccountSnapshot toSnapshot(Result result) {
    return new AccountSnapshot(
        result.getBalance(),
        result.getExposure(),
        result.getFilledExposure(),
        result.getOpenOrderCount());
  }

  private BulkRequests sendPerAccount(
      GatewayGroup gateways, IntFunction<Request> requests, ObjIntConsumer<Result> handler) {
    return new BulkRequests(
        gateways,
        accounts::getCount,
        index -> requests.apply(accounts.first() + index),
        (index, result) -> handler.accept(result, accounts.first() + (int) index));
  }

  Request createSeedQuery() {
    return factory.createSeedMarkerQuery();
  }

  void checkSeedIsUnused(Result markerDecision) {
    if (markerDecision.isDuplicate()) {
      throw new UncheckedIOException(
          new IOException(
              "seed "
                  + state.workload().getSeed()
                  + " was already used on this cluster, so its request IDs are taken"));
    }
  }

  private void recordLatency(long number, Answer answer) {
    long sendTimeNs = state.schedule().getSendTimeNs(number);
    Outcome outcome = answer.getReason().outcome();
    LatencyRecorder recorder =
        coldLatencies != null
                && timedRequest.moveTo(number).getGatewayId() == state.workload().getColdGatewayId()
            ? coldLatencies
            : latencies;
    if (answer.getReason().hasSequence()) {
      recorder.recordDecided(sendTimeNs, answer.getTimeNs());
      partitionSeries.recordDecided(answer.getPartition(), sendTimeNs, answer.getTimeNs());
    } else if (outcome == Outcome.REFUSED) {
      recorder.recordRefused(sendTimeNs);
    } else {
      recorder.recordUnanswered(sendTimeNs);
    }
  }
}
