package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.NODE_KEY;
import static dev.orderpipe.protocol.transport.TestEndpoint.SETTINGS;
import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.KeyChange.Action;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.slot.KeyMessage;
import dev.orderpipe.protocol.slot.SlotCiphers;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.simulatedio.Simulation;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyExchangeTest {
  private static final NodeId TARGET = NodeId.of(Role.SEQUENCER, 0);
  private static final NodeId PEER = NodeId.of(Role.ORDER, 0);
  private static final Key NEW_KEY = Key.generate(new SplittableRandom(2));

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint node = new TestEndpoint(simulation, TARGET);
  private final Keyring nodeKeys = node.transport.getKeyring();

  @Test
  void aRevokedGatewayOfARangeLosesOnlyItsOwnMessages() {
    TestEndpoint range =
        new TestEndpoint(simulation, 7, NODE_KEY.deriveClientKey(7), NODE_KEY.deriveClientKey(8))
            .proveAddress(node);
    applyChange(new KeyChange(Action.REVOKE, 7, 0, ""));
    for (int gatewayId : new int[] {7, 8}) {
      range.transport.selectGateway(gatewayId);
      appendText(range.transport.getOutbox(TARGET), MessageType.REQUESTS, "body");
    }

    assertThat(node.receive(range.flushDatagrams()))
        .map(Message::sender)
        .containsExactly("client-8");
    range.receive(node.flushDatagrams());
    assertThat(List.of(range.transport.isKeyRevoked(7), range.transport.isKeyRevoked(8)))
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @CsvSource({"false,false,0", "true,false,1", "true,true,0"})
  void grantsAClientOnlyAnActiveKeyThatIsNotRevoked(
      boolean isActive, boolean isRevoked, int expectedGeneration) {
    TestEndpoint gateway = new TestEndpoint(simulation, 7, NODE_KEY.deriveClientKey(7));
    nodeKeys.addKey(1, NEW_KEY);
    applyChange(KeyChange.forGeneration(Action.ACTIVATE, isActive ? 1 : 0));
    applyChange(new KeyChange(isRevoked ? Action.REVOKE : Action.ISSUE, 7, 0, ""));

    List<byte[]> wire = requestNewKey(gateway);

    KeyBundle keys = gateway.transport.getKeyring().getKeys();
    assertThat(keys.getNewestGeneration()).isEqualTo(expectedGeneration);
    assertThat(nodeKeys.getKeys().derives(keys)).isTrue();
    // Even with the old key, a recording shows only the masked key.
    SlotCiphers oldCiphers =
        new SlotCiphers(
            Primitives.createPortable(),
            new PeerKeys(List.of(NODE_KEY.openKeyring(Principals.NODES))));
    assertThat(wire)
        .map(
            data ->
                SlotDatagram.decode(
                        SETTINGS.clusterId(), SETTINGS.siteId(), oldCiphers, data, 0, data.length)
                    .message())
        .filteredOn(KeyMessage.HandoverGrant.class::isInstance)
        .hasSize(expectedGeneration)
        .noneMatch(
            grant ->
                ((KeyMessage.HandoverGrant) grant)
                    .grant()
                    .maskedKey()
                    .equals(NEW_KEY.deriveClientKey(7)));
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1,1", "127.0.0.9,0"})
  void grantsTheNodeKeyOnlyToAKnownHost(String host, int expectedGeneration) {
    TestEndpoint peer = new TestEndpoint(simulation, PEER);
    nodeKeys.addKey(1, NEW_KEY);
    node.socket.source = new InetSocketAddress(InetAddress.ofLiteral(host), 9003);

    requestNewKey(peer);

    assertThat(peer.transport.getKeyring().getKeys().getNewestGeneration())
        .isEqualTo(expectedGeneration);
  }

  @Test
  void aRetiredNodeKeyNeitherSendsNorGetsItsSuccessor() {
    TestEndpoint peer = new TestEndpoint(simulation, PEER);
    nodeKeys.addKey(1, NEW_KEY);
    applyChange(KeyChange.forGeneration(Action.RETIRE, 1));

    assertThat(node.receive(peer.createDatagram(TARGET, MessageType.MARKS))).isEmpty();
    assertThat(node.getRejectionCount(Rejection.UNKNOWN_KEY)).isOne();
    assertThat(requestNewKey(peer)).isEmpty();
  }

  @Test
  void aClientStopsAcceptingItsPreviousKey() {
    TestEndpoint gateway = new TestEndpoint(simulation, 7, NODE_KEY.deriveClientKey(7));
    TestEndpoint oldNode = new TestEndpoint(simulation, NodeId.of(Role.REPLY, 0));
    nodeKeys.addKey(1, NEW_KEY);
    applyChange(KeyChange.forGeneration(Action.ACTIVATE, 1));
    requestNewKey(gateway);

    for (int expectedCount : new int[] {1, 0}) {
      appendText(
          oldNode.transport.getClientOutbox(7, gateway.socket.getLocalAddress()),
          MessageType.REPLIES,
          "body");
      assertThat(gateway.receive(oldNode.flushDatagrams())).hasSize(expectedCount);
      simulation.runFor(Duration.ofSeconds(11));
    }
  }

  /** Returns the node's answers. */
  private List<byte[]> requestNewKey(TestEndpoint requester) {
    requester
        .transport
        .getSlotChannel()
        .getKeyExchange()
        .fetchGeneration(0, 1, node.socket.getLocalAddress());
    simulation.runFor(Duration.ofMillis(10));
    node.receive(requester.flushDatagrams());
    simulation.runFor(Duration.ofMillis(10));
    List<byte[]> answers = node.flushDatagrams();
    requester.receive(answers);
    simulation.runFor(Duration.ofMillis(10));
    return answers;
  }

  private void applyChange(KeyChange change) {
    nodeKeys.mergeTable(KeyTable.INITIAL.withChange(change));
  }
}
