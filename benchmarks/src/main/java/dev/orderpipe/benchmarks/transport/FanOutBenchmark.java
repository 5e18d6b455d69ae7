package dev.orderpipe.benchmarks.transport;

import static dev.orderpipe.protocol.NodeId.GROUP_SIZE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Compares ways to deliver a round's three copies to three blocking receivers on loopback. One
 * thread simulates the three senders, and rotates their order in each round.
 */
public final class FanOutBenchmark {
  private enum Mode {
    UNICAST,
    MULTICAST,
    /** Only the sender in a receiver's own slot wakes it. The others send to a second socket. */
    LATE_SOCKET
  }

  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress GROUP = InetAddress.ofLiteral("239.255.0.1");
  private static final int ROUND_COUNT = 6000;
  private static final int DATAGRAM_BYTES = 4000;
  private static final long ROUND_INTERVAL_NS = 500_000;
  private static final long SENDER_SKEW_NS = 60_000;

  private final ByteBuffer datagram = ByteBuffer.allocateDirect(DATAGRAM_BYTES);
  private final List<Receiver> receivers = new ArrayList<>();
  private final DatagramChannel socket = openSocket(new InetSocketAddress(LOOPBACK, 0));
  private final InetSocketAddress groupAddress =
      new InetSocketAddress(GROUP, socket.socket().getLocalPort());
  private final Mode mode;

  private FanOutBenchmark(Mode mode) throws IOException {
    this.mode = mode;
    NetworkInterface loopback = NetworkInterface.getByInetAddress(LOOPBACK);
    socket.setOption(StandardSocketOptions.IP_MULTICAST_IF, loopback);
    socket.setOption(StandardSocketOptions.IP_MULTICAST_TTL, 0);
    for (int replicaIndex = 0; replicaIndex < GROUP_SIZE; replicaIndex++) {
      Receiver receiver =
          new Receiver(mode == Mode.MULTICAST ? groupAddress : new InetSocketAddress(LOOPBACK, 0));
      if (mode == Mode.MULTICAST) {
        receiver.wakingSocket.join(GROUP, loopback);
      }
      receivers.add(receiver);
    }
  }

  static void main() throws IOException, InterruptedException {
    // The first repetition warms up the JIT compiler.
    for (int repetition = 0; repetition < 4; repetition++) {
      for (Mode mode : Mode.values()) {
        new FanOutBenchmark(mode).measureRounds();
      }
    }
  }

  private void measureRounds() throws IOException, InterruptedException {
    List<Thread> threads = receivers.stream().map(Thread.ofPlatform().daemon()::start).toList();
    long sendNs = sendRounds();
    for (Thread thread : threads) {
      thread.join();
    }
    socket.close();
    for (Receiver receiver : receivers) {
      receiver.wakingSocket.close();
      receiver.lateSocket.close();
    }
    double sampleCount = (double) GROUP_SIZE * ROUND_COUNT;
    System.out.printf(
        "mode=%s sender_us=%.1f receiver_cpu_us=%.1f first_copy_delay_us=%.1f%n",
        mode.name().toLowerCase(Locale.ROOT),
        sendNs / 1e3 / sampleCount,
        receivers.stream().mapToLong(receiver -> receiver.cpuNs).sum() / 1e3 / sampleCount,
        receivers.stream().mapToLong(receiver -> receiver.delayNs).sum() / 1e3 / sampleCount);
  }

  /** Returns the time spent in system calls. */
  private long sendRounds() throws IOException {
    long sendNs = 0;
    for (int round = 1; round <= ROUND_COUNT; round++) {
      long roundNs = System.nanoTime();
      datagram.putLong(0, roundNs).putInt(Long.BYTES, round);
      for (int rank = 0; rank < GROUP_SIZE; rank++) {
        long startNs = spinUntil(roundNs + rank * SENDER_SKEW_NS);
        sendCopies((round + rank) % GROUP_SIZE);
        sendNs += System.nanoTime() - startNs;
      }
      spinUntil(roundNs + ROUND_INTERVAL_NS);
    }
    return sendNs;
  }

  private void sendCopies(int senderReplicaIndex) throws IOException {
    if (mode == Mode.MULTICAST) {
      socket.send(datagram.clear(), groupAddress);
      return;
    }
    for (int i = 0; i < GROUP_SIZE; i++) {
      Receiver receiver = receivers.get((senderReplicaIndex + i) % GROUP_SIZE);
      DatagramChannel target =
          mode == Mode.LATE_SOCKET && i > 0 ? receiver.lateSocket : receiver.wakingSocket;
      socket.send(datagram.clear(), target.getLocalAddress());
    }
  }

  private static long spinUntil(long deadlineNs) {
    while (System.nanoTime() - deadlineNs < 0) {
      Thread.onSpinWait();
    }
    return System.nanoTime();
  }

  private static DatagramChannel openSocket(InetSocketAddress address) throws IOException {
    return DatagramChannel.open(StandardProtocolFamily.INET)
        .setOption(StandardSocketOptions.SO_REUSEADDR, address.getAddress().isMulticastAddress())
        .setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)
        .bind(address);
  }

  private static final class Receiver implements Runnable {
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(DATAGRAM_BYTES);
    private final DatagramChannel wakingSocket;
    private final DatagramChannel lateSocket = openSocket(new InetSocketAddress(LOOPBACK, 0));
    private int lastRound;
    private long delayNs;
    private long cpuNs;

    Receiver(InetSocketAddress address) throws IOException {
      wakingSocket = openSocket(address);
      lateSocket.configureBlocking(false);
    }

    @Override
    public void run() {
      try {
        while (lastRound < ROUND_COUNT) {
          wakingSocket.receive(buffer.clear());
          do {
            recordCopy();
          } while (lateSocket.receive(buffer.clear()) != null);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private void recordCopy() {
      if (buffer.getInt(Long.BYTES) > lastRound) {
        lastRound = buffer.getInt(Long.BYTES);
        delayNs += System.nanoTime() - buffer.getLong(0);
      }
    }
  }
}
