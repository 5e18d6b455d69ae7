package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.MessageSource;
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

  /** Sends its request with the first read, and holds a connection until the last. */
  private final class Exchange implements MessageSource {
    private final InetSocketAddress target;
    private final byte[] request;
    private final int timeoutMs;
    private @Nullable BulkConnection openConnection;

    Exchange(InetSocketAddress target, byte[] request, int timeoutMs) {
      this.target = target;
      this.request = request;
      this.timeoutMs = timeoutMs;
    }

    @Override
    public boolean readMessage(BulkMessage message) throws IOException {
      if (openConnection != null) {
        return readFrom(openConnection, message);
      }
      BulkConnection reused = takeIdleConnection(target);
      if (reused == null) {
        return readFrom(connect(target, timeoutMs), message);
      }
      try {
        reused.setIdleTimeoutMs(timeoutMs);
        return readFrom(reused, message);
      } catch (SocketTimeoutException | BulkConnection.PeerException e) {
        throw e;
      } catch (IOException _) {
        // The server may have closed the connection. Handlers only read, so a repetition is safe.
        return readFrom(connect(target, timeoutMs), message);
      }
    }

    @Override
    public boolean isReadable() throws IOException {
      return openConnection != null && openConnection.isReadable();
    }

    @Override
    public void close() throws IOException {
      try (BulkConnection _ = openConnection) {
        openConnection = null;
      }
    }

    private boolean readFrom(BulkConnection connection, BulkMessage message) throws IOException {
      try {
        if (openConnection == null) {
          openConnection = connection;
          connection.writeMessage(request, request.length);
        }
        if (connection.readMessage(message)) {
          return true;
        }
      } catch (IOException e) {
        close();
        throw e;
      }
      openConnection = null;
      addIdleConnection(target, connection);
      return false;
    }
  }

  MessageSource startExchange(InetSocketAddress target, byte[] request, int timeoutMs) {
    return new Exchange(target, request, timeoutMs);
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
