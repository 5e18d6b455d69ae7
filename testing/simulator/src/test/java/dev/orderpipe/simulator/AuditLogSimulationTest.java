package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults after which a new subscriber must still read every row, with its right decision. */
class AuditLogSimulationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** At 1,000 requests/s. The log and the reply replicas then lack the rows from before. */
  private static final Duration THREE_CHECKPOINTS = Duration.ofSeconds(7);

  private final Simulation simulation = new Simulation(1);

  @Test
  void losesNoRowIfEachDiskIsErasedOnceThePreviousSequencerIsActive() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 1000, /* auditRecordMib= */ 0);
    ProgressChecker progress = new ProgressChecker(cluster);
    simulation.runFor(THREE_CHECKPOINTS);

    eraseDisksSequentially(cluster, listSequencers(cluster));

    progress.finishRun();
    progress.awaitCompleteRecords(List.of());
  }

  @Test
  void isIncompleteOrRepairedSoonAfterSilentDamage() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 100, /* auditRecordMib= */ 0);
    SimulatedNode damaged = listSequencers(cluster).getFirst();
    awaitCompleteRecord(cluster, damaged);
    simulation.runFor(Duration.ofSeconds(1));

    damaged.getDataDisk().flipBit("audit-000000000000001.record", 100);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(getMetric(damaged, "audit_failures_total")).isPositive();
  }

  @Test
  void losesNoRowIfTwoDisksAreErasedInTurnBesideSilentDamage() throws IOException {
    SimulatedCluster cluster = startClusterWithManyFiles();
    List<SimulatedNode> sequencers = listSequencers(cluster);
    // After a restart, it has the rows only in its files.
    sequencers.getFirst().crash();
    sequencers.getFirst().startIfDown();
    awaitCompleteRecord(cluster, sequencers.getFirst());
    simulation.runFor(Duration.ofSeconds(3));

    corruptCompleteFiles(sequencers.getFirst());
    SimulatedNode erased = sequencers.get(1);
    erased.losePower();
    erased.getDataDisk().erase();
    // Delays the backfill, as a large record would.
    erased.getDataDisk().setUnwritableFiles(AuditFile::isRecordFile);
    erased.startIfDown();
    simulation.runUntil(() -> isActive(erased), Duration.ofSeconds(1));
    erased.getDataDisk().setUnwritableFiles(_ -> false);
    startAndAwaitActive(cluster, erased);
    eraseDisksSequentially(cluster, sequencers.subList(2, 3));

    assertRecordsAreComplete(cluster);
  }

  /** Found by simulator seed 1229. */
  @Test
  void restartedSequencerCountsAsACopyOnlyOnceItHasVerifiedItsRecord() throws IOException {
    SimulatedCluster cluster = startClusterWithManyFiles();
    List<SimulatedNode> sequencers = listSequencers(cluster);

    for (SimulatedNode sequencer : sequencers.subList(0, 2)) {
      sequencer.crash();
      corruptCompleteFiles(sequencer);
      startAndAwaitActive(cluster, sequencer);
    }
    eraseDisksSequentially(cluster, sequencers.subList(2, 3));

    assertRecordsAreComplete(cluster);
  }

  @Test
  void isIncompleteAfterARestartUntilItsDamageIsRepaired() throws IOException {
    SimulatedCluster cluster = startClusterWithManyFiles();
    SimulatedNode damaged = listSequencers(cluster).getLast();
    damaged.crash();
    int fileCount = corruptCompleteFiles(damaged);
    damaged.startIfDown();

    awaitCompleteRecord(cluster, damaged);

    assertThat(getMetric(damaged, "audit_failures_total")).isEqualTo(fileCount);
  }

  @Test
  void isIncompleteAfterTheLossOfItsLastFile() throws IOException {
    SimulatedCluster cluster = startClusterWithManyFiles();
    assertRecordsAreComplete(cluster);
    simulation.runFor(THREE_CHECKPOINTS);
    SimulatedNode damaged = listSequencers(cluster).getLast();

    damaged.getDataDisk().delete(listRecordFiles(damaged).getLast());
    // Prevents the backfill. The writer is idle, and so does not fail.
    damaged.getDataDisk().setUnwritableFiles(AuditFile::isRecordFile);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(getMetric(damaged, "audit_complete")).isZero();
    assertThat(getMetric(damaged, "audit_at_limit")).isZero();
    assertThat(isActive(damaged)).isFalse();
  }

  @Test
  void singleFullRecordStopsGrowing() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 2000, /* auditRecordMib= */ 0);
    SimulatedNode limited = listSequencers(cluster).getLast();
    long maxBytes = 1 << 20;
    limited.crash();
    limited.getDataDisk().setTotalBytes(2 * maxBytes);
    limited.startIfDown();

    new ProgressChecker(cluster)
        .awaitCondition(
            "the record is full", () -> getMetric(limited, "audit_at_limit") == 1, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(getMetric(limited, "audit_required_bytes")).isBetween(maxBytes * 4 / 5, maxBytes);
    assertThat(getMetric(limited, "audit_complete")).isZero();
    assertThat(refusesOrders(cluster)).isFalse();
  }

  @Test
  void restartedSequencerWithAFullRecordVotesAndIsActiveOnceItHasRoom() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 2000, /* auditRecordMib= */ 0);
    ProgressChecker progress = new ProgressChecker(cluster);
    SimulatedNode limited = listSequencers(cluster).getLast();
    SimulatedNode peer = listSequencers(cluster).getFirst();
    long totalBytes = limited.getDataDisk().getTotalBytes();
    limited.crash();
    limited.getDataDisk().setTotalBytes(1 << 20);
    limited.startIfDown();
    progress.awaitCondition(
        "the record is full", () -> getMetric(limited, "audit_at_limit") == 1, TIMEOUT);
    simulation.runFor(THREE_CHECKPOINTS);

    limited.crash();
    limited.startIfDown();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(isActive(limited)).as("its record lacks rows").isFalse();
    peer.crash();
    assertDecidesRequests(cluster);

    peer.startIfDown();
    limited.crash();
    limited.getDataDisk().setTotalBytes(totalBytes);
    startAndAwaitActive(cluster, limited);
    assertRecordsAreComplete(cluster);
  }

  /** After an accepted data loss, a sequencer's record can end with entries that the log lacks. */
  @Test
  void removesRowsOfAnotherHistoryAlthoughTheLogIsTrimmedPastThem() throws IOException {
    Simulation lostSimulation = new Simulation(2);
    SimulatedCluster lostCluster =
        new SimulatedCluster(
            lostSimulation,
            ClusterSpec.createDefault(),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(lostSimulation.createRandom(), /* rate= */ 100));
    new ProgressChecker(lostCluster).awaitLoadStart();
    lostSimulation.runFor(Duration.ofMillis(500));
    String name = "audit-000000000000001.record";
    byte[] lostRows =
        listSequencers(lostCluster)
            .getFirst()
            .getDataDisk()
            .readFileIfExists(name, 1 << 20)
            .orElseThrow();
    SimulatedCluster cluster = startCluster(/* rate= */ 1000, /* auditRecordMib= */ 0);
    SimulatedNode late = listSequencers(cluster).getLast();
    late.crash();
    simulation.runFor(THREE_CHECKPOINTS);
    late.getDataDisk().replaceFile(name, "lost.tmp", lostRows);

    late.startIfDown();
    awaitCompleteRecord(cluster, late);

    FeedClient client =
        new FeedClient(
            simulation.createProcess("subscriber"),
            cluster.getConfig().getTransportSettings(0),
            cluster.getKeys().getClientKey(Principals.FEED));
    assertThat(fetchFirstDigest(client, late.getConfig().id().replicaIndex()))
        .isEqualTo(fetchFirstDigest(client, /* replicaIndex= */ 0));
  }

  @Test
  void keepsTheLogAndRefusesOnlyNewOrdersWhileNoRecordCanBeWritten() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 1000, /* auditRecordMib= */ 0);
    ProgressChecker progress = new ProgressChecker(cluster);
    List<SimulatedNode> sequencers = listSequencers(cluster);
    sequencers.forEach(node -> node.getDataDisk().setUnwritableFiles(AuditFile::isRecordFile));
    simulation.runFor(THREE_CHECKPOINTS);
    boolean hasRefusedOrders = refusesOrders(cluster);
    assertDecidesRequests(cluster);

    sequencers.forEach(SimulatedNode::crash);
    sequencers.forEach(node -> node.getDataDisk().setUnwritableFiles(_ -> false));
    sequencers.forEach(SimulatedNode::startIfDown);

    progress.awaitFullMembership();
    progress.finishRun();
    progress.awaitCompleteRecords(List.of());
    assertThat(hasRefusedOrders).isTrue();
    assertThat(refusesOrders(cluster)).isFalse();
  }

  @Test
  void takesOrdersWhileOneRecordCannotBeWritten() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 1000, /* auditRecordMib= */ 0);
    ProgressChecker progress = new ProgressChecker(cluster);
    SimulatedNode faulty = listSequencers(cluster).getFirst();
    faulty.getDataDisk().setUnwritableFiles(AuditFile::isRecordFile);

    simulation.runFor(THREE_CHECKPOINTS);

    assertThat(refusesOrders(cluster)).isFalse();
    assertThat(getMetric(faulty, "audit_complete")).isZero();

    faulty.getDataDisk().setUnwritableFiles(_ -> false);
    progress.finishRun();
    progress.awaitCompleteRecords(List.of());
  }

  @Test
  void refusesNewOrdersInsteadOfDiscardingRowsAtTheSizeLimit() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 5000, /* auditRecordMib= */ 1);
    ProgressChecker progress = new ProgressChecker(cluster);

    progress.awaitCondition("orders are refused", () -> refusesOrders(cluster), TIMEOUT);
    assertDecidesRequests(cluster);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(refusesOrders(cluster)).isTrue();
    cluster.getLoad().stop();
    cluster.getProber().stopQueries();
    progress.awaitCompleteRecords(List.of());
  }

  @Test
  void isIncompleteWhileTheSequencerIsCutOff() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 1000, /* auditRecordMib= */ 0);
    SimulatedNode isolated = listSequencers(cluster).getLast();
    awaitCompleteRecord(cluster, isolated);

    simulation.getNetwork().isolate(isolated.getName());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(getMetric(isolated, "audit_complete")).isZero();
  }

  @Test
  void isIncompleteWhileTheSequencerReceivesNoDecisions() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 1000, /* auditRecordMib= */ 0);
    SimulatedNode stalled = listSequencers(cluster).getLast();
    awaitCompleteRecord(cluster, stalled);

    simulation
        .getNetwork()
        .setFilter(
            (source, target, _) ->
                !(source.startsWith("reply") && target.equals(stalled.getName())));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(listSequencers(cluster))
        .extracting(node -> getMetric(node, "audit_complete"))
        .containsExactly(1L, 1L, 0L);
  }

  private SimulatedCluster startClusterWithManyFiles() throws IOException {
    SimulatedCluster cluster = startCluster(/* rate= */ 1000, /* auditRecordMib= */ 2);
    new ProgressChecker(cluster)
        .awaitCondition(
            "each record has six files",
            () ->
                listSequencers(cluster).stream()
                    .allMatch(node -> listRecordFiles(node).size() >= 6),
            TIMEOUT);
    return cluster;
  }

  private SimulatedCluster startCluster(int rate, long auditRecordMib) throws IOException {
    ClusterSpec spec = ClusterSpec.createDefault();
    ResourceLimits defaults = spec.config().limits();
    ResourceLimits limits =
        new ResourceLimits(
            defaults.maxOpenOrders(),
            defaults.logRetentionMib(),
            defaults.minFreeDiskMib(),
            defaults.indexMemoryMib(),
            defaults.checkpointIntervalRequests(),
            defaults.ringMib(),
            auditRecordMib);
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            new ClusterSpec(spec.config().withLimits(limits), spec.settingsByPartition())
                .withTinySettings(simulation.createRandom()),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), rate));
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    return cluster;
  }

  private static void eraseDisksSequentially(
      SimulatedCluster cluster, List<SimulatedNode> sequencers) {
    for (SimulatedNode sequencer : sequencers) {
      sequencer.losePower();
      sequencer.getDataDisk().erase();
      startAndAwaitActive(cluster, sequencer);
    }
  }

  private static void startAndAwaitActive(SimulatedCluster cluster, SimulatedNode sequencer) {
    sequencer.startIfDown();
    new ProgressChecker(cluster)
        .awaitCondition(sequencer + " is active", () -> isActive(sequencer), TIMEOUT);
  }

  /** Damages the first block's body, which a start does not read. Returns the number of files. */
  private static int corruptCompleteFiles(SimulatedNode sequencer) throws IOException {
    List<String> names = listRecordFiles(sequencer);
    for (String name : names.subList(0, names.size() - 1)) {
      sequencer.getDataDisk().flipBit(name, AuditBlocks.HEADER_BYTES);
    }
    return names.size() - 1;
  }

  private static List<String> listRecordFiles(SimulatedNode sequencer) {
    return sequencer.getDataDisk().listFiles().stream().filter(AuditFile::isRecordFile).toList();
  }

  private static void assertRecordsAreComplete(SimulatedCluster cluster) {
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.finishRun();
    progress.awaitCompleteRecords(List.of());
  }

  private static long fetchFirstDigest(FeedClient client, int replicaIndex) throws IOException {
    return client
        .fetchEntries(client.getAddress(replicaIndex), 1, 0)
        .entries()
        .nextEntry()
        .getDigest();
  }

  private static void awaitCompleteRecord(SimulatedCluster cluster, SimulatedNode sequencer) {
    new ProgressChecker(cluster)
        .awaitCondition(
            "the record is complete", () -> getMetric(sequencer, "audit_complete") == 1, TIMEOUT);
  }

  /** The load includes cancels. */
  private static void assertDecidesRequests(SimulatedCluster cluster) {
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    long decidedCount = cluster.getLoad().getDecidedCount();
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    assertThat(cluster.getLoad().getDecidedCount()).isGreaterThan(decidedCount);
  }

  private static boolean refusesOrders(SimulatedCluster cluster) {
    return cluster.findLeader(0).orElseThrow().getStatus().orElseThrow().assessment().lowDisk();
  }

  private static boolean isActive(SimulatedNode node) {
    return node.getStatus().filter(NodeStatus::caughtUp).isPresent();
  }

  private static long getMetric(SimulatedNode node, String name) {
    return node.getProcess().getMetrics().register(name).get();
  }

  private static List<SimulatedNode> listSequencers(SimulatedCluster cluster) {
    return cluster.getGroup(0, Role.SEQUENCER);
  }
}
