package dev.orderpipe.benchmarks.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Sends a Poisson stream of requests on some connections, open loop. A request without an
 * acceptance counts with the longest latency.
 */
final class LoadThread implements Connection.Listener, AutoCloseable {
  static final long MAX_LATENCY_MICROS = TimeUnit.SECONDS.toMicros(100);

  private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long DRAIN_NS = SECOND_NS;
  private static final long LOGON_TIMEOUT_NS = 60 * SECOND_NS;
  private static final int MAX_SENDS_PER_CYCLE = 16;

  /** One connection in a hundred gets this share of the requests. */
  private static final double BUSY_SHARE = 0.1;

  /** By the measured second in which the request was due. */
  final List<Histogram> latencies = new ArrayList<>();

  /** The acceptances that arrived in the measured seconds. */
  long acceptedCount;

  long otherResponseCount;
  String otherResponse = "";

  private final List<SelectionKey> keys = new ArrayList<>();
  private final Selector selector = Selector.open();
  private final ByteBuffer buffer = ByteBuffer.allocate(16 << 10);
  private final SplittableRandom random = new SplittableRandom();
  private final boolean isUneven;
  private long measurementStartNs;
  private long endNs;

  LoadThread(boolean isUneven) throws IOException {
    this.isUneven = isUneven;
  }

  void addConnection(Connection connection) throws IOException {
    keys.add(connection.channel.register(selector, SelectionKey.OP_READ, connection));
    sendRequests(keys.getLast());
  }

  void awaitLogons() throws IOException {
    long deadlineNs = System.nanoTime() + LOGON_TIMEOUT_NS;
    while (!keys.stream().allMatch(key -> getConnection(key).isReady)) {
      if (System.nanoTime() > deadlineNs) {
        throw new IOException("not every session has logged on");
      }
      selector.select(this::transferBytes, 100);
    }
  }

  /** The rate rises to {@code rate} in the first half of the warm-up. */
  void sendLoad(double rate, long startNs, int warmUpSeconds, int measuredSeconds)
      throws IOException {
    measurementStartNs = startNs + warmUpSeconds * SECOND_NS;
    endNs = measurementStartNs + measuredSeconds * SECOND_NS;
    while (latencies.size() < measuredSeconds) {
      latencies.add(new Histogram(MAX_LATENCY_MICROS, 3));
    }
    long intendedNs = startNs;
    for (long nowNs = startNs; nowNs < endNs + DRAIN_NS; nowNs = System.nanoTime()) {
      for (int count = 0; count < MAX_SENDS_PER_CYCLE && intendedNs <= Math.min(nowNs, endNs); ) {
        SelectionKey key = selectKey();
        getConnection(key).intendedTimes.addLong(intendedNs);
        if (key.interestOps() == SelectionKey.OP_READ) {
          count += sendRequests(key) ? 1 : 0;
        }
        double share =
            Math.clamp(2.0 * (intendedNs - startNs) / (measurementStartNs - startNs + 1), 0.1, 1);
        intendedNs += (long) (random.nextExponential() * SECOND_NS / (rate * share));
      }
      selector.selectNow(this::transferBytes);
    }
    // What this thread was too slow to send is late too.
    for (; intendedNs < endNs; intendedNs += (long) (SECOND_NS / rate)) {
      recordLatency(intendedNs, MAX_LATENCY_MICROS);
    }
    for (SelectionKey key : keys) {
      getConnection(key)
          .intendedTimes
          .forEachLong(dueNs -> recordLatency(dueNs, MAX_LATENCY_MICROS));
    }
  }

  @Override
  public void onResponse(long intendedNs, boolean isAccepted, String message) {
    long nowNs = System.nanoTime();
    recordLatency(intendedNs, isAccepted ? (nowNs - intendedNs) / 1000 : MAX_LATENCY_MICROS);
    if (!isAccepted) {
      otherResponseCount++;
      otherResponse = message;
    } else if (nowNs >= measurementStartNs && nowNs < endNs) {
      acceptedCount++;
    }
  }

  @Override
  public void close() throws IOException {
    selector.close();
    for (SelectionKey key : keys) {
      key.channel().close();
    }
  }

  private SelectionKey selectKey() {
    boolean isBusy = isUneven && random.nextDouble() < BUSY_SHARE;
    return keys.get(random.nextInt(isBusy ? Math.ceilDiv(keys.size(), 100) : keys.size()));
  }

  private void recordLatency(long intendedNs, long latencyMicros) {
    if (intendedNs >= measurementStartNs && intendedNs < endNs) {
      latencies
          .get((int) ((intendedNs - measurementStartNs) / SECOND_NS))
          .recordValue(latencyMicros);
    }
  }

  private void transferBytes(SelectionKey key) {
    try {
      if (key.isReadable()) {
        getConnection(key).receiveResponses(buffer, this);
      }
      sendRequests(key);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether a request was sent. */
  private static boolean sendRequests(SelectionKey key) throws IOException {
    Connection connection = getConnection(key);
    long earlierCount = connection.sentCount;
    key.interestOps(SelectionKey.OP_READ | (connection.sendRequests() ? 0 : SelectionKey.OP_WRITE));
    return connection.sentCount > earlierCount;
  }

  private static Connection getConnection(SelectionKey key) {
    return (Connection) key.attachment();
  }
}
