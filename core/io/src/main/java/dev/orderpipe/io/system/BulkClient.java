package dev.orderpipe.io.system;

import dev.orderpipe.io.BulkMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Performs bulk exchanges. It reuses connections, because TCP's slow start takes longer than the
 * largest message does. Thread-safe.
 */
final class BulkClient {
  private static final int CONNECT_TIMEOUT_MS = 1500;

  /** Below the time after which the server closes an idle connection. */
  private static final long MAX_IDLE_NS = 1_000_000_000;

  private record IdleConnection(
      InetSocketAddress target, BulkConnection connection, long sinceNs) {}

  /** Oldest first. It has at most one element per target and concurrent caller. */
  private final List<IdleConnection> idleConnections = new ArrayList<>();

  void exchange(InetSocketAddress target, byte[] request, BulkMessage response, int timeoutMs)
      throws IOException {
    BulkConnection reused = takeIdleConnection(target);
    if (reused == null) {
      exchangeOn(connect(target, timeoutMs), target, request, response);
      return;
    }
    try {
      reused.setIdleTimeoutMs(timeoutMs);
      exchangeOn(reused, target, request, response);
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException _) {
      // The server may have closed the connection. Handlers only read, so a repetition is safe.
      exchangeOn(connect(target, timeoutMs), target, request, response);
    }
  }

  private static BulkConnection connect(InetSocketAddress target, int timeoutMs)
      throws IOException {
    SocketChannel channel = SocketChannel.open();
    try {
      channel.socket().connect(target, Math.min(timeoutMs, CONNECT_TIMEOUT_MS));
      BulkConnection connection = new BulkConnection(channel);
      connection.setIdleTimeoutMs(timeoutMs);
      return connection;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private void exchangeOn(
      BulkConnection connection, InetSocketAddress target, byte[] request, BulkMessage response)
      throws IOException {
    try {
      connection.writeMessage(request, request.length);
      connection.readMessage(response);
    } catch (IOException e) {
      connection.close();
      throw e;
    }
    addIdleConnection(target, connection);
  }

  private synchronized void addIdleConnection(InetSocketAddress target, BulkConnection connection) {
    idleConnections.add(new IdleConnection(target, connection, System.nanoTime()));
  }

  private synchronized @Nullable BulkConnection takeIdleConnection(InetSocketAddress target)
      throws IOException {
    while (!idleConnections.isEmpty()
        && System.nanoTime() - idleConnections.getFirst().sinceNs() > MAX_IDLE_NS) {
      idleConnections.removeFirst().connection().close();
    }
    for (int i = idleConnections.size() - 1; i >= 0; i--) {
      if (idleConnections.get(i).target().equals(target)) {
        return idleConnections.remove(i).connection();
      }
    }
    return null;
  }
}
