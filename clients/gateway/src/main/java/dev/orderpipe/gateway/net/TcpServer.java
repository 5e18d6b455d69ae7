package dev.orderpipe.gateway.net;

import dev.orderpipe.io.Agent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts connections, and runs all their protocols on the polling thread, in turn. Their system
 * calls cost more than that, and are divided among {@link IoLoop}s. See
 * journal/gateway-capacity.md.
 */
public final class TcpServer implements Agent, AutoCloseable {
  /** Evicted connections count until their sockets are closed. */
  private static final int MAX_DRIVER_COUNT = ConnectionLimit.MAX_CONNECTIONS + 64;

  private static final Logger LOG = LoggerFactory.getLogger(TcpServer.class);
  private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  // These bound one cycle, so that the cluster's results never wait for long.
  private static final int MAX_INPUT_BYTES_PER_CYCLE = 8 << 10;
  private static final int MAX_RUNS_PER_CYCLE = 64;
  private static final int MAX_ACCEPTS_PER_CYCLE = 4;
  private static final int TIMER_CHECKS_PER_SLICE = 32;
  private static final long MIN_SLICE_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(1_800);

  final Endpoint endpoint;
  final ConnectionLimit limit;
  final RunQueue<ProtocolDriver> scheduledDrivers;
  final Function<Protocol.Peer, Protocol> protocolFactory;

  private final List<ProtocolDriver> drivers = new ArrayList<>();

  private final ByteBuffer inputBuffer = ByteBuffer.allocate(TcpConnection.MAX_INPUT_BYTES);
  private final List<IoLoop> loops;
  private final IoLoop ownLoop;
  private final ServerSocketChannel listener;
  private final SelectionKey listenerKey;
  private long timerDeadlineNs = Long.MIN_VALUE;
  private int timerIndex;

  /**
   * Takes over {@code listener}, which is a result of {@link Endpoint#openListener}.
   *
   * @param loops the polling thread must run the first one
   */
  public TcpServer(
      Endpoint endpoint,
      ServerSocketChannel listener,
      List<IoLoop> loops,
      ConnectionLimit limit,
      Function<Protocol.Peer, Protocol> protocolFactory)
      throws IOException {
    this.endpoint = endpoint;
    this.listener = listener;
    this.loops = loops;
    this.limit = limit;
    this.protocolFactory = protocolFactory;
    ownLoop = loops.getFirst();
    scheduledDrivers = new RunQueue<>(ownLoop.wakeUpAction);
    Runnable action = this::acceptConnections;
    listenerKey =
        listener
            .configureBlocking(false)
            .register(ownLoop.selector, SelectionKey.OP_ACCEPT, action);
  }

  public int getPort() {
    return listener.socket().getLocalPort();
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= timerDeadlineNs) {
      checkTimers(nowNs);
    }
    int runCount = 0;
    int byteCount = 0;
    ProtocolDriver driver;
    while (runCount < MAX_RUNS_PER_CYCLE
        && byteCount < MAX_INPUT_BYTES_PER_CYCLE
        && (driver = scheduledDrivers.pollEntry()) != null) {
      byteCount += driver.runProtocol(inputBuffer);
      runCount++;
    }
    return runCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return timerDeadlineNs;
  }

  /** Call it before the loops' threads are stopped. */
  @Override
  public void close() {
    closeChannel(listener);
    drivers.forEach(driver -> driver.shutDown("the gateway is stopping"));
    ownLoop.finishTransfers();
  }

  void removeDriver(ProtocolDriver driver) {
    if (driver.index >= 0) {
      drivers.set(driver.index, drivers.getLast());
      drivers.getLast().index = driver.index;
      drivers.removeLast();
      driver.index = -1;
      driver.loop.connectionCount--;
    }
  }

  static void closeChannel(Channel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("cannot close {}", channel, e);
    }
  }

  /** Checks one slice of the connections, because 10,000 at once would stall the thread. */
  private void checkTimers(long nowNs) {
    if (timerIndex >= drivers.size()) {
      timerIndex = 0;
      listenerKey.interestOps(SelectionKey.OP_ACCEPT);
    }
    int endIndex = Math.min(drivers.size(), timerIndex + TIMER_CHECKS_PER_SLICE);
    for (; timerIndex < endIndex; timerIndex++) {
      drivers.get(timerIndex).checkTimers();
    }
    int sliceCount = Math.max(1, Math.ceilDiv(drivers.size(), TIMER_CHECKS_PER_SLICE));
    timerDeadlineNs = nowNs + Math.max(MIN_SLICE_INTERVAL_NS, TIMER_INTERVAL_NS / sliceCount);
  }

  private void acceptConnections() {
    try {
      for (int count = 0;
          count < MAX_ACCEPTS_PER_CYCLE && drivers.size() < MAX_DRIVER_COUNT;
          count++) {
        SocketChannel channel = listener.accept();
        if (channel == null) {
          return;
        }
        addDriver(channel, (InetSocketAddress) channel.getRemoteAddress());
      }
    } catch (IOException e) {
      // The usual cause is the limit on open files, so an immediate retry would fail too.
      LOG.warn("cannot accept a connection on {}: {}", endpoint, e.getMessage());
      listenerKey.interestOps(0);
    }
  }

  private void addDriver(SocketChannel channel, InetSocketAddress remote) {
    IoLoop loop =
        Collections.min(
            loops, Comparator.comparingDouble(each -> (double) each.connectionCount / each.weight));
    ProtocolDriver driver = new ProtocolDriver(this, loop, channel, remote);
    driver.index = drivers.size();
    drivers.add(driver);
    loop.connectionCount++;
  }
}
