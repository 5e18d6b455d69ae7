package dev.orderpipe.benchmarks.transport;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;

/** Prints the loopback round trip of a burst of datagrams between two polling threads. */
public final class DatagramBenchmark implements Agent, DatagramSocket.Receiver, AutoCloseable {
  private static final int ROUND_TRIPS = 30_000;

  private final byte[] datagram = new byte[1472];
  private final SystemEnvironment environment;
  private final DatagramSocket socket;
  private final int burstLength;
  private long receivedCount;

  private DatagramBenchmark(PollingSettings settings, int burstLength) throws IOException {
    environment = new SystemEnvironment(settings);
    socket =
        environment
            .getNetwork()
            .openDatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    this.burstLength = burstLength;
  }

  static void main() throws IOException, InterruptedException {
    for (int burstLength : new int[] {1, 8}) {
      measureRoundTrips("nio", PollingSettings.PORTABLE, burstLength);
      measureRoundTrips("native", new PollingSettings(true, 0, false), burstLength);
      measureRoundTrips(
          "native_spinning", new PollingSettings(true, 1_000_000, false), burstLength);
    }
  }

  private static void measureRoundTrips(String name, PollingSettings settings, int burstLength)
      throws IOException, InterruptedException {
    try (var client = new DatagramBenchmark(settings, burstLength);
        var server = new DatagramBenchmark(settings, burstLength)) {
      Thread serverThread = Thread.ofPlatform().start(() -> server.environment.run(server));
      client.sendBurst(server.socket.getLocalAddress());
      client.collectSortedSamples(); // Warm-up.
      long[] samplesNs = client.collectSortedSamples();
      server.environment.stop();
      serverThread.join();
      System.out.printf(
          "poller=%s burst=%d p50_us=%.1f p99_us=%.1f%n",
          name,
          burstLength,
          samplesNs[ROUND_TRIPS / 2] / 1e3,
          samplesNs[ROUND_TRIPS * 99 / 100] / 1e3);
    }
  }

  private long[] collectSortedSamples() {
    long[] samplesNs = new long[ROUND_TRIPS];
    for (int i = 0; i < ROUND_TRIPS; i++) {
      long startNs = System.nanoTime();
      long burstCount = receivedCount / burstLength;
      while (receivedCount / burstLength == burstCount) {
        environment.runCycle(this);
      }
      samplesNs[i] = System.nanoTime() - startNs;
    }
    Arrays.sort(samplesNs);
    return samplesNs;
  }

  private void sendBurst(InetSocketAddress target) {
    for (int i = 0; i < burstLength; i++) {
      socket.send(target, datagram, 0, datagram.length);
    }
    socket.flush();
  }

  @Override
  public void onDatagram(InetSocketAddress source, byte[] data, int offset, int length) {
    if (++receivedCount % burstLength == 0) {
      sendBurst(source);
    }
  }

  @Override
  public int doWork(long nowNs) {
    return socket.receive(this, burstLength - (int) (receivedCount % burstLength));
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {
    environment.close();
  }
}
