package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackDetectorTest {
  private final Simulation simulation = new Simulation(1);
  private final FakePartition partition = SimulatedGatewayFixture.startPartition(simulation, 0);
  private final SimulatedGatewayFixture client =
      new SimulatedGatewayFixture(
          simulation, FakePartition.createAccess(1, partition), GatewaySettings.DEFAULT);

  RollbackDetectorTest() throws IOException {
    client.submitDeposits(5);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(client.countResults(Reason.OK)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void stopsWhenShorterOrLongerLogLacksConfirmedRequest(long otherRecordCount) {
    partition.records.removeLast();
    partition.otherRecordCount = otherRecordCount;
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(client.gateway.hasLostDecisions()).isTrue();
    assertThat(client.submitDeposit()).isEqualTo(Reason.DECISIONS_LOST);
  }

  @Test
  void stopsWhileIdleWhenTheShorterLogHasAnEarlierView() {
    partition.electNextLeader();
    simulation.runFor(Duration.ofSeconds(10));
    partition.records.removeLast();
    partition.revertToFirstView();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(client.gateway.hasLostDecisions()).isTrue();
  }

  @Test
  void toleratesShortLogOfUnavailablePartition() {
    partition.available = false;

    hideLastRecordFor(Duration.ofSeconds(10));

    assertThat(client.gateway.isAvailable()).isTrue();
  }

  @Test
  void toleratesRepeatedStatusesOfDeposedLeaders() {
    for (int i = 0; i < 5; i++) {
      hideLastRecordFor(Duration.ofSeconds(2));
    }

    assertThat(client.gateway.isAvailable()).isTrue();
  }

  private void hideLastRecordFor(Duration duration) {
    Buffer record = partition.records.removeLast();
    simulation.runFor(duration);
    partition.records.add(record);
    partition.available = true;
    simulation.runFor(Duration.ofSeconds(2));
  }
}
