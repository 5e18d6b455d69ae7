package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.NODE_KEY;
import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.simulatedio.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateways 7 to 9 share their datagrams. */
class GatewayRangeTest {
  private static final NodeId NODE = NodeId.of(Role.REPLY, 0);

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint node = new TestEndpoint(simulation, NODE);
  private final TestEndpoint gateways = createGateways(7, 8, 9);

  @Test
  void attributesEachMessageOfOneDatagramToItsGateway() {
    gateways.proveAddress(node);
    List<byte[]> datagrams = sendAs(gateways, 9, 7, 8);

    assertThat(datagrams).hasSize(1);
    assertThat(node.receive(datagrams))
        .map(Message::sender)
        .containsExactly("client-9", "client-7", "client-8");
  }

  @Test
  void answersInOneDatagramOnceTheNodeKnowsTheRange() {
    List<byte[]> separate = sendReplies(7, 8, 9);
    assertThat(separate).hasSize(3);
    assertThat(collectRecipients(separate)).containsExactly(7, 8, 9);

    node.receive(gateways.flushDatagrams());
    gateways.receive(node.flushDatagrams());
    node.receive(gateways.flushDatagrams());

    List<byte[]> shared = sendReplies(7, 8, 9);
    assertThat(shared).hasSize(1);
    assertThat(collectRecipients(shared)).containsExactly(7, 8, 9);
  }

  @Test
  void answersASingleGatewayThatReusesTheAddressOfARange() {
    TestEndpoint single = createGateways(7);
    gateways.proveAddress(node);
    single.proveAddress(node);

    assertThat(single.receive(sendReplies(7))).hasSize(1);
  }

  @Test
  void rejectsARangeThatLacksOneKeyInBothDirections() {
    TestEndpoint incomplete = createGateways(7, 8, 10);
    gateways.proveAddress(node);

    assertThat(node.receive(sendAs(incomplete, 7))).isEmpty();
    assertThat(incomplete.receive(sendReplies(7))).isEmpty();
    assertThat(node.getRejectionCount(Rejection.AUTHENTICATION_FAILURE)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Principals.OPERATOR, 6, 10})
  void rejectsASenderOutsideTheRange(int principal) {
    gateways.proveAddress(node);
    assertThat(node.receive(sendAs(gateways, principal))).isEmpty();
    assertThat(node.getRejectionCount(Rejection.FORBIDDEN_TYPE)).isOne();
  }

  @Test
  void keepsTheSelectorWithAMessageOfTheMaximumLength() {
    gateways.proveAddress(node);
    gateways.transport.selectGateway(8);
    appendText(gateways.transport.getOutbox(NODE), MessageType.REPLY_NAK, "short");
    gateways.transport.selectGateway(9);
    appendText(
        gateways.transport.getOutbox(NODE),
        MessageType.REPLY_NAK,
        "x".repeat(gateways.transport.getMaxGatewayMessageLength()));

    assertThat(node.receive(gateways.flushDatagrams()))
        .map(Message::sender)
        .containsExactly("client-8", "client-9");
  }

  /** Returns the gateways from 7 on, with the keys of {@code keyOwners}. */
  private TestEndpoint createGateways(int... keyOwners) {
    return new TestEndpoint(
        simulation,
        7,
        IntStream.of(keyOwners).mapToObj(NODE_KEY::deriveClientKey).toArray(Key[]::new));
  }

  private static List<byte[]> sendAs(TestEndpoint sender, int... gatewayIds) {
    for (int gatewayId : gatewayIds) {
      sender.transport.selectGateway(gatewayId);
      appendText(sender.transport.getOutbox(NODE), MessageType.REPLY_NAK, "body");
    }
    return sender.flushDatagrams();
  }

  /** A {@link RecordingSocket} reports its own address as the source of each datagram. */
  private List<byte[]> sendReplies(int... gatewayIds) {
    for (int gatewayId : gatewayIds) {
      appendText(
          node.transport.getClientOutbox(gatewayId, node.socket.getLocalAddress()),
          MessageType.REPLIES,
          "body");
    }
    return node.flushDatagrams();
  }

  private List<Integer> collectRecipients(List<byte[]> datagrams) {
    List<Integer> recipients = new ArrayList<>();
    gateways.socket.waitingDatagrams.addAll(datagrams);
    gateways.transport.poll((_, _, _, _, _) -> recipients.add(gateways.transport.getRecipient()));
    return recipients;
  }
}
