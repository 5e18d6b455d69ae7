package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.NODE_KEY;
import static dev.orderpipe.protocol.transport.TestEndpoint.SETTINGS;
import static dev.orderpipe.protocol.transport.TestEndpoint.createAddress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.slot.SlotCiphers;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceRequest;
import dev.orderpipe.protocol.slot.SlotMessage.TableUpdate;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.simulatedio.Simulation;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotChannelTest {
  private static final MessageType TYPE = MessageType.LOSS_PROBE;
  private static final NodeId ORDER = NodeId.of(Role.ORDER, 0);
  private static final NodeId RISK = NodeId.of(Role.RISK, 0);
  private static final SlotTable TABLE =
      SlotTable.INITIAL.withReplacement(ORDER, createAddress(50));

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint risk = new TestEndpoint(simulation, RISK);
  private final SlotChannel channel = risk.transport.getSlotChannel();

  @Test
  void sendsToTheNewInstanceAndAcceptsItsMessages() {
    TestEndpoint instance = new TestEndpoint(simulation, ORDER);
    instance.transport.getSlotChannel().adoptTable(TABLE);
    channel.adoptTable(TABLE);
    channel.adoptTable(SlotTable.INITIAL);
    risk.createDatagram(ORDER, TYPE);
    assertThat(risk.socket.targets).containsExactly(createAddress(50));
    assertThat(risk.receive(instance.createDatagram(RISK, TYPE))).hasSize(1);
  }

  @Test
  void fencesTheOldInstanceAndSendsItTheTable() {
    TestEndpoint oldInstance = new TestEndpoint(simulation, ORDER);
    channel.adoptTable(TABLE);
    assertThat(risk.receive(oldInstance.createDatagram(RISK, TYPE))).isEmpty();
    oldInstance.receive(risk.flushDatagrams());
    assertThat(oldInstance.transport.getSlotChannel().getTable()).isEqualTo(TABLE);
  }

  @Test
  void requestsTheTableOfANewerSender() {
    TestEndpoint instance = new TestEndpoint(simulation, ORDER);
    instance.transport.getSlotChannel().adoptTable(TABLE);
    risk.receive(instance.createDatagram(RISK, TYPE));
    instance.receive(risk.flushDatagrams());
    risk.receive(instance.flushDatagrams());
    assertThat(channel.getTable()).isEqualTo(TABLE);
  }

  @Test
  void gatewayGetsTheTableOnlyOnRequestAndAsksOneNode() {
    TestEndpoint gateway = new TestEndpoint(simulation, 1, NODE_KEY.deriveClientKey(1));
    gateway.proveAddress(risk);
    TestEndpoint order = new TestEndpoint(simulation, ORDER);
    channel.adoptTable(TABLE);
    order.transport.getSlotChannel().adoptTable(TABLE);

    risk.receive(gateway.createDatagram(RISK, MessageType.SESSION_PROBE));
    assertThat(risk.flushDatagrams()).isEmpty();

    for (TestEndpoint node : List.of(risk, order)) {
      node.transport.getClientOutbox(1, createAddress(51)).claim(TYPE, 0);
      gateway.receive(node.flushDatagrams());
    }
    List<byte[]> requests = gateway.flushDatagrams();
    assertThat(requests).hasSize(1);

    risk.receive(requests);
    gateway.receive(risk.flushDatagrams());
    assertThat(gateway.transport.getSlotChannel().getTable()).isEqualTo(TABLE);
  }

  @Test
  void nodeRequestsNoTableFromAGateway() {
    TestEndpoint gateway = new TestEndpoint(simulation, 1, NODE_KEY.deriveClientKey(1));
    gateway.proveAddress(risk);
    gateway.transport.getSlotChannel().adoptTable(TABLE);
    risk.transport.deriveGatewayKeys(/* gatewayCount= */ 1);

    assertThat(risk.receive(gateway.createDatagram(RISK, MessageType.SESSION_PROBE))).hasSize(1);
    assertThat(risk.flushDatagrams()).isEmpty();
  }

  @Test
  void clientFindsTheTableBySearching() {
    TestEndpoint gateway = new TestEndpoint(simulation, 1, NODE_KEY.deriveClientKey(1));
    channel.adoptTable(TABLE);
    gateway.transport.getSlotChannel().searchTable(0);
    risk.receive(gateway.flushDatagrams().getFirst());
    gateway.receive(risk.flushDatagrams());
    assertThat(gateway.transport.getSlotChannel().getTable()).isEqualTo(TABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {Principals.OPERATOR, 1})
  void nodeTakesNoTableFromAClient(int principal) {
    risk.receive(encodeMessage(principal, new TableUpdate(TABLE)));
    assertThat(channel.getTable()).isEqualTo(SlotTable.INITIAL);
    assertThat(risk.getRejectionCount(Rejection.FORBIDDEN_TYPE)).isOne();
  }

  @Test
  void onlyAnOperatorMayRequestAReplacement() {
    List<SlotMessage> messages = new ArrayList<>();
    channel.setMessageListener((message, _, _) -> messages.add(message));
    SlotMessage request = new ReplaceRequest(1, 2, ORDER, InetAddress.getLoopbackAddress());
    risk.receive(encodeMessage(1, request));
    assertThat(messages).isEmpty();
    risk.receive(encodeMessage(Principals.OPERATOR, request));
    assertThat(messages).containsExactly(request);
  }

  @Test
  void ignoresEveryTruncatedOrAlteredDatagram() {
    byte[] datagram = encodeMessage(SlotDatagram.NODES, new TableUpdate(TABLE));
    for (int index = 0; index < datagram.length; index++) {
      byte[] altered = datagram.clone();
      altered[index] ^= 0x40;
      risk.receive(List.of(altered, Arrays.copyOf(datagram, index)));
    }
    assertThat(channel.getTable()).isEqualTo(SlotTable.INITIAL);
    risk.receive(datagram);
    assertThat(channel.getTable()).isEqualTo(TABLE);
  }

  private static byte[] encodeMessage(int principal, SlotMessage message) {
    return new SlotDatagram(0, principal, 0, 0, message)
        .encode(
            SETTINGS.clusterId(),
            SETTINGS.siteId(),
            new SlotCiphers(
                Primitives.createPortable(),
                new PeerKeys(List.of(NODE_KEY.openKeyring(Principals.NODES)))));
  }
}
