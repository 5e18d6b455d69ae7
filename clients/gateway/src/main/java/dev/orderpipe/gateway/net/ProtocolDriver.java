package dev.orderpipe.gateway.net;

import dev.orderpipe.gateway.net.TcpConnection.Mode;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Protocol} to the queues of a {@link TcpConnection}, on the polling thread. */
final class ProtocolDriver extends RunQueue.Entry<ProtocolDriver> implements Protocol.Peer {
  private static final Logger LOG = LoggerFactory.getLogger(ProtocolDriver.class);

  /** A peer that sends more than its socket's buffers can hold is not reading the output. */
  private static final int MAX_DISCARDED_BYTES = 8 << 20;

  private static final int OUTPUT_LIMIT_BYTES = 8 << 10;

  final IoLoop loop;

  /** The index in the server's list, or -1 once the socket is closed. */
  int index;

  private final TcpServer server;
  private final String address;
  private final TcpConnection connection;
  private final Protocol protocol;
  private final ConnectionLimit.Permit permit;
  private volatile @Nullable String evictionCause;
  private boolean isAuthenticated;
  private boolean isDisconnected;
  private int discardedBytes;

  ProtocolDriver(TcpServer server, IoLoop loop, SocketChannel channel, InetSocketAddress remote) {
    this.server = server;
    this.loop = loop;
    address = remote.toString();
    connection = new TcpConnection(loop, channel, server.endpoint.tls(), this);
    protocol = server.protocolFactory.apply(this);
    permit = server.limit.addConnection(remote.getAddress(), this::onEviction);
    connection.scheduleTransfer();
  }

  @Override
  public String getAddress() {
    return address;
  }

  /** Sets {@code isOutputAwaited} before it rereads the size, so that no write is missed. */
  @Override
  public boolean isWritable() {
    if (connection.output.getSize() >= OUTPUT_LIMIT_BYTES) {
      connection.isOutputAwaited = true;
    }
    return connection.output.getSize() < OUTPUT_LIMIT_BYTES;
  }

  @Override
  public void sendBytes(ByteBuffer bytes) {
    if (!isDisconnected) {
      connection.output.appendBytes(bytes);
      connection.scheduleTransfer();
    }
  }

  @Override
  public void resumeProtocol() {
    server.scheduledDrivers.addEntry(this);
  }

  /** Uses {@code buffer} for the input, and returns the number of consumed bytes. */
  int runProtocol(ByteBuffer buffer) {
    String closeCause = connection.closeCause;
    if (closeCause != null) {
      abortConnection(closeCause);
      server.removeDriver(this);
    } else if (evictionCause != null) {
      shutDown(evictionCause);
    }
    if (isDisconnected) {
      return 0;
    }
    try {
      int byteCount = processInput(buffer);
      updateState(protocol.writeOutput());
      return byteCount;
    } catch (RuntimeException e) {
      LOG.error("cannot serve {}", address, e);
      abortConnection("an internal error occurred");
      return 0;
    }
  }

  void checkTimers() {
    if (!isDisconnected) {
      protocol.checkTimers();
      if (protocol.isFinished()) {
        resumeProtocol();
      }
    }
  }

  void shutDown(String cause) {
    if (!isDisconnected) {
      protocol.onShutdown(cause);
      abortConnection(cause);
    }
  }

  private void onEviction(String cause) {
    evictionCause = cause;
    resumeProtocol();
  }

  private int processInput(ByteBuffer buffer) {
    // Read before the input, so that no bytes precede the end unseen.
    boolean hasInputEnded = connection.hasInputEnded;
    connection.input.peekBytes(buffer.clear());
    protocol.processInput(buffer.flip());
    if (protocol.isFinished()) {
      discardedBytes += buffer.remaining();
      buffer.position(buffer.limit());
    } else if (hasInputEnded && protocol.isReading() && !protocol.tryEndInput()) {
      abortConnection("the client has closed the connection");
    }
    connection.input.removeBytes(buffer.position());
    if (connection.isInputBlocked && buffer.position() > 0) {
      connection.scheduleTransfer();
    }
    return buffer.position();
  }

  private void updateState(boolean isOutputComplete) {
    boolean isFinished = protocol.isFinished();
    // A finished connection can be evicted, so that draining locks no client out.
    if (isAuthenticated != (protocol.isAuthenticated() && !isFinished)) {
      isAuthenticated = !isAuthenticated;
      if (isAuthenticated) {
        permit.preventEviction();
      } else {
        permit.setUnauthenticated();
      }
    }
    if (!isFinished) {
      return;
    }
    if (!protocol.isDraining() || discardedBytes > MAX_DISCARDED_BYTES) {
      abortConnection("the gateway has closed the connection");
    } else if (isOutputComplete && connection.mode == Mode.OPEN) {
      connection.mode = Mode.FINISH;
      connection.scheduleTransfer();
    }
  }

  private void abortConnection(String cause) {
    if (!isDisconnected) {
      isDisconnected = true;
      protocol.onDisconnect(cause);
      permit.release();
      connection.mode = Mode.ABORT;
      connection.scheduleTransfer();
    }
  }
}
