package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.NODE_KEY;
import static dev.orderpipe.protocol.transport.TestEndpoint.createAddress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.simulatedio.Simulation;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddressChallengesTest {
  private static final NodeId NODE = NodeId.of(Role.REPLY, 0);
  private static final MessageType TYPE = MessageType.STATUS_REQUEST;
  private static final Message MESSAGE = new Message("client-0", TYPE, "body");
  private static final InetSocketAddress OTHER_ADDRESS = createAddress(99);

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint node = new TestEndpoint(simulation, NODE);
  private final TestEndpoint operator = createOperator();

  @Test
  void deliversTheFirstMessageOnceAfterOneRoundTrip() {
    List<byte[]> proof = createProof();

    assertThat(node.receive(proof)).containsExactly(MESSAGE);
    assertThat(node.receive(proof)).isEmpty();
    assertThat(node.receive(operator.createDatagram(NODE, TYPE))).containsExactly(MESSAGE);
  }

  @Test
  void deliversNoReplayAfterTheClientIsEvictedOrTheNodeRestarts() {
    List<byte[]> proof = createProof();
    node.receive(proof);
    byte[] datagram = operator.createDatagram(NODE, TYPE);
    node.receive(datagram);
    for (int i = 0; i < InboundStreams.OPERATOR_CAPACITY; i++) {
      createOperator().proveAddress(node);
    }

    for (TestEndpoint target : List.of(node, new TestEndpoint(simulation, NODE))) {
      assertThat(target.receive(proof)).isEmpty();
      assertThat(target.receive(datagram)).isEmpty();
    }
  }

  @Test
  void copyThatArrivesFirstFromAnotherAddressChangesNothing() {
    List<byte[]> proof = createProof();
    byte[] datagram = operator.createDatagram(NODE, TYPE);

    node.socket.source = OTHER_ADDRESS;
    assertThat(node.receive(proof)).isEmpty();
    assertThat(node.receive(datagram)).isEmpty();
    node.socket.source = node.socket.getLocalAddress();

    assertThat(node.receive(proof)).containsExactly(MESSAGE);
    assertThat(node.receive(datagram)).containsExactly(MESSAGE);
  }

  @Test
  void followsAClientToItsNewAddress() {
    List<byte[]> delayedProof = createProof();
    node.socket.source = OTHER_ADDRESS;
    assertThat(node.receive(createProof())).containsExactly(MESSAGE);

    node.socket.source = node.socket.getLocalAddress();
    assertThat(node.receive(delayedProof)).isEmpty();
    assertThat(node.getRejectionCount(Rejection.STALE_PROOF)).isOne();
  }

  @Test
  void clientAnswersNoChallengeOfAnotherProcess() {
    node.receive(operator.createDatagram(NODE, TYPE));
    TestEndpoint successor = createOperator();
    successor.receive(node.flushDatagrams());

    assertThat(successor.flushDatagrams()).isEmpty();
  }

  private List<byte[]> createProof() {
    assertThat(node.receive(operator.createDatagram(NODE, TYPE))).isEmpty();
    operator.receive(node.flushDatagrams());
    return operator.flushDatagrams();
  }

  private TestEndpoint createOperator() {
    return new TestEndpoint(
        simulation, Principals.OPERATOR, NODE_KEY.deriveClientKey(Principals.OPERATOR));
  }
}
