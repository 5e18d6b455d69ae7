package dev.orderpipe.simulator.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.chaos.fault.WrongDecisionMachine;
import dev.orderpipe.client.DataLoss;
import dev.orderpipe.client.Result;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.site.SiteOperation.Plan;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.sequencer.site.SiteMetrics;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.site.SimulatedSite.Template;
import dev.orderpipe.simulator.site.SiteFaults.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loses a site under load and faults, and promotes the other. {@code -Dpromotion.seeds=FIRST-LAST}
 * runs more seeds.
 */
class PromotionSimulationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int MAX_LAG_MILLIS = 1000;

  private enum Disaster {
    /** The old primary keeps deciding for the gateway beside it. */
    LINK_CUT,
    LINK_CUT_WITH_LAG_LIMIT,
    PRIMARY_LOST,
    /** The operator promotes the standby although the primary works. */
    MISTAKE,
    /** The standby fails at any moment of a switchover, and the old primary is promoted. */
    SUCCESSOR_LOST
  }

  private Simulation simulation;
  private RandomGenerator random;
  private Template template;
  private HistoryTree tree;
  private SiteOperator operator;
  private SiteFaults faults;
  private List<RecordingGateway> gateways;
  private SimulatedSite primary;
  private SimulatedSite standby;

  static LongStream listSeeds() {
    List<String> range = List.of(System.getProperty("promotion.seeds", "0-4").split("-", 2));
    return LongStream.rangeClosed(
        Long.parseLong(range.getFirst()), Long.parseLong(range.getLast()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void losesOnlyWhatTheGatewaysList(long seed) throws IOException {
    Disaster disaster = Disaster.values()[(int) (seed % Disaster.values().length)];
    startSites(seed);
    if (random.nextBoolean()) {
      switchOver();
    }
    injectFaults(random.nextInt(3), Target.listTargets(primary), Target.listTargets(standby));
    faults.awaitEnd();
    awaitCatchUp();

    causeDisaster(disaster);
    injectFaults(random.nextInt(3), Target.listTargets(standby), List.of());
    Timeline timeline = operator.runPlan(standby.config(), Plan.promote()).map().timeline();
    faults.awaitEnd();
    swapSites();
    runRandomTime(Duration.ofSeconds(3));
    checkOldSiteStops(timeline);
    if (disaster == Disaster.LINK_CUT_WITH_LAG_LIMIT) {
      checkLossIsWithinLimit(timeline);
    }

    awaitCondition(
        "the gateways have followed",
        () -> gateways.stream().allMatch(client -> client.gateway.isAvailable()));
    simulation.runFor(Duration.ofSeconds(2));
    gateways.forEach(RecordingGateway::stopRequests);
    List<SortedSet<Long>> lostNumbers = gateways.stream().map(this::checkDecisions).toList();
    assertThat(disaster != Disaster.LINK_CUT || !lostNumbers.getLast().isEmpty())
        .as("the cut has lost decisions")
        .isTrue();
    reconcile(gateways.getLast(), lostNumbers.getLast());
    replaceOldSite();
    for (int i = 0; i < gateways.size(); i++) {
      checkRetries(gateways.get(i), lostNumbers.get(i));
    }
  }

  @Test
  void aStandbyWhoseStateDiffersStopsAtTheCheckpointAndIsNotSwitchedTo() throws IOException {
    startSites(/* seed= */ 1);
    ClusterConfig config = SimulatedSite.createConfig(primary.config(), 2);
    long wrongFrom = tree.getLastSequence(primary.config().getSiteId());
    standby =
        SimulatedSite.createStandby(
            template,
            primary.config(),
            config,
            node ->
                new NodeHooks() {
                  @Override
                  public StateMachine decorateStateMachine(StateMachine machine) {
                    return new WrongDecisionMachine(
                        machine,
                        node.role(),
                        sequence -> node.role() == Role.RISK && sequence > wrongFrom);
                  }
                });
    standby.startAll();

    awaitCondition(
        "the standby has diverged",
        () ->
            standby
                .findLeader()
                .filter(
                    leader ->
                        leader.getProcess().getMetrics().register(SiteMetrics.DIVERGED).get() == 1)
                .isPresent());
    long endNs = simulation.getNowNs() + Duration.ofSeconds(3).toNanos();
    simulation.runFor(Duration.ofSeconds(1));
    Status status =
        operator
            .runPlanUntil(primary.config(), Plan.seal(), () -> simulation.getNowNs() > endNs)
            .findStatus(0)
            .orElseThrow();

    assertThat(status.getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(status.lagMillis()).isGreaterThan(2000);
  }

  @Test
  void aGatewayRefusesNothingInASwitchoverOfUnderTwoSeconds() throws IOException {
    startSites(/* seed= */ 2);
    simulation.runFor(Duration.ofSeconds(1));
    RecordingGateway client = gateways.getFirst();
    operator.runPlanUntil(
        primary.config(), Plan.seal(), () -> tree.getHead(primary.config().getSiteId()).isSealed());
    faults.setLossBothWays(primary.getProcessNames(), standby.getProcessNames(), 1);
    int failureCount = client.failureCount;
    simulation.runFor(Duration.ofMillis(1400));
    int decisionCount = client.decisions.size();
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(client.failureCount).isEqualTo(failureCount);
    assertThat(client.decisions).hasSizeGreaterThan(decisionCount + 200);
  }

  @ParameterizedTest(name = "restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aSupersededSiteThatTheRunningPrimaryHasRemovedIsNotPromoted(boolean restarts)
      throws IOException {
    startSites(/* seed= */ 3);
    Timeline timeline = operator.runPlan(standby.config(), Plan.promote()).map().timeline();
    swapSites();
    operator.runPlan(
        standby.config(), Plan.waitUntil(status -> status.getRole() == SiteRole.SUPERSEDED));
    operator.runPlan(primary.config(), Plan.removeStandby());
    simulation.runFor(Duration.ofSeconds(2));
    if (restarts) {
      // The command reaches the new leader before the primary's first answer does.
      faults.setLossBothWays(primary.getProcessNames(), standby.getProcessNames(), 1);
      standby.nodes().forEach(SiteNode::losePower);
      standby.startAll();
      operator.runPlan(standby.config(), Plan.waitUntil(_ -> true));
      assertThat(requestPromotion(Duration.ofMillis(300))).isEqualTo(SiteRole.SUPERSEDED);
      simulation.getNetwork().heal();
    }

    assertThat(requestPromotion(Duration.ofSeconds(3))).isEqualTo(SiteRole.SUPERSEDED);
    assertThat(operator.awaitPrimary(primary.config()).map().timeline()).isEqualTo(timeline);
  }

  /** Repeats the command at {@code standby} for {@code duration}, and returns that site's role. */
  private SiteRole requestPromotion(Duration duration) {
    long endNs = simulation.getNowNs() + duration.toNanos();
    return operator
        .runPlanUntil(standby.config(), Plan.promote(), () -> simulation.getNowNs() > endNs)
        .findStatus(0)
        .orElseThrow()
        .getRole();
  }

  private void startSites(long seed) throws IOException {
    simulation = new Simulation(seed);
    random = simulation.createRandom();
    ClusterSpec spec = ClusterSpec.createDefault().withTinySettings(random);
    ClusterConfig config = spec.config();
    template =
        new Template(simulation, Key.generate(random), spec.settingsByPartition().getFirst());
    tree = new HistoryTree(config.getSiteId());
    operator = new SiteOperator(simulation, template.nodeKey());
    faults = new SiteFaults(simulation);
    primary =
        SimulatedSite.startPrimary(
            template, config, node -> tree.createHooks(config.getSiteId(), node));
    RecordingGateway remoteGateway =
        new RecordingGateway(simulation, config, template.nodeKey(), 1);
    startStandby(1);
    gateways =
        List.of(
            remoteGateway,
            new RecordingGateway(simulation, standby.config(), template.nodeKey(), 2));
    awaitCatchUp();
  }

  private void startStandby(int siteNumber) throws IOException {
    ClusterConfig config = SimulatedSite.createConfig(primary.config(), siteNumber);
    standby =
        SimulatedSite.createStandby(
            template, primary.config(), config, node -> tree.createHooks(config.getSiteId(), node));
    standby.startAll();
  }

  private void switchOver() {
    operator.runPlan(primary.config(), Plan.seal());
    operator.awaitPrimary(standby.config());
    swapSites();
    awaitCatchUp();
  }

  /** Leaves the site that is to be promoted in {@code standby}. */
  private void causeDisaster(Disaster disaster) {
    switch (disaster) {
      case MISTAKE -> {}
      case LINK_CUT, LINK_CUT_WITH_LAG_LIMIT, PRIMARY_LOST -> {
        if (disaster == Disaster.LINK_CUT_WITH_LAG_LIMIT) {
          operator.runPlan(primary.config(), Plan.limitLag(MAX_LAG_MILLIS));
          simulation.runFor(Duration.ofMillis(200));
        }
        cutLink();
        simulation.runFor(Duration.ofMillis(random.nextInt(200, 3000)));
        if (disaster == Disaster.PRIMARY_LOST) {
          primary.nodes().forEach(SiteNode::losePower);
        }
      }
      case SUCCESSOR_LOST -> {
        operator.runPlan(primary.config(), Plan.waitUntil(status -> status.lagMillis() < 100));
        operator.runPlanUntil(
            primary.config(),
            Plan.seal(),
            () -> tree.getHead(primary.config().getSiteId()).isSealed());
        runRandomTime(Duration.ofMillis(150));
        cutLink();
        runRandomTime(Duration.ofMillis(300));
        standby.nodes().forEach(SiteNode::losePower);
        swapSites();
      }
    }
  }

  /** The second gateway is on the side of {@code primary}, and the first reaches both sites. */
  private void cutLink() {
    List<String> names = new ArrayList<>(primary.getProcessNames());
    names.add(gateways.getLast().process.getName());
    faults.setLossBothWays(names, standby.getProcessNames(), 1);
  }

  /** The old site, now {@code standby}, either stops for good or copies the new timeline. */
  private void checkOldSiteStops(Timeline timeline) {
    simulation.getNetwork().heal();
    standby.startAll();
    operator.runPlan(
        standby.config(), Plan.waitUntil(status -> status.getRole() != SiteRole.PRIMARY));
    simulation.runFor(Duration.ofSeconds(1));
    faults.setLossBothWays(primary.getProcessNames(), standby.getProcessNames(), 1);
    standby.nodes().forEach(SiteNode::losePower);
    standby.startAll();
    simulation.runFor(Duration.ofSeconds(3));

    Status old = operator.runPlan(standby.config(), Plan.waitUntil(_ -> true));
    assertThat(old.getRole()).isNotEqualTo(SiteRole.PRIMARY);
    assertThat(operator.awaitPrimary(primary.config()).map().timeline()).isEqualTo(timeline);
    simulation.getNetwork().heal();
  }

  private void checkLossIsWithinLimit(Timeline timeline) {
    HistoryTree.Node last = tree.getHead(standby.config().getSiteId());
    while (last.requestIds().stream().allMatch(String::isEmpty)) {
      last = Objects.requireNonNull(last.parent());
    }
    assertThat((last.timestampMicros() - timeline.forkTimestampMicros()) / 1000)
        .isLessThan(MAX_LAG_MILLIS + 100);
  }

  /**
   * Returns the numbers of the lost requests. Each received decision survived or is listed, but not
   * both.
   */
  private SortedSet<Long> checkDecisions(RecordingGateway client) {
    NavigableMap<Long, HistoryTree.Node> history = tree.listHistory(primary.config().getSiteId());
    SortedSet<Long> lostNumbers = new TreeSet<>();
    List<String> expectedRows = new ArrayList<>();
    client.decisions.forEach(
        (number, result) -> {
          HistoryTree.Node entry = history.floorEntry(result.getSequence()).getValue();
          int position = (int) (result.getSequence() - entry.firstSequence());
          if (position < entry.requestIds().size()
              && entry.requestIds().get(position).equals(client.formatId(number))) {
            assertThat(entry.admission() == Admission.OPEN || RecordingGateway.isDeposit(number))
                .as("request %d was not blocked", number)
                .isTrue();
            assertThat(client.gateway.getHistoryId(0, result.getSequence()))
                .isEqualTo(client.historyIds.get(number));
          } else {
            lostNumbers.add(number);
            assertThat(client.gateway.getHistoryId(0, result.getSequence()))
                .as("the history ID of a reused sequence number")
                .isNotEqualTo(client.historyIds.get(number));
            expectedRows.add(
                result.getSequence() + " " + result.getReason() + " " + client.formatId(number));
          }
        });
    assertThat(client.losses).allMatch(DataLoss::isComplete);
    assertThat(
            client.losses.stream()
                .flatMap(loss -> loss.decisions().stream())
                .map(
                    lost ->
                        lost.getSequence()
                            + " "
                            + lost.getReason()
                            + " "
                            + lost.readRequest().getId()))
        .containsExactlyElementsOf(expectedRows);
    return lostNumbers;
  }

  /** A blocked request leaves its key unused. */
  private void reconcile(RecordingGateway client, SortedSet<Long> lostNumbers) {
    List<Long> blocked =
        lostNumbers.stream()
            .filter(number -> !RecordingGateway.isDeposit(number))
            .limit(10)
            .toList();
    assertThat(client.resendRequests(blocked).values())
        .allMatch(result -> result.getReason() == Reason.RECONCILING);
    operator.runPlan(primary.config(), Plan.admitOperators());
    assertThat(client.resendRequests(blocked).values())
        .allMatch(result -> result.getReason() == Reason.RECONCILING);
    operator.runPlan(primary.config(), Plan.admitAll());
    assertThat(client.resendRequests(blocked).values())
        .allMatch(result -> result.getOutcome().isDecision() && !result.isDuplicate());
  }

  private void replaceOldSite() throws IOException {
    standby.nodes().forEach(SiteNode::losePower);
    startStandby(2);
    awaitCatchUp();
    switchOver();
  }

  private void checkRetries(RecordingGateway client, Set<Long> lostNumbers) {
    awaitCondition("the gateway has followed", client.gateway::isAvailable);
    List<Long> kept =
        client.decisions.keySet().stream()
            .filter(number -> !lostNumbers.contains(number) && number % 7 == 0)
            .toList();
    assertThat(kept).isNotEmpty();
    client
        .resendRequests(kept)
        .forEach(
            (number, retry) -> {
              Result original = Objects.requireNonNull(client.decisions.get(number));
              assertThat(List.of(retry.isDuplicate(), retry.getReason(), retry.getSequence()))
                  .isEqualTo(List.of(true, original.getReason(), original.getSequence()));
            });
  }

  private void injectFaults(int count, List<Target> first, List<Target> second) {
    for (int i = 0; i < count; i++) {
      faults.scheduleFault(first, second, Duration.ofMillis(500));
    }
  }

  private void swapSites() {
    SimulatedSite previous = primary;
    primary = standby;
    standby = previous;
  }

  private void awaitCatchUp() {
    long sequence = tree.getLastSequence(primary.config().getSiteId());
    awaitCondition(
        "both sites have applied " + sequence,
        () ->
            primary.hasApplied(sequence)
                && standby.hasApplied(sequence)
                && gateways.stream().allMatch(client -> client.gateway.isAvailable()));
    operator.runPlan(
        primary.config(),
        Plan.waitUntil(status -> status.lagMillis() < 200 && status.silenceMillis() < 200));
  }

  private void awaitCondition(String description, BooleanSupplier condition) {
    for (long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos(); !condition.getAsBoolean(); ) {
      assertThat(simulation.getNowNs())
          .as(() -> description + primary + standby)
          .isLessThan(deadlineNs);
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  private void runRandomTime(Duration max) {
    simulation.runFor(Duration.ofNanos(random.nextLong(max.toNanos())));
  }
}
