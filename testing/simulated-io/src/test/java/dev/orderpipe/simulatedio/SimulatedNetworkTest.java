package dev.orderpipe.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.DatagramSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final int DATAGRAM_COUNT = 100;
  private static final Duration RUN_TIME = Duration.ofSeconds(1);

  /** Sends one numbered datagram per millisecond to its peer, and records what it receives. */
  private static final class Peer implements Agent {
    final List<Integer> received = new ArrayList<>();
    final SimulatedProcess process;
    final DatagramSocket socket;
    final int peerPort;
    int sentCount;
    long deadlineNs;

    Peer(Simulation simulation, String name, int port, int peerPort) throws IOException {
      this.peerPort = peerPort;
      process = simulation.createProcess(name);
      socket = process.getNetwork().openDatagramSocket(createAddress(port));
      process.start(this);
    }

    @Override
    public int doWork(long nowNs) {
      if (nowNs >= deadlineNs) {
        socket.send(createAddress(peerPort), new byte[] {(byte) sentCount++}, 0, 1);
        deadlineNs = sentCount == DATAGRAM_COUNT ? Long.MAX_VALUE : nowNs + 1_000_000;
      }
      return socket.receive((_, data, offset, _) -> received.add((int) data[offset]), 4);
    }

    @Override
    public long getNextDeadlineNs() {
      return deadlineNs;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final Peer first;
  private final Peer second;

  SimulatedNetworkTest() throws IOException {
    first = new Peer(simulation, "first", 1, 2);
    second = new Peer(simulation, "second", 2, 1);
  }

  @Test
  void oneWayPartitionLeavesTheOtherDirectionInOrder() {
    simulation.getNetwork().setLinkLoss("first", "second", 1);
    simulation.runFor(RUN_TIME);
    assertThat(second.received).isEmpty();
    assertThat(first.received).hasSize(DATAGRAM_COUNT).isSorted();
  }

  @Test
  void pausedProcessReceivesItsBacklogAfterResuming() {
    second.process.pause();
    simulation.runFor(RUN_TIME);
    assertThat(second.sentCount).isZero();
    second.process.resume();
    simulation.runFor(RUN_TIME);
    assertThat(second.received).hasSize(DATAGRAM_COUNT);
  }

  @Test
  void timersFollowTheClockRate() {
    second.process.setClockSkew(Duration.ZERO, 0.5);
    assertThat(simulation.runUntil(() -> first.sentCount == DATAGRAM_COUNT, RUN_TIME)).isTrue();
    assertThat(second.sentCount).isBetween(48, 52);
  }

  @Test
  void bulkExchangeFailsOnceTheServerHasCrashed() throws IOException {
    second
        .process
        .getNetwork()
        .listen(createAddress(2), (bytes, response) -> response.append(bytes));
    byte[] request = {7};
    assertThat(first.process.getNetwork().exchange(createAddress(2), request)).isEqualTo(request);
    second.process.crash();
    assertThatIOException()
        .isThrownBy(() -> first.process.getNetwork().exchange(createAddress(2), request));
  }

  @Test
  void seedDeterminesLossDuplicationAndReordering() throws IOException {
    List<Integer> received = runUnreliableNetwork(7);
    assertThat(received).isEqualTo(runUnreliableNetwork(7)).isNotEqualTo(runUnreliableNetwork(8));
    assertThat(received).isNotEqualTo(received.stream().sorted().toList());
    assertThat(Set.copyOf(received))
        .hasSizeLessThan(DATAGRAM_COUNT)
        .hasSizeLessThan(received.size());
  }

  private static List<Integer> runUnreliableNetwork(long seed) throws IOException {
    Simulation simulation = new Simulation(seed);
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE
                .withLoss(0.2)
                .withDuplication(0.2)
                .withReordering(0.2, Duration.ofMillis(10)));
    Peer sender = new Peer(simulation, "sender", 1, 2);
    Peer receiver = new Peer(simulation, "receiver", 2, 1);
    simulation.runFor(RUN_TIME);
    assertThat(sender.sentCount).isEqualTo(DATAGRAM_COUNT);
    return receiver.received;
  }

  private static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
