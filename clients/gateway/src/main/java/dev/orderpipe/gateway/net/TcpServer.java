package dev.orderpipe.gateway.net;

import dev.orderpipe.io.Agent;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts and serves at most {@link Endpoint#MAX_CONNECTIONS} connections on a polling thread. */
public final class TcpServer implements Agent, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TcpServer.class);
  private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final List<TcpConnection> connections = new ArrayList<>();

  /** Holds each connection at most once. */
  private final Queue<TcpConnection> scheduledConnections = new ArrayDeque<>();

  /** Filled by any thread, and emptied in every cycle. */
  private final Queue<TcpConnection> resumedConnections = new ConcurrentLinkedQueue<>();

  private final Endpoint endpoint;
  private final Selector selector;
  private final Function<Protocol.Peer, Protocol> protocolFactory;
  private final ServerSocketChannel listener;
  private final SelectionKey listenerKey;
  private boolean isAcceptable;
  private long timerDeadlineNs;

  /** The polling thread must run the attachment of each key that {@code selector} selects. */
  public TcpServer(
      Endpoint endpoint, Selector selector, Function<Protocol.Peer, Protocol> protocolFactory)
      throws IOException {
    this(endpoint, endpoint.openListener(), selector, protocolFactory);
  }

  /** Takes over {@code listener}, which is a result of {@link Endpoint#openListener}. */
  public TcpServer(
      Endpoint endpoint,
      ServerSocketChannel listener,
      Selector selector,
      Function<Protocol.Peer, Protocol> protocolFactory)
      throws IOException {
    this.endpoint = endpoint;
    this.selector = selector;
    this.protocolFactory = protocolFactory;
    this.listener = listener;
    listenerKey = registerChannel(listener, SelectionKey.OP_ACCEPT, () -> isAcceptable = true);
  }

  public int getPort() {
    return listener.socket().getLocalPort();
  }

  @Override
  public int doWork(long nowNs) {
    if (isAcceptable) {
      isAcceptable = false;
      acceptConnection();
    }
    if (nowNs >= timerDeadlineNs) {
      timerDeadlineNs = nowNs + TIMER_INTERVAL_NS;
      listenerKey.interestOps(SelectionKey.OP_ACCEPT);
      connections.removeIf(TcpConnection::isClosed);
      connections.forEach(TcpConnection::checkTimers);
    }
    while (!resumedConnections.isEmpty()) {
      resumedConnections.remove().scheduleTransfer();
    }
    int workCount = scheduledConnections.size();
    for (int index = 0; index < workCount; index++) {
      scheduledConnections.remove().transferBytes();
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return timerDeadlineNs;
  }

  @Override
  public void close() {
    closeChannel(listener);
    connections.forEach(TcpConnection::shutDown);
  }

  Protocol createProtocol(Protocol.Peer peer) {
    return protocolFactory.apply(peer);
  }

  SelectionKey registerChannel(SelectableChannel channel, int operations, Runnable action)
      throws IOException {
    return channel.configureBlocking(false).register(selector, operations, action);
  }

  void scheduleConnection(TcpConnection connection) {
    scheduledConnections.add(connection);
  }

  void resumeConnection(TcpConnection connection) {
    resumedConnections.add(connection);
    selector.wakeup();
  }

  static void closeChannel(SelectableChannel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("cannot close {}", channel, e);
    }
  }

  private void acceptConnection() {
    try {
      SocketChannel channel = listener.accept();
      if (channel != null) {
        addConnection(channel);
      }
    } catch (IOException e) {
      // The usual cause is the limit on open files, so an immediate retry would fail too.
      LOG.warn("cannot accept a connection on {}: {}", endpoint, e.getMessage());
      listenerKey.interestOps(0);
    }
  }

  private void addConnection(SocketChannel channel) {
    connections.removeIf(TcpConnection::isClosed);
    if (connections.size() == Endpoint.MAX_CONNECTIONS) {
      evictConnection();
    }
    try {
      if (connections.size() < Endpoint.MAX_CONNECTIONS) {
        connections.add(new TcpConnection(this, channel, endpoint.tls()));
        return;
      }
    } catch (IOException e) {
      LOG.debug("cannot configure {}", channel, e);
    }
    closeChannel(channel);
  }

  /**
   * Closes the oldest unauthenticated connection of the host that has the most, if there is one.
   */
  private void evictConnection() {
    Map<InetAddress, List<TcpConnection>> candidatesByHost =
        connections.stream()
            .filter(connection -> !connection.isAuthenticated())
            .collect(
                Collectors.groupingBy(
                    TcpConnection::getHost, LinkedHashMap::new, Collectors.toList()));
    candidatesByHost.values().stream()
        .max(Comparator.comparingInt(List::size))
        .map(List::getFirst)
        .ifPresent(
            connection -> {
              connection.abortConnection(
                  "it is not authenticated, and the connection limit is reached");
              connections.remove(connection);
            });
  }
}
