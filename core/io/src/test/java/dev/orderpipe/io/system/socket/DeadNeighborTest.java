package dev.orderpipe.io.system.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.system.scheduling.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@link #main} in a network namespace with a subnet in which nobody answers ARP. */
class DeadNeighborTest {
  private static final String SETUP_SCRIPT =
      "ip link set lo up && ip link add near type veth peer name far"
          + " && ip address add 192.0.2.1/24 dev near && ip link set near up && ip link set far up";

  /** Enough to fill a send buffer of {@link Poller#SOCKET_BUFFER_BYTES}, too. */
  private static final int DEAD_HOST_COUNT = 100;

  /** Fits into the default receive buffer. */
  private static final int BURST_SIZE = 200;

  private static final int TIMEOUT_MS = 10_000;

  @ParameterizedTest
  @CsvSource({"native, 192.0.2.1", "native, 0.0.0.0", "nio, 192.0.2.1", "nio, 0.0.0.0"})
  void deadHostsDoNotBlockTheExchangeWithALiveOne(String pollerName, String localHost)
      throws IOException, InterruptedException {
    assumeTrue(startInNamespace("true").waitFor() == 0, "network namespaces are unavailable");

    Process process =
        startInNamespace(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            DeadNeighborTest.class.getName(),
            pollerName,
            localHost);

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  static void main(String[] arguments) throws IOException {
    InetAddress liveHost = InetAddress.ofLiteral("192.0.2.1");
    try (Poller poller =
            arguments[0].equals("native")
                ? new LinuxPoller(new AtomicLong(), /* sendWorker= */ null)
                : new NioPoller(Selector.open(), new AtomicLong());
        DatagramSocket peer = new DatagramSocket(0, liveHost)) {
      Poller.Socket socket =
          poller.openSocket(new InetSocketAddress(InetAddress.ofLiteral(arguments[1]), 0));
      peer.setSoTimeout(TIMEOUT_MS);
      for (int hostIndex = 0; hostIndex < DEAD_HOST_COUNT; hostIndex++) {
        InetAddress deadHost = InetAddress.ofLiteral("192.0.2." + (2 + hostIndex));
        sendToDeadHostWhileReceiving(poller, socket, peer, new InetSocketAddress(deadHost, 9000));
        exchangeDatagrams(poller, socket, peer);
      }
      assertThatIOException()
          .as("binding the port again")
          .isThrownBy(() -> poller.openSocket(socket.getLocalAddress()));
      socket.close();
      poller.openSocket(socket.getLocalAddress()).close();
    }
  }

  /** Asserts that no datagram is lost while spare sockets are opened. */
  private static void sendToDeadHostWhileReceiving(
      Poller poller, Poller.Socket socket, DatagramSocket peer, InetSocketAddress deadTarget)
      throws IOException {
    InetSocketAddress target =
        new InetSocketAddress(peer.getLocalAddress(), socket.getLocalAddress().getPort());
    AtomicInteger sentCount = new AtomicInteger();
    Threads.startDaemon("peer", () -> sendBurst(peer, target, sentCount));
    while (sentCount.get() == 0) {
      Thread.onSpinWait();
    }
    byte[] data = new byte[1400];
    for (int count = 0; count < 100; count++) {
      socket.send(deadTarget, data, 0, data.length);
      socket.flush();
    }

    int receivedCount = 0;
    while (receivedCount < BURST_SIZE && poller.poll(TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS))) {
      receivedCount += socket.receive((_, _, _, _) -> {}, BURST_SIZE + 1);
    }
    assertThat(receivedCount).as("received datagrams").isEqualTo(BURST_SIZE);
  }

  private static void sendBurst(
      DatagramSocket peer, InetSocketAddress target, AtomicInteger sentCount) {
    try {
      while (sentCount.getAndIncrement() < BURST_SIZE) {
        peer.send(new DatagramPacket(new byte[1], 1, target));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void exchangeDatagrams(Poller poller, Poller.Socket socket, DatagramSocket peer)
      throws IOException {
    socket.send((InetSocketAddress) peer.getLocalSocketAddress(), new byte[1], 0, 1);
    socket.flush();
    DatagramPacket packet = new DatagramPacket(new byte[1], 1);
    peer.receive(packet);
    assertThat(packet.getPort()).isEqualTo(socket.getLocalAddress().getPort());

    peer.send(packet);
    do {
      assertThat(poller.poll(TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS))).as("answered").isTrue();
    } while (socket.receive((_, _, _, _) -> {}, /* limit= */ 2) == 0);
  }

  private static Process startInNamespace(String... command) throws IOException {
    String script = "unshare -rn sh -c '" + SETUP_SCRIPT + " && exec \"$@\"' sh \"$@\"";
    List<String> words = new ArrayList<>(List.of("sh", "-c", script, "sh"));
    words.addAll(List.of(command));
    return new ProcessBuilder(words).redirectErrorStream(true).start();
  }
}
