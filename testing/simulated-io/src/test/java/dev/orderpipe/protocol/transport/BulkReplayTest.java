package dev.orderpipe.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.simulatedio.Simulation;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A proxy records the requests of a client, and sends them again. */
class BulkReplayTest {
  private static final NodeId SERVER = NodeId.of(Role.RISK, 0);
  private static final NodeId CLIENT = NodeId.of(Role.RISK, 1);

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint server = new TestEndpoint(simulation, SERVER);
  private final Closeable listener = startListener(server);
  private final InetSocketAddress serverAddress = server.socket.getLocalAddress();
  private final Network proxy = simulation.createProcess("proxy").getNetwork();
  private final Transport client = new TestEndpoint(simulation, CLIENT).transport;
  private final List<byte[]> requests = new ArrayList<>();
  private int servedCount;

  BulkReplayTest() throws IOException {
    proxy.listen(
        TestEndpoint.createAddress(50),
        (request, response) -> {
          requests.add(request);
          response.append(proxy.exchange(serverAddress, request));
        });
    client
        .getSlotChannel()
        .adoptTable(SlotTable.INITIAL.withReplacement(SERVER, TestEndpoint.createAddress(50)));
    sendRequest();
  }

  @Test
  void rejectsARepeatedRequest() {
    assertThatThrownBy(() -> proxy.exchange(serverAddress, requests.getLast()))
        .isInstanceOf(IOException.class);
    assertThat(servedCount).isOne();
  }

  @Test
  void servesNoRequestThatItHasForgotten() throws IOException {
    byte[] captured = requests.getLast();
    for (int count = 0; count < BulkReplayFilter.REQUESTS_PER_CHALLENGE; count++) {
      sendRequest();
    }

    proxy.exchange(serverAddress, captured);

    assertThat(servedCount).isEqualTo(1 + BulkReplayFilter.REQUESTS_PER_CHALLENGE);
  }

  @Test
  void servesNoRequestToAnEarlierProcess() throws IOException {
    listener.close();
    startListener(new TestEndpoint(simulation, SERVER));

    proxy.exchange(serverAddress, requests.getLast());
    assertThat(servedCount).isOne();

    sendRequest();
  }

  private Closeable startListener(TestEndpoint endpoint) throws IOException {
    return endpoint
        .transport
        .getBulkTransport()
        .listen(
            (request, response) -> {
              servedCount++;
              response.append(request);
            });
  }

  private void sendRequest() throws IOException {
    assertThat(client.getBulkTransport().exchange(SERVER, new byte[] {9})).containsExactly(9);
  }
}
