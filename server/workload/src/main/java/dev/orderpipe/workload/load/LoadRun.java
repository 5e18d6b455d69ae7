package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.LongCycle;
import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.workload.check.DecisionLookup;
import dev.orderpipe.workload.check.PromiseViolationException;
import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.latency.SecondHistogram;
import dev.orderpipe.workload.send.GatewayLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One checked run of generated load against a real test cluster, which may already have state.
 * Senders run on their own threads, so checking and reporting add nothing to the measured latency.
 */
public final class LoadRun {
  /** How long after a request's timeout the run still tries to learn its decision. */
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterDirectory directory;
  private final LoadPlan plan;
  private final LoadScope scope;
  private final LoadListener listener;
  private final LoadState state;
  private final List<int[]> gatewayIdsByThread;
  private final LatencyRecorder latencies;
  private final Duration stallLimit;
  private final Clock clock = new SystemClock();
  private final List<GatewayLoop> loops = new ArrayList<>();
  private final List<LoadSender> senders = new CopyOnWriteArrayList<>();
  private @Nullable Instant commonStartTime;
  private Instant measurementStartTime = Instant.EPOCH;
  private @Nullable Duration endOfDayOffset;
  private boolean takeOver;
  private long observationCount;

  /** Creates a run that uses all gateways and accounts. */
  public LoadRun(ClusterDirectory directory, LoadPlan plan, LoadListener listener)
      throws IOException {
    this(directory, plan, LoadScope.ofWholeCluster(directory.readConfig(), plan), listener);
  }

  public LoadRun(
      ClusterDirectory directory, LoadPlan plan, LoadScope scope, LoadListener listener) {
    this.directory = directory;
    this.plan = plan;
    this.scope = scope;
    this.listener = listener;
    state = LoadState.create(plan, scope.gateways(), scope.accounts());
    gatewayIdsByThread = scope.divideGateways(state.workload(), plan.sharesSockets());
    latencies = new LatencyRecorder(plan.warmUpSeconds(), plan.timeout(), listener::onSecond);
    stallLimit = plan.timeout().plus(RESOLUTION_TIMEOUT);
  }

  /**
   * Makes the run expire the open orders after {@code seconds} of the measurement, as the operator.
   */
  public void setEndOfDaySecond(int seconds) {
    endOfDayOffset = Duration.ofSeconds(seconds);
  }

  /** Sets whether the run fences running processes that hold its gateway IDs. */
  public void setTakeOver(boolean takeOver) {
    this.takeOver = takeOver;
  }

  /**
   * Sets up the accounts, sends the load, checks every answer and audits the final state.
   *
   * @throws PromiseViolationException at the first wrong answer
   * @throws IOException if the cluster does not answer, so that the check cannot be completed
   */
  public LoadResult execute() throws IOException {
    ClusterConfig config = directory.readConfig();
    CalendarObserver calendars = new CalendarObserver(config.getPartitionMap());
    CheckedLoad load =
        new CheckedLoad(
            state,
            config,
            latencies,
            () -> updateMap(calendars),
            calendars.getControlLogs(),
            DecisionLookup.NONE);
    try (ExecutorService valueThread = createThread("values");
        ExecutorService modelThread = createThread("model");
        LoadOperator operator = new LoadOperator(directory, plan.timeout(), state)) {
      load.useExecutors(valueThread, modelThread);
      checkPreconditions(load, operator);
      connectGateways();
      operator.setUpBrokerage();
      runSteps(load.createSetup(loops.getFirst().getGateways()), calendars);
      operator.setRunControls(true);
      if (endOfDayOffset != null) {
        operator.connect();
      }
      sendAndCheck(load, calendars, operator);
      runSteps(load.createAudit(loops.getFirst().getGateways()), calendars);
      pollCalendarsUntil(load::tryFinishAudit, calendars);
      operator.setRunControls(false);
      return load.finishRun();
    } finally {
      loops.forEach(GatewayLoop::close);
    }
  }

  /**
   * Like {@link #execute}, as one of several runs whose schedules all count from {@code startTime}.
   * Fails if the accounts are not set up by then.
   */
  public LoadResult executeAt(Instant startTime, Consumer<SecondHistogram> histogramListener)
      throws IOException {
    commonStartTime = startTime;
    latencies.setHistogramListener(histogramListener);
    return execute();
  }

  /** Skips the rest of the schedule. What was sent is still resolved and checked. Thread-safe. */
  public void stop() {
    state.history().endEarly();
  }

  /** Includes the warm-up, and answers that are not yet checked. Thread-safe. */
  public long getDecidedCount() {
    return senders.stream().mapToLong(LoadSender::getDecidedCount).sum();
  }

  /** Includes the warm-up. Thread-safe. */
  public long getRefusedCount() {
    return senders.stream().mapToLong(LoadSender::getRefusedCount).sum();
  }

  /** Returns the time at which the warm-up ended. Call it after the run. */
  public Instant getMeasurementStartTime() {
    return measurementStartTime;
  }

  /** Returns the delays of all senders. Call it after the run. */
  public List<LongCycle> listLongCycles() {
    return loops.stream().flatMap(loop -> loop.listLongCycles().stream()).toList();
  }

  /** Fails for what would otherwise end the run after it has fenced a gateway. */
  private void checkPreconditions(CheckedLoad load, LoadOperator operator) throws IOException {
    if (commonStartTime != null) {
      toMonotonicNs(commonStartTime);
    }
    for (int id = scope.gateways().first(); id <= scope.gateways().last(); id++) {
      directory.getKeyFiles().readClientKey(id);
    }
    // Without the operator key, only a gateway's session can query the seed.
    if (takeOver
        && Files.isReadable(directory.getKeyFiles().getClientKeyFile(Principals.OPERATOR))) {
      load.checkSeedIsUnused(operator.connect().submit(load.createSeedQuery()).join());
      operator.close();
    }
  }

  private static ExecutorService createThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }

  private void connectGateways() throws IOException {
    GatewaySettings settings =
        GatewaySettings.DEFAULT
            .withRequestTimeout(plan.timeout())
            .withTakeOver(takeOver)
            .withTestClusterOnly(true);
    for (int[] gatewayIds : gatewayIdsByThread) {
      loops.add(
          new GatewayLoop(directory, gatewayIds, settings, plan.tick(), plan.sharesSockets()));
      loops.getLast().recordLongCycles();
      loops.getLast().awaitConnection();
    }
  }

  private void sendAndCheck(CheckedLoad load, CalendarObserver calendars, LoadOperator operator)
      throws IOException {
    long measurementStartNs = startSenders() + TimeUnit.SECONDS.toNanos(plan.warmUpSeconds());
    measurementStartTime = Instant.now().plusNanos(measurementStartNs - clock.getMonotonicNs());
    long endOfDayNs =
        endOfDayOffset == null ? Long.MAX_VALUE : measurementStartNs + endOfDayOffset.toNanos();
    ProgressMonitor progress = new ProgressMonitor(stallLimit, listener);
    long answeredCount = 0;
    while (!load.hasCollectedAllAnswers()) {
      observeCalendars(calendars);
      if (clock.getMonotonicNs() >= measurementStartNs) {
        measurementStartNs = Long.MAX_VALUE;
        listener.onMeasurementStart();
      }
      if (clock.getMonotonicNs() >= endOfDayNs) {
        endOfDayNs = Long.MAX_VALUE;
        operator.submitEndOfDay();
      }
      int count = load.checkAnswers(loops.getFirst().getGateways());
      answeredCount += count;
      if (count == 0) {
        if (answeredCount < state.history().getReservedCount()
            && progress.hasTimedOut(answeredCount)) {
          throw createStallError("request " + answeredCount + " is unresolved");
        }
        loops.forEach(GatewayLoop::awaitMoreAnswers);
      }
    }
    loops.forEach(GatewayLoop::awaitBackgroundRun);
    operator.awaitCommands();
    pollCalendarsUntil(
        () -> {
          load.checkAnswers(loops.getFirst().getGateways());
          return state.history().isComplete();
        },
        calendars);
  }

  /** Passes the newest map of all gateways to {@code calendars}, and returns it. */
  private PartitionMap updateMap(CalendarObserver calendars) {
    PartitionMap newest =
        loops.stream()
            .map(loop -> loop.getGateways().getPartitionMap())
            .max(Comparator.comparingInt(PartitionMap::getVersion))
            .orElseThrow();
    calendars.updateMap(newest);
    return newest;
  }

  /** Takes the gateways in turn, because any one of them may be fenced or cut off. */
  private void observeCalendars(CalendarObserver calendars) throws IOException {
    List<Gateway> gateways =
        loops.get((int) (observationCount % loops.size())).getGateways().getAll();
    calendars.observeCalendars(
        gateways.get((int) (observationCount++ / loops.size() % gateways.size())));
  }

  /** Requires that no sender runs in the background. */
  private void pollCalendarsUntil(BooleanSupplier condition, CalendarObserver calendars)
      throws IOException {
    ProgressMonitor progress = new ProgressMonitor(stallLimit, listener);
    while (!condition.getAsBoolean()) {
      if (progress.hasTimedOut(0)) {
        throw createStallError("no sequencer has reported the last decision as committed");
      }
      loops.getFirst().runCycle();
      for (Gateway gateway : loops.getFirst().getGateways().getAll()) {
        calendars.observeCalendars(gateway);
      }
    }
  }

  /** Returns the time from which the schedule counts. */
  private long startSenders() throws IOException {
    long startNs =
        commonStartTime == null
            ? loops.getFirst().selectStartTimeNs()
            : toMonotonicNs(commonStartTime);
    SenderRouting routing = new SenderRouting(state.workload(), gatewayIdsByThread);
    for (GatewayLoop loop : loops) {
      senders.add(
          new LoadSender(state, loop.getGateways(), routing.createCursor(senders.size()), startNs));
      senders.getLast().skipCancelsOfRefusedOrders();
      loop.startInBackground(senders.getLast(), senders.size() - 1, loops.size());
    }
    return startNs;
  }

  private long toMonotonicNs(Instant startTime) throws IOException {
    Duration delay = Duration.between(Instant.now(), startTime);
    if (delay.isNegative() || delay.toDays() > 0) {
      throw new IOException(
          "the start time %s must be within a day after the funding, but it is %s"
              .formatted(startTime, Instant.now()));
    }
    return clock.getMonotonicNs() + delay.toNanos();
  }

  private void runSteps(List<BulkRequests> steps, CalendarObserver calendars) throws IOException {
    GatewayLoop loop = loops.getFirst();
    for (BulkRequests step : steps) {
      ProgressMonitor progress = new ProgressMonitor(stallLimit, listener);
      loop.getGateways().setSource(step);
      while (!step.isFinished()) {
        loop.runCycle();
        observeCalendars(calendars);
        if (progress.hasTimedOut(step.getAnsweredCount())) {
          throw createStallError("the last reason was " + step.getLastFailure());
        }
      }
    }
  }

  private IOException createStallError(String detail) {
    return new IOException(
        "no decision for "
            + stallLimit.toSeconds()
            + " s, so the run cannot be checked: "
            + detail);
  }
}
