package dev.orderpipe.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.client.SessionRefusedException.Kind;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The settings under which a gateway opens no session. All times are simulated. */
class HolderCheckTest {
  private record Contenders(SimulatedProcess olderProcess, Gateway older, Gateway newer) {}

  private static final GatewaySettings NO_TAKE_OVER = GatewaySettings.DEFAULT.withTakeOver(false);

  private final Simulation simulation = new Simulation(1);
  private final FakePartition partition = SimulatedGatewayFixture.startPartition(simulation, 0);
  private final ClusterAccess access = FakePartition.createAccess(1, partition);
  private final SimulatedGatewayFixture holder =
      new SimulatedGatewayFixture(simulation, access, GatewaySettings.DEFAULT);

  HolderCheckTest() throws IOException {}

  @Test
  void leavesAnIdleRunningGatewayConnected() throws IOException {
    assertRefused(startTool(NO_TAKE_OVER), Kind.GATEWAY_IN_USE);
  }

  @Test
  void fencesNobodyOutsideATestCluster() throws IOException {
    assertRefused(
        startTool(GatewaySettings.DEFAULT.withTestClusterOnly(true)), Kind.NOT_A_TEST_CLUSTER);
  }

  @Test
  void refusesAClusterWithAnotherPartitionCount() throws IOException {
    partition.partitionCount = 2;

    assertThatThrownBy(startTool(GatewaySettings.DEFAULT)::finishConnect)
        .isInstanceOf(SessionRefusedException.class)
        .hasMessageContainingAll("has partitions = 1", "has partitions = 2");
  }

  @Test
  void refusesAClusterWithAnotherDatagramSize() throws IOException {
    partition.datagramBytes = 1201;

    assertThatThrownBy(startTool(GatewaySettings.DEFAULT)::finishConnect)
        .isInstanceOf(SessionRefusedException.class)
        .hasMessageContaining("datagram_bytes = 1201");
  }

  @Test
  void takesOverInATestCluster() throws IOException {
    partition.testCluster = true;

    assertThat(startTool(GatewaySettings.DEFAULT.withTestClusterOnly(true)).isAvailable()).isTrue();
  }

  @Test
  void waitsForTheFirstRecordOfANewCluster() throws IOException {
    Simulation newSimulation = new Simulation(2);
    FakePartition newPartition = SimulatedGatewayFixture.startPartition(newSimulation, 0);
    SimulatedGatewayFixture tool =
        new SimulatedGatewayFixture(
            newSimulation,
            FakePartition.createAccess(1, newPartition),
            GatewaySettings.DEFAULT.withTestClusterOnly(true));
    assertThat(tool.gateway.finishConnect()).isFalse();

    newPartition.testCluster = true;
    newSimulation.runFor(ofSeconds(1));

    assertThat(tool.gateway.isAvailable()).isTrue();
  }

  @Test
  void replacesAClosedSessionAtOnce() throws IOException {
    holder.gateway.close();
    simulation.runFor(ofMillis(10));

    assertThat(startTool(NO_TAKE_OVER).isAvailable()).isTrue();
  }

  @Test
  void replacesTheSessionOfAKilledProcessAfterItsTimeout() throws IOException {
    holder.process.crash();
    Gateway tool = startTool(NO_TAKE_OVER);
    simulation.runFor(ofMillis(1900));
    assertThat(tool.finishConnect()).isFalse();

    simulation.runFor(ofMillis(200));

    assertThat(tool.isAvailable()).isTrue();
  }

  @Test
  void leavesAPausedGatewayOnThisMachineConnected() throws IOException {
    holder.process.pause();
    Gateway tool = startTool(NO_TAKE_OVER);
    simulation.runFor(ofSeconds(60));
    holder.process.resume();

    assertRefused(tool, Kind.GATEWAY_IN_USE);
  }

  @Test
  void leavesAPausedGatewayOnAnotherMachineConnected() throws IOException {
    holder.process.pause();
    Gateway tool = startRemoteTool(NO_TAKE_OVER);
    simulation.runFor(ofSeconds(60));
    holder.process.resume();

    assertRefused(tool, Kind.GATEWAY_IN_USE);
  }

  @Test
  void replacesTheSessionOfAKilledProcessOnAnotherMachineOnlyWithTakeOver() throws IOException {
    holder.process.crash();
    Gateway tool = startRemoteTool(NO_TAKE_OVER);
    simulation.runFor(ofSeconds(60));

    assertThatThrownBy(tool::finishConnect).isInstanceOf(SessionRefusedException.class);
    assertThat(startRemoteTool(GatewaySettings.DEFAULT).isAvailable()).isTrue();
  }

  @Test
  void leavesAPausedGatewayBehindThisMachinesNatConnected() throws IOException {
    partition.translatedAddress = new InetSocketAddress("192.0.2.1", 9);
    holder.process.pause();
    Gateway tool = startTool(NO_TAKE_OVER);
    simulation.runFor(ofSeconds(60));
    holder.process.resume();

    assertRefused(tool, Kind.GATEWAY_IN_USE);
  }

  @Test
  void aDelayedProcessDoesNotFenceItsSuccessor() throws IOException {
    SimulatedProcess process = simulation.createProcess("delayed");
    Gateway delayed = startPausedTool(process);
    Gateway successor = startTool(GatewaySettings.DEFAULT);
    process.resume();
    simulation.runFor(ofSeconds(5));

    assertThat(delayed.isFenced()).isTrue();
    assertThat(successor.isAvailable()).isTrue();
  }

  @Test
  void aDelayedProcessDoesNotFenceItsSuccessorAfterAChangeOfLeader() throws IOException {
    SimulatedProcess process = simulation.createProcess("delayed");
    startPausedTool(process);
    Gateway successor = startTool(GatewaySettings.DEFAULT);
    partition.electNextLeader();
    process.resume();
    simulation.runFor(ofSeconds(5));

    assertThat(successor.isAvailable()).isTrue();
  }

  @Test
  void aDelayedProcessFencesItsPredecessor() throws IOException {
    SimulatedProcess process = simulation.createProcess("delayed");
    Gateway delayed = startPausedTool(process);
    process.resume();
    simulation.runFor(ofSeconds(1));

    assertThat(delayed.isAvailable()).isTrue();
    assertThat(holder.gateway.isFenced()).isTrue();
  }

  @Test
  void aDelayedProcessIsFencedByASuccessorThatWasKilled() throws IOException {
    SimulatedProcess process = simulation.createProcess("delayed");
    Gateway delayed = startPausedTool(process);
    SimulatedProcess successor = simulation.createProcess("successor");
    startTool(successor, GatewaySettings.DEFAULT);
    successor.crash();
    process.resume();
    simulation.runFor(ofSeconds(5));
    assertThat(delayed.isFenced()).isTrue();
    assertThat(startTool(GatewaySettings.DEFAULT).isAvailable()).isTrue();
  }

  /** The first process opens the session before the second one hears from the leader. */
  @ParameterizedTest
  @ValueSource(ints = {100, 3000})
  void theNewerOfTwoWaitingProcessesStays(int outageMillis) throws IOException {
    for (boolean newerIsFirst : List.of(false, true)) {
      SimulatedProcess olderProcess = simulation.createProcess("older");
      SimulatedProcess newerProcess = simulation.createProcess("newer");
      Gateway older = startPausedTool(olderProcess, outageMillis);
      Gateway newer = startPausedTool(newerProcess, outageMillis);

      (newerIsFirst ? newerProcess : olderProcess).resume();
      simulation.runFor(ofMillis(100));
      (newerIsFirst ? olderProcess : newerProcess).resume();
      simulation.runFor(ofSeconds(5));

      assertThat(newer.isAvailable()).as("newerIsFirst=%s", newerIsFirst).isTrue();
      assertThat(older.isFenced()).isTrue();
    }
  }

  @Test
  void aProcessWhoseClockIsBehindFencesItsPredecessor() throws IOException {
    SimulatedProcess process = simulation.createProcess("successor");
    process.setClockSkew(ofSeconds(-50), /* rate= */ 1);
    assertThat(startTool(process, GatewaySettings.DEFAULT).isAvailable()).isTrue();
    simulation.runFor(ofSeconds(1));
    assertThat(holder.gateway.isFenced()).isTrue();
  }

  @Test
  void aProcessDoesNotYieldToAHolderThatItFencesInAnotherPartition() throws IOException {
    ClusterAccess twoPartitions =
        FakePartition.createAccess(
            1, partition, SimulatedGatewayFixture.startPartition(simulation, 1));
    for (int number = 1; number <= 3; number++) {
      simulation.getNetwork().isolate("p1-sequencer-" + number);
    }
    SimulatedProcess olderProcess = simulation.createProcess("older");
    olderProcess.start(
        new Gateway(olderProcess, twoPartitions, GatewaySettings.DEFAULT, (_, _) -> {}));
    olderProcess.pause();
    simulation.runFor(ofSeconds(2));
    SimulatedProcess newerProcess = simulation.createProcess("newer");
    Gateway newer = new Gateway(newerProcess, twoPartitions, GatewaySettings.DEFAULT, (_, _) -> {});
    newerProcess.start(newer);
    newerProcess.pause();
    olderProcess.resume();
    simulation.runFor(ofSeconds(8));
    simulation.getNetwork().heal();
    simulation.runFor(ofSeconds(1));

    // The older process keeps probing partition 0, because it does not learn that it is fenced.
    for (int number = 1; number <= 3; number++) {
      simulation.getNetwork().partition("older", "p1-sequencer-" + number);
    }
    newerProcess.resume();
    simulation.runFor(ofSeconds(5));

    assertThat(newer.isAvailable()).isTrue();
  }

  @Test
  void aSessionLeftInAnUnreachablePartitionBlocksOnlyThatPartition() throws IOException {
    ClusterAccess twoPartitions =
        FakePartition.createAccess(
            1, partition, SimulatedGatewayFixture.startPartition(simulation, 1));
    SimulatedProcess firstProcess = simulation.createProcess("first");
    Gateway first = new Gateway(firstProcess, twoPartitions, GatewaySettings.DEFAULT, (_, _) -> {});
    firstProcess.start(first);
    simulation.runFor(ofSeconds(1));
    disconnectFromPartition("first", 1);
    first.close();
    simulation.runFor(ofSeconds(1));

    SimulatedProcess secondProcess = simulation.createProcess("second");
    disconnectFromPartition("second", 1);
    Gateway second = new Gateway(secondProcess, twoPartitions, NO_TAKE_OVER, (_, _) -> {});
    secondProcess.start(second);
    secondProcess.treatAddressesAsRemote();
    simulation.runFor(ofSeconds(3));
    assertThat(second.finishConnect()).isTrue();
    simulation.getNetwork().heal();
    simulation.runFor(ofSeconds(10));

    assertThat(second.isFenced()).isFalse();
    assertThat(second.isAvailable(0)).isTrue();
    assertThat(second.isAvailable(1)).isFalse();
  }

  /** Four processes with wrong clocks start while links fail and processes pause at random. */
  @Test
  void exactlyOneProcessSurvives() throws IOException {
    ClusterAccess twoPartitions =
        FakePartition.createAccess(
            1, partition, SimulatedGatewayFixture.startPartition(simulation, 1));
    holder.gateway.close();
    RandomGenerator random = simulation.createRandom();
    for (int round = 0; round < 30; round++) {
      List<SimulatedProcess> processes = new ArrayList<>();
      List<Gateway> gateways = new ArrayList<>();
      for (int step = 0; step < 12; step++) {
        if (step % 3 == 0) {
          SimulatedProcess process = simulation.createProcess(round + "-contender-" + step / 3);
          process.setClockSkew(ofSeconds(random.nextInt(-20, 20)), /* rate= */ 1);
          gateways.add(new Gateway(process, twoPartitions, GatewaySettings.DEFAULT, (_, _) -> {}));
          process.start(gateways.getLast());
          processes.add(process);
        }
        simulation.getNetwork().heal();
        for (int index = 0; index < processes.size(); index++) {
          processes.get(index).resume();
          int fault = random.nextInt(4);
          if (fault < 2) {
            disconnectFromPartition(round + "-contender-" + index, fault);
          } else if (fault == 2) {
            processes.get(index).pause();
          }
        }
        simulation.runFor(ofMillis(1 << random.nextInt(13)));
      }
      simulation.getNetwork().heal();
      processes.forEach(SimulatedProcess::resume);
      simulation.runFor(ofSeconds(2));
      assertThat(gateways).as("round %d", round).filteredOn(Gateway::isAvailable).hasSize(1);
      assertThat(gateways).as("round %d", round).filteredOn(Gateway::isFenced).hasSize(3);
      gateways.forEach(Gateway::close);
      simulation.runFor(ofMillis(50));
    }
  }

  @Test
  void aProcessThatIsCutOffFromItsSessionSurvivesAnOlderOne() throws IOException {
    Contenders contenders = startContendersInSeparatePartitions();
    simulation.getNetwork().heal();
    disconnectFromPartition("newer", 0);
    disconnectFromPartition("newer", 1);
    simulation.runFor(ofSeconds(3));
    contenders.olderProcess.pause();
    simulation.getNetwork().heal();
    disconnectFromPartition("newer", 1);
    simulation.runFor(ofSeconds(3));
    contenders.olderProcess.resume();
    simulation.getNetwork().heal();
    simulation.runFor(ofSeconds(5));
    assertThat(contenders.older.isFenced()).isTrue();
    assertThat(contenders.newer.isAvailable()).isTrue();
  }

  @Test
  void anUnreachablePartitionDoesNotPreventReplacingAKilledHolder() throws IOException {
    Contenders contenders = startContendersInSeparatePartitions();
    contenders.olderProcess.crash();
    simulation.getNetwork().heal();
    disconnectFromPartition("newer", 1);
    simulation.runFor(ofSeconds(3));

    assertThat(contenders.newer.isAvailable(0)).isTrue();
  }

  @Test
  void aProcessReplacesARunningHolderOnceItsOtherSessionIsConfirmed() throws IOException {
    Contenders contenders = startContendersInSeparatePartitions();
    simulation.getNetwork().heal();
    disconnectFromPartition("older", 1);
    simulation.runFor(ofSeconds(3));

    assertThat(contenders.newer.isAvailable()).isTrue();
    assertThat(contenders.older.isFenced()).isTrue();
  }

  @Test
  void doesNotConnectWithoutTakeOverUntilALeaderHasNamedTheHolder() throws IOException {
    simulation.getNetwork().isolate("p0-sequencer-1");
    partition.relaysProbes = false;
    Gateway tool = startTool(NO_TAKE_OVER);

    simulation.runFor(ofSeconds(3));
    assertThat(tool.finishConnect()).isFalse();

    simulation.runFor(ofSeconds(3));
    assertThatThrownBy(tool::finishConnect).hasMessageContaining("no leader");
  }

  /** The older process holds partition 0. The newer one holds partition 1, and reaches neither. */
  private Contenders startContendersInSeparatePartitions() throws IOException {
    ClusterAccess twoPartitions =
        FakePartition.createAccess(
            1, partition, SimulatedGatewayFixture.startPartition(simulation, 1));
    holder.gateway.close();
    SimulatedProcess olderProcess = simulation.createProcess("older");
    disconnectFromPartition("older", 1);
    Gateway older = new Gateway(olderProcess, twoPartitions, GatewaySettings.DEFAULT, (_, _) -> {});
    olderProcess.start(older);
    simulation.runFor(ofSeconds(2));
    SimulatedProcess newerProcess = simulation.createProcess("newer");
    disconnectFromPartition("newer", 0);
    Gateway newer = new Gateway(newerProcess, twoPartitions, GatewaySettings.DEFAULT, (_, _) -> {});
    newerProcess.start(newer);
    simulation.runFor(ofSeconds(2));
    disconnectFromPartition("newer", 1);
    simulation.runFor(ofSeconds(2));
    return new Contenders(olderProcess, older, newer);
  }

  private void disconnectFromPartition(String processName, int partitionIndex) {
    for (int number = 1; number <= 3; number++) {
      simulation.getNetwork().partition(processName, "p" + partitionIndex + "-sequencer-" + number);
    }
  }

  private Gateway startPausedTool(SimulatedProcess process) throws IOException {
    return startPausedTool(process, /* pauseMillis= */ 3000);
  }

  private Gateway startPausedTool(SimulatedProcess process, int pauseMillis) throws IOException {
    Gateway tool = new Gateway(process, access, GatewaySettings.DEFAULT, (_, _) -> {});
    process.start(tool);
    process.pause();
    simulation.runFor(ofMillis(pauseMillis));
    return tool;
  }

  private Gateway startRemoteTool(GatewaySettings settings) throws IOException {
    SimulatedProcess process = simulation.createProcess("tool");
    Gateway tool = startTool(process, settings);
    process.treatAddressesAsRemote();
    return tool;
  }

  private Gateway startTool(GatewaySettings settings) throws IOException {
    return startTool(simulation.createProcess("tool"), settings);
  }

  private Gateway startTool(SimulatedProcess process, GatewaySettings settings) throws IOException {
    Gateway tool = new Gateway(process, access, settings, (_, _) -> {});
    process.start(tool);
    simulation.runFor(ofMillis(50));
    return tool;
  }

  private void assertRefused(Gateway tool, Kind expectedKind) {
    simulation.runFor(ofSeconds(5));
    assertThatThrownBy(tool::finishConnect)
        .isInstanceOfSatisfying(
            SessionRefusedException.class, e -> assertThat(e.getKind()).isEqualTo(expectedKind));
    holder.submitDeposits(1);
    simulation.runFor(ofMillis(50));
    assertThat(holder.countResults(Reason.OK)).isOne();
  }
}
