package dev.orderpipe.simulatedio.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Network;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkContractTest extends IoContract {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress(LOOPBACK, 0);

  private final List<byte[]> datagrams = new ArrayList<>();
  private final List<InetSocketAddress> sources = new ArrayList<>();
  private Network network;
  private DatagramSocket sender;
  private DatagramSocket receiver;

  @BeforeEach
  void openSockets() throws IOException {
    network = fixture.getEnvironment().getNetwork();
    sender = network.openDatagramSocket(ANY_PORT);
    receiver = network.openDatagramSocket(ANY_PORT);
  }

  @Test
  void preservesBoundariesOrderAndSourceOfDatagrams() {
    List<byte[]> expected = new ArrayList<>();
    for (int length : new int[] {1472, 1472, 1472, 90, 90, 1472, 0, 0, 7, 65_000, 1472, 1}) {
      expected.add(createBytes(length, expected.size()));
    }
    IntStream.range(0, 70).forEach(seed -> expected.add(createBytes(100, seed)));
    expected.forEach(bytes -> sender.send(receiver.getLocalAddress(), bytes, 0, bytes.length));
    sender.flush();
    receiveDatagrams(receiver, expected.size());
    assertThat(datagrams).containsExactlyElementsOf(expected);
    assertThat(sources).containsOnly(sender.getLocalAddress());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void separatesInterleavedTargets(int targetCount) throws IOException {
    List<DatagramSocket> targets = new ArrayList<>();
    for (int i = 0; i < targetCount; i++) {
      targets.add(network.openDatagramSocket(ANY_PORT));
    }
    for (int i = 0; i < 2 * targetCount; i++) {
      sender.send(targets.get(i % targetCount).getLocalAddress(), createBytes(500, i), 0, 500);
    }
    sender.flush();
    for (int i = 0; i < targetCount; i++) {
      receiveDatagrams(targets.get(i), 2);
      assertThat(datagrams)
          .containsExactly(createBytes(500, i), createBytes(500, (long) i + targetCount));
    }
  }

  @Test
  void wakesUpOnlyForItsSourcesAndThenReceivesAllDatagrams() throws IOException {
    assumeTrue(implementation != IoFixture.Implementation.NIO);
    DatagramSocket other = network.openDatagramSocket(ANY_PORT);
    // The second round moves the source.
    for (DatagramSocket source : List.of(sender, other)) {
      DatagramSocket deferred = source.equals(sender) ? other : sender;
      receiver.setWakeUpSources(List.of(source.getLocalAddress()));
      Clock clock = fixture.getEnvironment().getClock();
      long deadlineNs = clock.getMonotonicNs() + 20_000_000;
      fixture.setDeadlineNs(deadlineNs);
      sendAndReceive(deferred);
      assertThat(clock.getMonotonicNs()).isGreaterThanOrEqualTo(deadlineNs);

      fixture.setDeadlineNs(Long.MAX_VALUE);
      sendAndReceive(source);
      receiver.setWakeUpSources(List.of());
      sendAndReceive(deferred);
    }
  }

  private void sendAndReceive(DatagramSocket source) {
    sources.clear();
    // The first cycle only sends, so that a wait precedes the reception.
    fixture.setWork(
        () -> {
          source.send(receiver.getLocalAddress(), new byte[1], 0, 1);
          source.flush();
          fixture.setWork(() -> receiver.receive(this::recordDatagram, 4));
          return 0;
        });
    fixture.runUntil(() -> !sources.isEmpty());
    assertThat(sources).containsExactly(source.getLocalAddress());
  }

  @Test
  void wildcardSocketExchangesDatagramsWithLoopback() throws IOException {
    DatagramSocket wildcard = network.openDatagramSocket(new InetSocketAddress(0));
    sendByte(wildcard, receiver.getLocalAddress());
    receiveDatagrams(receiver, 1);
    sendByte(receiver, sources.getFirst());
    receiveDatagrams(wildcard, 1);
    assertThat(sources).containsExactly(receiver.getLocalAddress());
  }

  @Test
  void treatsFailedSendAsLoss() {
    sendByte(
        sender,
        InetSocketAddress.createUnresolved("localhost", receiver.getLocalAddress().getPort()));
    sendByte(sender, sender.getLocalAddress());
    receiveDatagrams(sender, 1);
    assertThat(sources).containsExactly(sender.getLocalAddress());
  }

  @Test
  void bindsPortOnlyAfterItsSocketIsClosed() throws IOException {
    InetSocketAddress address = receiver.getLocalAddress();
    assertThatThrownBy(() -> network.openDatagramSocket(address))
        .isInstanceOf(BindException.class)
        .hasMessageContaining(String.valueOf(address.getPort()));
    receiver.close();
    assertThat(network.openDatagramSocket(address).getLocalAddress()).isEqualTo(address);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, Network.MAX_BULK_MESSAGE_BYTES})
  void exchangesBulkMessages(int length) throws IOException {
    InetSocketAddress address = findFreeTcpAddress();
    byte[] request = createBytes(length, 1);
    try (Closeable _ = network.listen(address, (bytes, response) -> response.append(bytes))) {
      assertThat(network.exchange(address, request)).isEqualTo(request);
    }
  }

  @Test
  void exchangeFollowsRestartAndEndOfServer() throws IOException {
    InetSocketAddress address = findFreeTcpAddress();
    for (byte answer : new byte[] {1, 2}) {
      try (Closeable _ = network.listen(address, (_, response) -> response.append(answer))) {
        assertThat(network.exchange(address, new byte[0])).containsExactly(answer);
        assertThat(network.exchange(address, new byte[0])).containsExactly(answer);
      }
    }
    assertThatThrownBy(() -> network.exchange(address, new byte[0]))
        .isInstanceOf(ConnectException.class);
  }

  @Test
  void reportsFailureOfBulkHandler() throws IOException {
    InetSocketAddress address = findFreeTcpAddress();
    Network.BulkHandler handler =
        (_, _) -> {
          throw new IOException("no such snapshot");
        };
    try (Closeable _ = network.listen(address, handler)) {
      assertThatThrownBy(() -> network.exchange(address, new byte[1]))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("no such snapshot");
    }
  }

  private static InetSocketAddress findFreeTcpAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, LOOPBACK)) {
      return new InetSocketAddress(LOOPBACK, socket.getLocalPort());
    }
  }

  private static void sendByte(DatagramSocket socket, InetSocketAddress target) {
    socket.send(target, new byte[1], 0, 1);
    socket.flush();
  }

  private void receiveDatagrams(DatagramSocket socket, int count) {
    datagrams.clear();
    sources.clear();
    fixture.setWork(() -> socket.receive(this::recordDatagram, 4));
    fixture.runUntil(() -> datagrams.size() >= count);
  }

  private void recordDatagram(InetSocketAddress source, byte[] data, int offset, int length) {
    sources.add(source);
    datagrams.add(Arrays.copyOfRange(data, offset, offset + length));
  }
}
