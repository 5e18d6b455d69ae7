package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.io.Disk;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.KnownIssue;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One machine is absent, the two others commit entries, and then one of them is reverted while the
 * other, the holder, is down. The checkers throw if a committed entry changes.
 */
class RevertedMachineTest {
  private static final Duration SERVICE_DURATION = Duration.ofSeconds(3);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(3);
  private static final String INDISTINGUISHABLE_FROM_REVERT =
      "No running node can tell this from a revert; see journal/bugs/bug-reverted-machine.md";
  private static final double STOPPED_CLOCK_RATE = 1e-6;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster;
  private final ProgressChecker progress;

  /** The machine of the first leader. Each machine's list starts with its sequencer. */
  private final List<SimulatedNode> absent;

  private final List<SimulatedNode> holder;
  private final List<SimulatedNode> reverted;

  RevertedMachineTest() throws IOException {
    cluster = createCluster(simulation, ClusterSpec.createDefault());
    progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    simulation.runFor(Duration.ofMillis(200));
    int leaderReplicaIndex = cluster.findLeader(0).orElseThrow().getConfig().id().replicaIndex();
    absent = listNodes(leaderReplicaIndex);
    holder = listNodes((leaderReplicaIndex + 1) % 3);
    reverted = listNodes((leaderReplicaIndex + 2) % 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheHolderIfTheReplicasAreRevertedToo(boolean absentMachineKeepsRunning) {
    if (absentMachineKeepsRunning) {
      absent.forEach(node -> simulation.getNetwork().isolate(node.getName()));
    } else {
      absent.forEach(SimulatedNode::crash);
    }
    simulation.runFor(Duration.ofSeconds(1));
    Runnable revert = copyDisks(reverted);
    serveRequests();
    crashNodes(holder);
    crashNodes(reverted);
    revert.run();

    simulation.getNetwork().heal();
    startNodes(reverted);
    startNodes(absent);

    assertWaitsFor(holder);
  }

  @Test
  void waitsForTheHolderIfTheReplicasHaveLostTheirNewestWitnessEntries() {
    List<SimulatedNode> replicas =
        cluster.getNodes().stream().filter(node -> node.getRole() != Role.SEQUENCER).toList();
    absent.getFirst().crash();
    Runnable revertReplicas = copyDisks(replicas);
    Runnable revertSequencer = copyDisks(reverted.subList(0, 1));
    serveRequests();
    crashNodes(List.of(holder.getFirst(), reverted.getFirst()));
    crashNodes(replicas);
    revertReplicas.run();
    revertSequencer.run();

    startNodes(replicas);
    startNodes(reverted);
    startNodes(absent);

    assertWaitsFor(holder);
  }

  /** A machine's clocks either show the time since the snapshot, or continue from the snapshot. */
  @ParameterizedTest
  @CsvSource({
    "1, true, false",
    "1, true, true",
    "4, true, false",
    "4, true, true",
    "4, false, false",
    "4, false, true"
  })
  void waitsForTheHolderIfAFollowerResumesFromAMemorySnapshot(
      int nodesPerMachine, boolean pausesLeader, boolean revertsClocks) throws IOException {
    resumeFollowerFromSnapshot(nodesPerMachine, pausesLeader, revertsClocks, SERVICE_DURATION);

    assertWaitsFor(holder);
  }

  /** The restart discards the record of the isolation, so only the clocks reveal the revert. */
  @Test
  void waitsForTheHolderIfASequencerRestartsBesideAResumedMachine() throws IOException {
    resumeFollowerFromSnapshot(
        /* nodesPerMachine= */ 4,
        /* pausesLeader= */ false,
        /* revertsClocks= */ true,
        SERVICE_DURATION);
    absent.getFirst().crash();
    startNodes(absent);

    assertWaitsFor(holder);
  }

  @Test
  @KnownIssue(
      cause =
          "No running node can tell this from a crash; see journal/bugs/bug-reverted-machine.md",
      failure = "LogChecker: sequencer-. has another entry")
  void losesNothingIfAMachineIsRevertedByLessThanTwoSeconds() throws IOException {
    resumeFollowerFromSnapshot(
        /* nodesPerMachine= */ 4,
        /* pausesLeader= */ false,
        /* revertsClocks= */ true,
        Duration.ofMillis(1500));

    assertWaitsFor(holder);
  }

  private void resumeFollowerFromSnapshot(
      int nodesPerMachine, boolean pausesLeader, boolean revertsClocks, Duration snapshotAge)
      throws IOException {
    List<SimulatedNode> absentNodes = absent.subList(0, nodesPerMachine);
    List<SimulatedNode> suspendedNodes = reverted.subList(0, nodesPerMachine);
    absentNodes.forEach(node -> simulation.getNetwork().isolate(node.getName()));
    if (pausesLeader) {
      absentNodes.forEach(node -> node.getProcess().pause());
    }
    if (revertsClocks) {
      setClocks(suspendedNodes, Duration.ZERO, STOPPED_CLOCK_RATE);
    }
    long snapshotNs = simulation.getNowNs();
    List<SimulatedNode> forks =
        suspendedNodes.stream().map(SimulatedNode::forkFromSnapshot).toList();
    // The forks are restarted processes, which those of a running machine would not be.
    restartWithTrustedDisk(forks.getFirst());
    serveRequests(snapshotAge);
    crashNodes(holder.subList(0, nodesPerMachine));
    crashNodes(forks);

    simulation.getNetwork().heal();
    if (revertsClocks) {
      setClocks(suspendedNodes, Duration.ofNanos(snapshotNs - simulation.getNowNs()), 1);
    }
    for (SimulatedNode node : suspendedNodes) {
      node.getProcess().resumeSuspended();
    }
    absentNodes.forEach(node -> node.getProcess().resume());
  }

  @Test
  void stopsIfOneWitnessContradictsTwoOldDisks() {
    SimulatedNode witness = holder.getLast();
    crashNodes(absent);
    Runnable revert =
        copyDisks(cluster.getNodes().stream().filter(node -> !node.equals(witness)).toList());
    serveRequests();
    crashNodes(cluster.getNodes());
    revert.run();
    cluster.getGroup(0, Role.SEQUENCER).forEach(SimulatedNode::losePower);

    startNodes(cluster.getNodes());

    simulation.runFor(OUTAGE_DURATION);
    assertThat(cluster.findLeader(0)).isEmpty();
  }

  @Test
  void ignoresTheWitnessFileOfAnotherPartition() throws IOException {
    Simulation otherSimulation = new Simulation(2);
    SimulatedCluster other = createCluster(otherSimulation, ClusterSpec.createDefault(2, 3));
    new ProgressChecker(other).awaitLoadStart();
    otherSimulation.runFor(SERVICE_DURATION);
    SimulatedDisk otherDisk = other.getGroup(1, Role.REPLY).getFirst().getDataDisk();
    byte[] content = otherDisk.readFileIfExists("witness", Disk.BLOCK_SIZE).orElseThrow();

    SimulatedNode witness = holder.getLast();
    witness.crash();
    witness.getDataDisk().replaceFile("witness", "witness.tmp", content);
    witness.startIfDown();

    serveRequests();
    progress.finishRun();
  }

  @Test
  void continuesWithoutAMachineAfterARestartOrPauseOfAnotherSequencer() {
    crashNodes(absent);
    serveRequests();
    crashNodes(holder.subList(0, 1));
    simulation.runFor(OUTAGE_DURATION);
    startNodes(holder);
    serveRequests();
    reverted.getFirst().getProcess().pause();
    simulation.runFor(OUTAGE_DURATION);
    reverted.getFirst().getProcess().resume();
    serveRequests();

    startNodes(absent);
    progress.finishRun();
  }

  @Test
  void continuesWithoutAMachineAfterASequencerRestartWithAClockOffsetOfOneSecond() {
    assertContinuesAfterSequencerRestart(Duration.ofSeconds(-1));
  }

  @Test
  @KnownIssue(
      cause = "The offset counts as a revert; see journal/bugs/bug-clock-offset-blocks-restart.md",
      failure = "a leader after the outage")
  void continuesWithoutAMachineAfterASequencerRestartWithAClockOffsetOfThreeSeconds() {
    assertContinuesAfterSequencerRestart(Duration.ofSeconds(-3));
  }

  private void assertContinuesAfterSequencerRestart(Duration clockOffset) {
    setClocks(reverted, clockOffset, 1);
    serveRequests();
    crashNodes(absent);
    serveRequests();
    crashNodes(holder.subList(0, 1));

    startNodes(holder);

    simulation.runFor(OUTAGE_DURATION);
    assertThat(cluster.findLeader(0)).as("a leader after the outage").isPresent();
  }

  /** Only a view can replace the replicas of that stage. */
  @Test
  void startsAViewAfterARestartAlthoughOneStageLacksAMajority() {
    crashNodes(absent);
    serveRequests();
    holder.getLast().getProcess().pause();
    crashNodes(holder.subList(0, 1));

    startNodes(holder);

    simulation.runFor(OUTAGE_DURATION);
    assertThat(cluster.findLeader(0)).as("a leader after the outage").isPresent();
  }

  @Test
  @KnownIssue(cause = INDISTINGUISHABLE_FROM_REVERT, failure = "a leader after the outage")
  void continuesWithoutAMachineAfterARestartOfAnother() {
    assertContinuesAfterSecondFault(SimulatedNode::crash);
  }

  @Test
  @KnownIssue(cause = INDISTINGUISHABLE_FROM_REVERT, failure = "a leader after the outage")
  void continuesWithoutAMachineAfterARebootOfAnother() {
    assertContinuesAfterSecondFault(SimulatedNode::losePower);
  }

  @Test
  @KnownIssue(cause = INDISTINGUISHABLE_FROM_REVERT, failure = "a leader after the outage")
  void continuesWithoutAMachineAfterAPauseOfAnother() {
    assertContinuesAfterSecondFault(
        node -> {
          node.getProcess().pause();
          simulation.schedule(Duration.ofMillis(2200), node.getProcess()::resume);
        });
  }

  /** The absent machine's peers must not have agreed to disregard it. */
  @Test
  void continuesIfAMachineIsReconnectedWhenAnotherFails() {
    holder.forEach(node -> simulation.getNetwork().isolate(node.getName()));
    serveRequests();

    crashNodes(absent);
    simulation.getNetwork().heal();

    serveRequests();
  }

  /** For the two last machines, this is a pause of one beside a machine that has long been down. */
  @Test
  void waitsForAHolderThatHasReturnedOnlyAfterTheSnapshot() throws IOException {
    crashNodes(holder);
    serveRequests();
    absent.forEach(node -> simulation.getNetwork().isolate(node.getName()));
    List<SimulatedNode> forks = reverted.stream().map(SimulatedNode::forkFromSnapshot).toList();
    restartWithTrustedDisk(forks.getFirst());
    restartWithTrustedDisk(holder.getFirst());
    startNodes(holder);
    serveRequests();

    crashNodes(holder);
    crashNodes(forks);
    simulation.getNetwork().heal();
    for (SimulatedNode node : reverted) {
      node.getProcess().resumeSuspended();
    }

    assertWaitsFor(holder);
  }

  private void assertContinuesAfterSecondFault(Consumer<SimulatedNode> fault) {
    crashNodes(absent);
    simulation.runFor(SERVICE_DURATION);
    holder.forEach(fault);

    startNodes(holder);

    simulation.runFor(OUTAGE_DURATION);
    assertThat(cluster.findLeader(0)).as("a leader after the outage").isPresent();
  }

  @Test
  void continuesWithoutAMachineAfterANetworkPartition() {
    crashNodes(absent);
    holder.forEach(node -> simulation.getNetwork().isolate(node.getName()));
    simulation.runFor(OUTAGE_DURATION);
    simulation.getNetwork().heal();

    serveRequests();
  }

  @Test
  void failsOverAfterTheReplicasOfTheOtherMachinesHaveRestartedInTurn() {
    for (List<SimulatedNode> machine : List.of(holder, reverted)) {
      crashNodes(machine);
      startNodes(machine);
      progress.awaitFullMembership();
    }
    crashNodes(listNodes(cluster.findLeader(0).orElseThrow().getConfig().id().replicaIndex()));

    serveRequests();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void continuesWithoutAMachineOnceARebootedDiskIsTrusted(int machineIndex) throws IOException {
    List<SimulatedNode> rebooted = List.of(holder, reverted).get(machineIndex);
    crashNodes(absent);
    serveRequests();
    rebooted.forEach(SimulatedNode::losePower);
    simulation.runFor(OUTAGE_DURATION);
    restartWithTrustedDisk(rebooted.getFirst());
    startNodes(rebooted);
    serveRequests();

    startNodes(absent);
    progress.finishRun();
  }

  private static SimulatedCluster createCluster(Simulation simulation, ClusterSpec spec)
      throws IOException {
    return new SimulatedCluster(
        simulation,
        spec,
        GatewaySettings.DEFAULT,
        Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 200));
  }

  private List<SimulatedNode> listNodes(int replicaIndex) {
    return Stream.concat(Stream.of(Role.SEQUENCER), Role.STAGES.stream())
        .map(role -> cluster.getGroup(0, role).get(replicaIndex))
        .toList();
  }

  /** Returns an action that restores the copies. */
  private static Runnable copyDisks(List<SimulatedNode> nodes) {
    Map<SimulatedDisk, SimulatedDisk> copies = new HashMap<>();
    for (SimulatedNode node : nodes) {
      copies.put(node.getDataDisk(), node.getDataDisk().createCopy());
      copies.put(node.getProofDisk(), node.getProofDisk().createCopy());
    }
    return () -> copies.forEach(SimulatedDisk::restore);
  }

  private static void restartWithTrustedDisk(SimulatedNode sequencer) throws IOException {
    sequencer.crash();
    new NodeDisks(sequencer.getDataDisk(), sequencer.getProofDisk())
        .trustLog(/* acceptDataLoss= */ false);
    sequencer.startIfDown();
  }

  private static void setClocks(List<SimulatedNode> nodes, Duration offset, double rate) {
    nodes.forEach(node -> node.getProcess().setClockSkew(offset, rate));
  }

  private void serveRequests() {
    serveRequests(SERVICE_DURATION);
  }

  private void serveRequests(Duration duration) {
    long decidedCount = cluster.getLoad().getDecidedCount();
    simulation.runFor(duration);
    assertThat(cluster.getLoad().getDecidedCount()).isGreaterThan(decidedCount + 100);
  }

  /** Also lets the datagrams in flight be lost, which would be evidence. */
  private void crashNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofMillis(10));
  }

  private static void startNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::startIfDown);
  }

  private void assertWaitsFor(List<SimulatedNode> nodes) {
    simulation.runFor(OUTAGE_DURATION);
    assertThat(cluster.findLeader(0)).isEmpty();
    startNodes(nodes);
    progress.finishRun();
  }
}
