package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedReplayTest {
  @Test
  void sequencerRejectsEveryRepeatedRequest() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createDefault(),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 10));
    new ProgressChecker(cluster).awaitLoadStart();
    simulation.runFor(Duration.ofMillis(500));
    SimulatedProcess process = simulation.createProcess("subscriber");
    Network network = process.getNetwork();
    FeedClient client =
        new FeedClient(
            process,
            cluster.getConfig().getTransportSettings(0),
            cluster.getKeys().getClientKey(Principals.FEED));
    InetSocketAddress sequencer = client.getAddress(0);
    InetSocketAddress proxy = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    List<byte[]> requests = new ArrayList<>();
    network.listen(
        proxy,
        (request, response) -> {
          requests.add(request);
          network.exchange(sequencer, request, response);
        });

    assertThat(client.fetchEntries(proxy, 1, 0).status()).isEqualTo(FetchStatus.FOUND);

    assertThat(requests).isNotEmpty();
    for (byte[] request : requests) {
      assertThatIOException()
          .isThrownBy(() -> network.exchange(sequencer, request, new BulkMessage()))
          .withMessageContaining("replay");
    }
  }
}
