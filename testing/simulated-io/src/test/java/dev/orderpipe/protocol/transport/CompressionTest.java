package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.simulatedio.Simulation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  private static final NodeId SENDER = NodeId.of(Role.ORDER, 0);
  private static final MessageType TYPE = MessageType.BATCH;

  private final Simulation simulation = new Simulation(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final TestEndpoint sender = createEndpoint(SENDER);
  private final TestEndpoint receiver = createEndpoint(NodeId.of(Role.RISK, 1));

  @Test
  void sendsBurstInFewerDatagrams() {
    List<String> bodies = createBodies(200);

    List<byte[]> datagrams = sendBodies(sender, bodies);

    assertThat(datagrams).hasSizeLessThan(150);

    assertThat(receiver.receive(datagrams)).map(Message::body).isEqualTo(bodies);
  }

  @Test
  void sendsIncompressiblePacketUnchanged() {
    byte[] body = new byte[5000];
    random.nextBytes(body);
    sender.transport.getGroupOutbox(Role.RISK).append(TYPE, new Buffer(body), 0, body.length);

    assertThat(receiver.receive(sendBodies(sender, List.of())))
        .map(Message::body)
        .containsExactly(new String(body, US_ASCII));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab", "\1\0\0\0too long", "\3\0\0\0\0\1\0", "\2\0\0\0\20x"})
  void rejectsMalformedContent(String body) {
    appendText(sender.transport.getGroupOutbox(Role.RISK), MessageType.COMPRESSED, body);

    assertThat(receiver.receive(sender.flushDatagrams())).isEmpty();
    assertThat(receiver.getRejectionCount(Rejection.MALFORMED)).isOne();
  }

  private TestEndpoint createEndpoint(NodeId node) {
    TransportSettings settings =
        new TransportSettings(
            42,
            0,
            TestEndpoint.SETTINGS.nodeAddresses(),
            1472,
            /* compressesBursts= */ true,
            SlotTable.INITIAL,
            List.of(),
            0,
            /* siteId= */ 42);
    return new TestEndpoint(simulation, settings, node, TestEndpoint.NODE_KEY);
  }

  /** Each body takes most of a datagram, and 40% of it is redundant. */
  private List<String> createBodies(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> new String(random.ints(780, ' ', '~').toArray(), 0, 780) + "-".repeat(520))
        .toList();
  }

  private static List<byte[]> sendBodies(TestEndpoint source, List<String> bodies) {
    bodies.forEach(body -> appendText(source.transport.getGroupOutbox(Role.RISK), TYPE, body));
    List<byte[]> copies = source.flushDatagrams();
    return IntStream.range(0, copies.size() / NodeId.GROUP_SIZE)
        .mapToObj(i -> copies.get(i * NodeId.GROUP_SIZE))
        .toList();
  }
}
