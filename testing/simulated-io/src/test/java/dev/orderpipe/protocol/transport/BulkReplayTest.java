package dev.orderpipe.protocol.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BulkReplayTest {
  private static final NodeId SERVER = NodeId.of(Role.RISK, 0);
  private static final NodeId CLIENT = NodeId.of(Role.RISK, 1);

  @Test
  @ExpectedToFail(
      value = "a bulk request between nodes has no proof of freshness",
      withExceptions = AssertionError.class)
  void rejectsARepeatedRequest() throws IOException {
    Simulation simulation = new Simulation(1);
    TestEndpoint server = new TestEndpoint(simulation, SERVER);
    server.transport.getBulkTransport().listen((_, response) -> response.append((byte) 1));
    InetSocketAddress serverAddress = server.socket.getLocalAddress();
    Network proxy = simulation.createProcess("proxy").getNetwork();
    List<byte[]> requests = new ArrayList<>();
    proxy.listen(
        TestEndpoint.createAddress(50),
        (request, response) -> {
          requests.add(request);
          response.append(proxy.exchange(serverAddress, request));
        });
    Transport client = new TestEndpoint(simulation, CLIENT).transport;
    client
        .getSlotChannel()
        .adoptTable(SlotTable.INITIAL.withReplacement(SERVER, TestEndpoint.createAddress(50)));
    client.getBulkTransport().exchange(SERVER, new byte[] {9});

    assertThatThrownBy(() -> proxy.exchange(serverAddress, requests.getLast()))
        .isInstanceOf(IOException.class);
  }
}
