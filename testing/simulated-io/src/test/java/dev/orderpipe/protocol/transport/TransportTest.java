package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.NODE_KEY;
import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static dev.orderpipe.protocol.transport.TestEndpoint.createAddress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
  private static final NodeId ORDER = NodeId.of(Role.ORDER, 0);
  private static final NodeId RISK = NodeId.of(Role.RISK, 1);
  private static final MessageType TYPE = MessageType.BATCH;

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint order = new TestEndpoint(simulation, ORDER);
  private final TestEndpoint risk = new TestEndpoint(simulation, RISK);

  @Test
  void packsClientMessagesOfEveryLengthIntoEqualDatagrams() {
    TestEndpoint gateway =
        new TestEndpoint(simulation, 1, NODE_KEY.deriveClientKey(1)).proveAddress(risk);
    List<String> bodies =
        IntStream.rangeClosed(0, order.transport.getMaxMessageLength())
            .mapToObj("x"::repeat)
            .toList();
    bodies.forEach(
        body -> appendText(gateway.transport.getOutbox(RISK), MessageType.REQUESTS, body));
    List<byte[]> datagrams = gateway.flushDatagrams();
    assertThat(datagrams).hasSizeLessThan(bodies.size()).allMatch(data -> data.length == 1472);
    assertThat(risk.receive(datagrams)).map(Message::body).isEqualTo(bodies);
  }

  @Test
  void truncatesLastMessage() {
    Outbox outbox = order.transport.getOutbox(RISK);
    appendText(outbox, TYPE, "first and more");
    outbox.truncate(5);
    appendText(outbox, MessageType.MARKS, "second");
    assertThat(risk.receive(order.flushDatagrams()))
        .containsExactly(
            new Message("order-1", TYPE, "first"),
            new Message("order-1", MessageType.MARKS, "second"));
  }

  @Test
  void sendsGroupDatagramToAllMembersButSelf() {
    appendText(order.transport.getGroupOutbox(Role.ORDER), TYPE, "body");
    List<byte[]> datagrams = order.flushDatagrams();
    assertThat(order.socket.targets).containsExactly(createAddress(4), createAddress(5));
    assertThat(new TestEndpoint(simulation, NodeId.of(Role.ORDER, 2)).receive(datagrams))
        .hasSize(1);
    assertThat(risk.receive(datagrams)).isEmpty();
  }

  @Test
  void keepsMessagesOfDifferentClientsApart() {
    appendText(order.transport.getClientOutbox(1, createAddress(21)), TYPE, "one");
    appendText(order.transport.getClientOutbox(1000, createAddress(22)), TYPE, "thousand");
    TestEndpoint gateway = new TestEndpoint(simulation, 1000, NODE_KEY.deriveClientKey(1000));
    assertThat(gateway.receive(order.flushDatagrams()))
        .map(Message::body)
        .containsExactly("thousand");
    assertThat(order.socket.targets).containsExactly(createAddress(21), createAddress(22));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 200_000})
  void countsEachLostDatagramOnce(long intervalNs) {
    for (int i = 1; i <= 8000; i++) {
      byte[] datagram = order.createDatagram(RISK, TYPE);
      if (i % 100 != 0 || i > 5000) {
        risk.receive(List.of(datagram, datagram));
      }
      simulation.runFor(Duration.ofNanos(intervalNs));
    }
    assertThat(risk.transport.getLostCount(ORDER)).isEqualTo(50);
    assertThat(risk.transport.getReceivedCount(ORDER)).isEqualTo(7950);
  }

  @Test
  void countsOnlyLossesThatNoRecentOverflowExplains() {
    for (int i = 1; i <= 1000; i++) {
      byte[] datagram = order.createDatagram(RISK, TYPE);
      if (i == 100 || i == 101) {
        risk.socket.overflowCount += 2;
      } else if (i != 800) {
        risk.receive(datagram);
      }
      simulation.runFor(Duration.ofMillis(1));
    }
    assertThat(risk.transport.getLostCount(ORDER)).isEqualTo(1);
  }

  /** The receiver reads 64 datagrams every 100 ms, and so reaches the gap after a second. */
  @Test
  void attributesAGapToAnOverflowHoweverLongTheBacklogBeforeItTakes() {
    risk.socket.overflowCount = 2;
    for (int poll = 0; poll < 15; poll++) {
      List<byte[]> datagrams = new ArrayList<>();
      for (int i = 0; i < (poll == 10 ? 66 : 64); i++) {
        datagrams.add(order.createDatagram(RISK, TYPE));
      }
      risk.receive(datagrams.subList(datagrams.size() - 64, datagrams.size()));
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(risk.transport.getLostCount(ORDER)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"200, 2", "1000, 0"})
  void countsLossesBeforeAnIdlePeriodOnlyIfItIsShort(int idleMs, int expectedLostCount) {
    for (int i = 1; i <= 200; i++) {
      byte[] datagram = order.createDatagram(RISK, TYPE);
      if (i != 90 && i != 100) {
        risk.receive(datagram);
      }
      simulation.runFor(Duration.ofMillis(i == 100 ? idleMs : 1));
    }
    assertThat(risk.transport.getLostCount(ORDER)).isEqualTo(expectedLostCount);
  }

  @Test
  void answersLossProbeWithSeparateDatagrams() {
    new LossProbes(order.transport).requestProbes(RISK, 5);
    risk.socket.waitingDatagrams.addAll(order.socket.sentDatagrams);
    risk.transport.poll(new LossProbes(risk.transport));
    order.socket.waitingDatagrams.addAll(risk.socket.sentDatagrams);
    order.transport.poll(new LossProbes(order.transport));
    assertThat(order.transport.getReceivedCount(RISK)).isEqualTo(5);
    assertThat(order.socket.sentDatagrams).hasSize(1);
  }

  /** A socket joins the datagrams between two flushes into one packet, which is lost as a whole. */
  @Test
  void flushesSocketAfterEachLossProbe() {
    new LossProbes(order.transport).sendProbes(RISK, 4);
    assertThat(order.socket.flushedCounts).containsExactly(1, 2, 3, 4);
  }

  @Test
  void countsNoLossForReorderingOutageOrRestart() {
    transferInReversedGroups(order);
    IntStream.range(0, 500).forEach(_ -> order.createDatagram(RISK, TYPE));
    transferInReversedGroups(order);
    transferInReversedGroups(new TestEndpoint(simulation, ORDER));
    assertThat(risk.transport.getReceivedCount(ORDER)).isEqualTo(600);
    assertThat(risk.transport.getLostCount(ORDER)).isZero();
  }

  private void transferInReversedGroups(TestEndpoint sender) {
    for (int group = 0; group < 10; group++) {
      List<byte[]> datagrams =
          IntStream.range(0, 20).mapToObj(_ -> sender.createDatagram(RISK, TYPE)).toList();
      for (byte[] datagram : datagrams.reversed()) {
        risk.receive(datagram);
        simulation.runFor(Duration.ofMillis(1));
      }
    }
  }
}
