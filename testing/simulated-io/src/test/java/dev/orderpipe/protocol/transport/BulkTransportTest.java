package dev.orderpipe.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BulkTransportTest {
  private static final NodeId SERVER = NodeId.of(Role.RISK, 0);
  private static final NodeId CLIENT = NodeId.of(Role.RISK, 1);

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint server = new TestEndpoint(simulation, SERVER);
  private final Transport client = new TestEndpoint(simulation, CLIENT).transport;
  private byte requestCount;

  @BeforeEach
  void startServer() throws IOException {
    server
        .transport
        .getBulkTransport()
        .listen((request, response) -> response.append(request[0], ++requestCount));
  }

  @Test
  void exchangesBodies() throws IOException {
    assertThat(sendRequest(client, SERVER)).containsExactly(9, 1);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "1000000, false", "1000000, true"})
  void compressesABodyIfThatShortensIt(int length, boolean isRandom) throws IOException {
    byte[] expected = new byte[length];
    if (isRandom) {
      simulation.createRandom().nextBytes(expected);
    }
    BulkMessage message = new BulkMessage();
    message.append(expected);
    BulkCompression compression = new BulkCompression();

    compression.encodeBody(message, 0, /* compresses= */ true);
    assertThat(message.getLength())
        .isLessThanOrEqualTo((isRandom ? length : 100) + BulkCompression.TRAILER_BYTES);
    compression.decodeBody(message);
    assertThat(message.toByteArray()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "01ffffffff", "01ffffff7f", "0105000000"})
  void rejectsMalformedResponseBody(String hexBody) {
    BulkMessage body = new BulkMessage();
    body.append(HexFormat.of().parseHex(hexBody));
    assertThatThrownBy(() -> new BulkCompression().decodeBody(body))
        .isInstanceOf(IOException.class);
  }

  @Test
  void rejectsGatewayKeyBeforeCallingHandler() {
    Key gatewayKey = TestEndpoint.NODE_KEY.deriveClientKey(1);
    var impersonator = new TestEndpoint(simulation, TestEndpoint.SETTINGS, CLIENT, gatewayKey);
    assertThatThrownBy(() -> sendRequest(impersonator.transport, SERVER))
        .hasMessageContaining("key is probably wrong");
    assertThat(requestCount).isZero();
  }

  @Test
  void rejectsRequestForOtherNode() {
    NodeId other = NodeId.of(Role.RISK, 2);
    client
        .getSlotChannel()
        .adoptTable(SlotTable.INITIAL.withReplacement(other, server.socket.getLocalAddress()));
    assertThatThrownBy(() -> sendRequest(client, other))
        .hasMessageContaining("addressed to another");
  }

  @Test
  void rejectsResponseToEarlierRequest() throws IOException {
    sendRequest(client, SERVER); // The first response that the proxy sees must have a body.
    Network proxy = simulation.createProcess("proxy").getNetwork();
    List<byte[]> responses = new ArrayList<>();
    proxy.listen(
        TestEndpoint.createAddress(50),
        (request, response) -> {
          responses.add(proxy.exchange(server.socket.getLocalAddress(), request));
          response.append(responses.getFirst());
        });
    client
        .getSlotChannel()
        .adoptTable(SlotTable.INITIAL.withReplacement(SERVER, TestEndpoint.createAddress(50)));
    assertThat(sendRequest(client, SERVER)).containsExactly(9, 2);
    assertThatThrownBy(() -> sendRequest(client, SERVER)).hasMessageContaining("tag is invalid");
  }

  private static byte[] sendRequest(Transport transport, NodeId target) throws IOException {
    return transport.getBulkTransport().exchange(target, new byte[] {9});
  }
}
