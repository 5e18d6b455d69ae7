package dev.orderpipe.gateway.net;

import dev.orderpipe.gateway.net.TcpConnection.Mode;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a {@link Protocol} to the queues of a {@link TcpConnection}, on the thread of its loop.
 */
final class ProtocolDriver extends RunQueue.Entry<ProtocolDriver> implements Protocol.Peer {
  private static final Logger LOG = LoggerFactory.getLogger(ProtocolDriver.class);

  /** A peer that sends more than its socket's buffers can hold is not reading the output. */
  private static final int MAX_DISCARDED_BYTES = 8 << 20;

  private static final int OUTPUT_LIMIT_BYTES = 8 << 10;

  static final int NO_INDEX = -1;

  final TcpConnection connection;

  /**
   * The index in the loop's list, or {@link #NO_INDEX} before its first run there and once the
   * socket is closed.
   */
  int index = NO_INDEX;

  private final TcpServer server;
  private final String address;

  private final ConnectionLimit.Permit permit;
  private volatile @Nullable String evictionCause;

  /** Null until the first run in a loop. */
  private @Nullable Protocol protocol;

  /** Set if the protocol has asked for another loop in this run. */
  private @Nullable IoLoop nextLoop;

  private boolean isAuthenticated;
  private boolean isDisconnected;
  private int discardedBytes;

  ProtocolDriver(TcpServer server, IoLoop loop, SocketChannel channel, InetSocketAddress remote) {
    this.server = server;

    address = remote.toString();
    connection = new TcpConnection(loop, channel, server.endpoint.tls(), this);

    permit = server.limit.addConnection(remote.getAddress(), this::onEviction);
  }

  @Override
  public String getAddress() {
    return address;
  }

  @Override
  public boolean isWritable() {
    boolean isFull = connection.output.getSize() >= OUTPUT_LIMIT_BYTES;
    connection.isOutputAwaited |= isFull;
    return !isFull;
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
    connection.loop.scheduledDrivers.addEntry(this);
  }

  @Override
  public boolean tryMoveConnection(int keyHash) {
    IoLoop target = server.selectLoop(keyHash);
    nextLoop = target == connection.loop ? null : target;
    return nextLoop != null;
  }

  /** Uses {@code buffer} for the input, and returns the number of consumed bytes. */
  int runProtocol(ByteBuffer buffer) {
    if (protocol == null) {
      protocol = connection.loop.protocolFactory.apply(this);
      connection.loop.addDriver(this);
      connection.scheduleTransfer();
    }
    String closeCause = connection.closeCause;
    if (closeCause != null) {
      abortConnection(closeCause);
      if (index != NO_INDEX) {
        connection.loop.removeDriver(this);
        server.socketCount.decrementAndGet();
      }
    } else if (evictionCause != null) {
      shutDown(evictionCause);
    }
    if (isDisconnected) {
      return 0;
    }
    try {
      int byteCount = processInput(buffer);
      if (nextLoop == null) {
        updateState(getProtocol().writeOutput());
      } else {
        moveToLoop(nextLoop);
      }
      return byteCount;
    } catch (RuntimeException e) {
      LOG.error("cannot serve {}", address, e);
      abortConnection("an internal error occurred");
      return 0;
    }
  }

  void checkTimers() {
    if (!isDisconnected) {
      getProtocol().checkTimers();
      if (getProtocol().isFinished()) {
        resumeProtocol();
      }
    }
  }

  void shutDown(String cause) {
    if (!isDisconnected) {
      getProtocol().onShutdown(cause);
      abortConnection(cause);
    }
  }

  private Protocol getProtocol() {
    return Objects.requireNonNull(protocol);
  }

  private void moveToLoop(IoLoop target) {
    connection.loop.removeDriver(this);
    protocol = null;
    nextLoop = null;
    connection.moveToLoop(target);
    resumeProtocol();
  }

  private void onEviction(String cause) {
    evictionCause = cause;
    resumeProtocol();
  }

  private int processInput(ByteBuffer buffer) {

    connection.input.peekBytes(buffer.clear());
    getProtocol().processInput(buffer.flip());
    if (getProtocol().isFinished()) {
      discardedBytes += buffer.remaining();
      buffer.position(buffer.limit());
    } else if (connection.hasInputEnded
        && nextLoop == null
        && getProtocol().isReading()
        && !getProtocol().tryEndInput()) {
      abortConnection("the client has closed the connection");
    }
    connection.input.removeBytes(buffer.position());
    if (connection.isInputBlocked && buffer.position() > 0) {
      connection.scheduleTransfer();
    }
    return buffer.position();
  }

  private void updateState(boolean isOutputComplete) {
    boolean isFinished = getProtocol().isFinished();
    // A finished connection can be evicted, so that draining locks no client out.
    if (isAuthenticated != (getProtocol().isAuthenticated() && !isFinished)) {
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
    if (!getProtocol().isDraining() || discardedBytes > MAX_DISCARDED_BYTES) {
      abortConnection("the gateway has closed the connection");
    } else if (isOutputComplete && connection.mode == Mode.OPEN) {
      connection.mode = Mode.FINISH;
      connection.scheduleTransfer();
    }
  }

  private void abortConnection(String cause) {
    if (!isDisconnected) {
      isDisconnected = true;
      getProtocol().onDisconnect(cause);
      permit.release();
      connection.mode = Mode.ABORT;
      connection.scheduleTransfer();
    }
  }
}
