package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewaySplitTest {
  private static final long QUARTER = 1L << 62;
  private static final int ACCOUNT_COUNT = 16;

  private final Simulation simulation = new Simulation(1);
  private final List<FakePartition> partitions = new ArrayList<>();
  private int requestCount;

  GatewaySplitTest() throws IOException {
    while (partitions.size() < 4) {
      partitions.add(SimulatedGatewayFixture.startPartition(simulation, partitions.size()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 40})
  void keepsEachAccountsOrderThroughSplits(int stepsBetweenSplits) throws IOException {
    SimulatedGatewayFixture client = startGateway();
    submitSteps(client, 10);
    splitPartition(0, 1, 2L << 62);
    submitSteps(client, stepsBetweenSplits);
    splitPartition(1, 2, 3L << 62);
    submitSteps(client, stepsBetweenSplits);
    splitPartition(0, 3, QUARTER);
    submitSteps(client, 100);

    assertAcceptedInOrder(client);
  }

  @Test
  void connectsWithAConfigurationThatIsSeveralSplitsOld() throws IOException {
    splitPartition(0, 1, 2L << 62);
    splitPartition(1, 2, 3L << 62);
    splitPartition(0, 3, QUARTER);
    SimulatedGatewayFixture client = startGateway();

    assertThat(client.gateway.finishConnect()).isTrue();
    assertThat(client.gateway.getPartitionCount()).isEqualTo(4);
    submitSteps(client, 10);
    assertAcceptedInOrder(client);
  }

  @Test
  void holdsRequestsAndKeepsTheDayWhileTheChildStarts() throws IOException {
    SimulatedGatewayFixture client = startGateway();
    int day = client.gateway.getTradingDay(0);
    partitions.get(1).available = false;
    splitPartition(0, 1, 2L << 62);
    partitions.get(1).tradingDay = 0;
    submitSteps(client, 200);

    assertThat(client.gateway.isAvailable()).isTrue();
    assertThat(client.gateway.getTradingDay(1)).isEqualTo(day).isNotZero();
    partitions.get(1).available = true;
    assertAcceptedInOrder(client);
  }

  @Test
  void reportsNoResultBeforeItKnowsThePrecedingSplit() throws IOException {
    SimulatedGatewayFixture client = startGateway();
    partitions.getFirst().answersSplitRequests = false;
    splitPartition(0, 1, 2L << 62);
    submitSteps(client, 100);
    assertThat(client.results).isEmpty();

    partitions.getFirst().answersSplitRequests = true;
    assertAcceptedInOrder(client);
  }

  @Test
  void commandsForAllPartitionsReachEachChildOnceAndInOrder() throws IOException {
    SimulatedGatewayFixture client = startGateway();
    List<Buffer> expected = new ArrayList<>();
    for (int price = 1; price <= 100; price++) {
      if (price == 10) {
        splitPartition(0, 1, 2L << 62);
      } else if (price == 11) {
        splitPartition(1, 2, 3L << 62);
      }
      Request command = new Request().setReferencePrice("IBM", price);
      expected.add(SimulatedGatewayFixture.copyRecord(command));
      assertThat(client.submit(price % 2 == 0 ? command.setAllPartitions() : command)).isNull();
      simulation.runFor(Duration.ofNanos(100_000));
    }
    simulation.runFor(Duration.ofMillis(200));

    assertThat(client.countResults(Reason.OK)).isEqualTo(100);
    assertThat(client.results.getLast().getPartitionResults())
        .extracting(Result::getPartition)
        .containsExactly(0, 1, 2);
    for (FakePartition partition : partitions.subList(0, 3)) {
      assertThat(partition.records)
          .extracting(Buffer::byteArray)
          .containsExactlyElementsOf(expected.stream().map(Buffer::byteArray).toList());
    }
  }

  @Test
  void refusesAConfigurationWithASplitThatTheClusterLacks() throws IOException {
    ClusterAccess access = FakePartition.createAccess(1, partitions.getFirst());
    PartitionConfig child =
        FakePartition.createAccess(1, partitions.get(1)).config().partitions().getFirst();
    partitions.getFirst().otherRecordCount = 10;
    SimulatedGatewayFixture client =
        new SimulatedGatewayFixture(
            simulation,
            access.withConfig(access.config().withSplit(new Split(0, 1, QUARTER, 5), child)),
            GatewaySettings.DEFAULT);

    assertThatThrownBy(client.gateway::finishConnect)
        .isInstanceOf(SessionRefusedException.class)
        .hasMessageContaining("was not split at sequence number 5");
  }

  @Test
  void reportsTheChildsDecisionsAndClosesIfAPromotionLosesTheSplit() throws IOException {
    SimulatedGatewayFixture client = startGateway();
    List<DataLoss> losses = new ArrayList<>();
    client.gateway.setDataLossHandler(losses::add);
    splitPartition(0, 1, 2L << 62);
    submitSteps(client, 10);
    assertAcceptedInOrder(client);

    partitions.getFirst().loseRecordsAfter(0);
    partitions.getFirst().loseSplits();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(losses).extracting(DataLoss::partition).containsExactly(0, 1);
    assertThat(client.gateway.hasLostDecisions()).isTrue();
  }

  @Test
  void keepsASplitThatFollowedAnEarlierDataLoss() throws IOException {
    partitions.getFirst().loseRecordsAfter(0);
    splitPartition(0, 1, 2L << 62);
    ClusterAccess access = FakePartition.createAccess(1, partitions.getFirst());
    PartitionConfig child =
        FakePartition.createAccess(1, partitions.get(1)).config().partitions().getFirst();
    SimulatedGatewayFixture client =
        new SimulatedGatewayFixture(
            simulation,
            access.withConfig(access.config().withSplit(new Split(0, 1, 2L << 62, 0), child)),
            GatewaySettings.DEFAULT);

    submitSteps(client, 10);

    assertAcceptedInOrder(client);
  }

  private SimulatedGatewayFixture startGateway() throws IOException {
    return new SimulatedGatewayFixture(
        simulation, FakePartition.createAccess(1, partitions.getFirst()), GatewaySettings.DEFAULT);
  }

  private void splitPartition(int parent, int child, long boundaryHash) {
    partitions.get(parent).splitOff(partitions.get(child), boundaryHash);
  }

  /** Submits one deposit per account every 100 microseconds. A tag is the request's number. */
  private void submitSteps(SimulatedGatewayFixture client, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      for (int account = 1; account <= ACCOUNT_COUNT; account++) {
        Request deposit = new Request().setDeposit(account, "D-" + requestCount, 1);
        assertThat(client.gateway.submit(deposit, requestCount++)).isNull();
      }
      client.process.wakeUp();
      simulation.runFor(Duration.ofNanos(100_000));
    }
  }

  private void assertAcceptedInOrder(SimulatedGatewayFixture client) {
    simulation.runFor(Duration.ofMillis(90));
    assertThat(client.countResults(Reason.OK)).isEqualTo(requestCount);
    assertThat(client.resultTags.stream().sorted())
        .containsExactlyElementsOf(LongStream.range(0, requestCount).boxed().toList());
    PartitionMap map = client.gateway.getPartitionMap();
    Map<Long, Long> lastTags = new HashMap<>();
    for (int index = 0; index < requestCount; index++) {
      long tag = client.resultTags.get(index);
      long account = tag % ACCOUNT_COUNT + 1;
      Result result = client.results.get(index);
      assertThat(tag).isGreaterThan(lastTags.getOrDefault(account, -1L));
      assertThat(result.getPartition())
          .isEqualTo(map.getLoggingPartition(map.getPartition(account), result.getSequence()));
      lastTags.put(account, tag);
    }
    assertThat(client.results.stream().map(Result::getPartition).distinct())
        .hasSize(map.getPartitionCount());
  }
}
