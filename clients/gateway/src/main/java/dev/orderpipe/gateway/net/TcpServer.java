package dev.orderpipe.gateway.net;

import dev.orderpipe.io.Agent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Channel;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, and divides them among {@link IoLoop}s. See journal/gateway-capacity.md. */
public final class TcpServer implements Agent, AutoCloseable {
  /** Evicted connections count until their sockets are closed. */
  private static final int MAX_SOCKET_COUNT = ConnectionLimit.MAX_CONNECTIONS + 64;

  private static final Logger LOG = LoggerFactory.getLogger(TcpServer.class);
  private static final long ACCEPT_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_ACCEPTS_PER_CYCLE = 4;

  final Endpoint endpoint;
  final ConnectionLimit limit;
  final AtomicInteger socketCount = new AtomicInteger();

  /** Has each loop as often as its weight. */
  private final List<IoLoop> weightedLoops;

  private final ServerSocketChannel listener;
  private final SelectionKey listenerKey;
  private long retryDeadlineNs = Long.MIN_VALUE;
  private int acceptedCount;

  /**
   * Takes over {@code listener}, which is a result of {@link Endpoint#openListener}.
   *
   * @param loops the thread of the first one must run this agent
   */
  public TcpServer(
      Endpoint endpoint, ServerSocketChannel listener, List<IoLoop> loops, ConnectionLimit limit)
      throws IOException {
    this.endpoint = endpoint;
    this.listener = listener;
    this.limit = limit;
    weightedLoops =
        loops.stream().flatMap(loop -> Collections.nCopies(loop.weight, loop).stream()).toList();
    Runnable action = this::acceptConnections;
    listenerKey =
        listener
            .configureBlocking(false)
            .register(loops.getFirst().selector, SelectionKey.OP_ACCEPT, action);
  }

  public int getPort() {
    return listener.socket().getLocalPort();
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= retryDeadlineNs) {
      retryDeadlineNs = nowNs + ACCEPT_RETRY_INTERVAL_NS;
      listenerKey.interestOps(SelectionKey.OP_ACCEPT);
    }
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return retryDeadlineNs;
  }

  /** Leaves the connections to {@link IoLoop#shutDown}. */
  @Override
  public void close() {
    closeChannel(listener);
  }

  /** Thread-safe. Consecutive values of {@code keyHash} are spread evenly. */
  IoLoop selectLoop(int keyHash) {
    long fraction = Integer.toUnsignedLong(keyHash * 0x9e37_79b9);
    return weightedLoops.get((int) ((fraction * weightedLoops.size()) >>> Integer.SIZE));
  }

  static void closeChannel(Channel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("cannot close {}", channel, e);
    }
  }

  private void acceptConnections() {
    try {
      for (int count = 0;
          count < MAX_ACCEPTS_PER_CYCLE && socketCount.get() < MAX_SOCKET_COUNT;
          count++) {
        SocketChannel channel = listener.accept();
        if (channel == null) {
          return;
        }
        InetSocketAddress remote = (InetSocketAddress) channel.getRemoteAddress();
        socketCount.incrementAndGet();
        new ProtocolDriver(this, selectLoop(acceptedCount++), channel, remote).resumeProtocol();
      }
    } catch (IOException e) {
      // The usual cause is the limit on open files, so an immediate retry would fail too.
      LOG.warn("cannot accept a connection on {}: {}", endpoint, e.getMessage());
      listenerKey.interestOps(0);
    }
  }
}
