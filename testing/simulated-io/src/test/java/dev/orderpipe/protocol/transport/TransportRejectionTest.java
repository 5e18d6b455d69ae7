package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.NODE_KEY;
import static dev.orderpipe.protocol.transport.TestEndpoint.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.simulatedio.Simulation;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TransportRejectionTest {
  private static final NodeId TARGET = NodeId.of(Role.SEQUENCER, 0);
  private static final NodeId PEER = NodeId.of(Role.SEQUENCER, 1);
  private static final Key GATEWAY_KEY = NODE_KEY.deriveClientKey(7);
  private static final MessageType CLIENT_TYPE = MessageType.REQUESTS;

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint node = new TestEndpoint(simulation, TARGET);
  private final TestEndpoint gateway =
      new TestEndpoint(simulation, 7, GATEWAY_KEY).proveAddress(node);
  private final byte[] datagram = gateway.createDatagram(TARGET, CLIENT_TYPE);

  @Test
  void rejectsEveryTruncationAndBitFlipWithoutChangingState() {
    for (int length = 0; length < datagram.length; length++) {
      assertThat(node.receive(Arrays.copyOf(datagram, length))).isEmpty();
    }
    for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
      byte[] corrupt = datagram.clone();
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(node.receive(corrupt)).isEmpty();
    }
    assertThat(node.getRejectionCount(Rejection.UNKNOWN_VERSION)).isEqualTo(Byte.SIZE);
    assertThat(node.receive(datagram))
        .containsExactly(new Message("client-7", CLIENT_TYPE, "body"));
  }

  @Property(tries = 500, seed = "1")
  void rejectsRandomBytesWithOrWithoutValidEnvelope(@ForAll byte[] bytes) {
    assertThat(node.receive(List.of(bytes, replaceFrames(datagram, bytes)))).isEmpty();
  }

  @Property(tries = 500, seed = "1")
  void deliversOnlyBytesInsideAuthenticDatagramWithRandomFraming(@ForAll byte[] frames) {
    byte[] signed = replaceFrames(gateway.createDatagram(TARGET, CLIENT_TYPE), frames);
    sealDatagram(signed);
    int deliveredBytes =
        node.receive(signed).stream().mapToInt(message -> message.body().length() + 3).sum();
    assertThat(deliveredBytes).isLessThanOrEqualTo(frames.length);
    assertThat(node.getRejectionCount(Rejection.AUTHENTICATION_FAILURE)).isZero();
  }

  @Test
  void rejectsReplayAlsoAfterSenderRestarted() {
    byte[] afterRestart =
        new TestEndpoint(simulation, 7, GATEWAY_KEY)
            .proveAddress(node)
            .createDatagram(TARGET, CLIENT_TYPE);
    assertThat(node.receive(List.of(datagram, afterRestart))).hasSize(2);
    assertThat(node.receive(List.of(datagram, afterRestart))).isEmpty();
    assertThat(node.getRejectionCount(Rejection.REPLAY)).isEqualTo(2);
  }

  @Test
  void rejectsGatewayKeyUsedAsNodeOperatorOrOtherGateway() {
    for (TestEndpoint impersonator :
        List.of(
            new TestEndpoint(simulation, SETTINGS, PEER, GATEWAY_KEY),
            new TestEndpoint(simulation, Principals.OPERATOR, GATEWAY_KEY),
            new TestEndpoint(simulation, 8, GATEWAY_KEY))) {
      assertThat(node.receive(impersonator.createDatagram(TARGET, CLIENT_TYPE))).isEmpty();
    }
    assertThat(node.getRejectionCount(Rejection.AUTHENTICATION_FAILURE)).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"SESSION_PROBE", "OPEN_SESSION", "CLOSE_SESSION", "REQUESTS", "REPLY_NAK"})
  void rejectsEveryOtherMessageTypeFromGateway(MessageType type) {
    assertThat(node.receive(gateway.createDatagram(TARGET, type))).isEmpty();
    assertThat(node.getRejectionCount(Rejection.FORBIDDEN_TYPE)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUESTS", "STATUS_REQUEST", "REPLIES", "CLUSTER_STATE", "LOG_STATUS"})
  void rejectsMessageTypeOfAnotherRole(MessageType type) {
    TestEndpoint risk = new TestEndpoint(simulation, NodeId.of(Role.RISK, 0));

    assertThat(node.receive(risk.createDatagram(TARGET, type))).isEmpty();
    assertThat(node.getRejectionCount(Rejection.FORBIDDEN_TYPE)).isOne();
  }

  @Test
  void rejectsUnknownMessageType() {
    byte[] signed = replaceFrames(datagram, new byte[] {(byte) 255, 0, 0});
    sealDatagram(signed);

    assertThat(node.receive(signed)).isEmpty();
    assertThat(node.getRejectionCount(Rejection.FORBIDDEN_TYPE)).isOne();
  }

  @Test
  void rejectsDatagramForOtherNodePartitionOrCluster() {
    for (TestEndpoint recipient :
        List.of(
            gateway,
            new TestEndpoint(simulation, PEER),
            createTarget(42, 1),
            createTarget(43, 0))) {
      assertThat(recipient.receive(datagram)).isEmpty();
      assertThat(recipient.getRejectionCount(Rejection.MISDIRECTED)).isOne();
    }
  }

  private TestEndpoint createTarget(long clusterId, int partition) {
    var settings = new TransportSettings(clusterId, partition, SETTINGS.nodeAddresses(), 1472);
    return new TestEndpoint(simulation, settings, TARGET, NODE_KEY);
  }

  private static byte[] replaceFrames(byte[] datagram, byte[] frames) {
    byte[] result =
        Arrays.copyOf(datagram, EnvelopeEncoder.BLOCK_LENGTH + frames.length + SivCipher.TAG_BYTES);
    System.arraycopy(frames, 0, result, EnvelopeEncoder.BLOCK_LENGTH, frames.length);
    return result;
  }

  private static void sealDatagram(byte[] datagram) {
    new SivCipher(Primitives.createPortable(), GATEWAY_KEY, "datagram")
        .sealMessage(
            datagram, 0, EnvelopeEncoder.BLOCK_LENGTH, datagram.length - SivCipher.TAG_BYTES);
  }
}
