package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.simulatedio.Simulation;
import java.util.ArrayList;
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
  void sendsBurstInFewerAndFullDatagrams() {
    List<String> bodies = createBodies(200);

    List<byte[]> datagrams = sendBodies(sender, bodies);

    assertThat(datagrams).hasSizeLessThan(150);
    assertThat(datagrams.subList(0, datagrams.size() - 1)).allMatch(data -> data.length == 1472);
    assertThat(receiver.receive(datagrams)).map(Message::body).isEqualTo(bodies);
  }

  @Test
  void losesOnlyTheBlocksOfALostDatagram() {
    for (int lostIndex = 0; lostIndex < 12; lostIndex++) {
      List<String> bodies = createBodies(30);
      List<byte[]> datagrams = new ArrayList<>(sendBodies(sender, bodies));
      datagrams.remove(lostIndex);

      List<String> received = receiver.receive(datagrams).stream().map(Message::body).toList();

      assertThat(received).hasSizeBetween(24, 27);
      assertThat(bodies).containsSubsequence(received);
    }
  }

  @Test
  void joinsNoFragmentsOfDifferentBoots() {
    byte[] firstOfOldBoot = sendBodies(sender, createBodies(3)).getFirst();
    byte[] secondOfNewBoot = sendBodies(createEndpoint(SENDER), createBodies(3)).get(1);

    assertThat(receiver.receive(List.of(firstOfOldBoot, secondOfNewBoot))).isEmpty();
    assertThat(receiver.getRejectionCount(Rejection.MALFORMED)).isZero();
  }

  @Test
  void skipsOnlyBlocksThatConsistOfDuplicates() {
    List<String> bodies = createBodies(30);
    List<String> duplicates = bodies.subList(0, 28);
    receiver.transport.setDuplicateFilter(
        (_, buffer, offset, length) -> {
          String header = new String(buffer.byteArray(), offset, length, US_ASCII);
          return duplicates.stream().anyMatch(body -> body.startsWith(header));
        });
    Outbox outbox = sender.transport.getGroupOutbox(Role.RISK);
    for (String body : bodies) {
      appendText(outbox, TYPE, body);
      outbox.markSkippable();
    }

    List<Message> received = receiver.receive(sendBodies(sender, List.of("marks")));

    assertThat(received)
        .map(Message::body)
        .containsExactly(bodies.get(27), bodies.get(28), bodies.get(29), "marks");
    assertThat(receiver.getRejectionCount(Rejection.MALFORMED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab", "\1\0\0\0too long", "\3\0\0\0\0\1\0", "\2\0\0\0\20x"})
  void rejectsMalformedFragment(String body) {
    appendText(sender.transport.getGroupOutbox(Role.RISK), MessageType.FRAGMENT, body);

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
            0);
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
