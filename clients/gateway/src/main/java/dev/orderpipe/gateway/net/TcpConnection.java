package dev.orderpipe.gateway.net;

import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves bytes between one socket and two queues, on the thread of its {@link IoLoop}. A {@link
 * ProtocolDriver} is at the queues' other ends.
 */
final class TcpConnection extends RunQueue.Entry<TcpConnection> implements Runnable {
  /** What the driver asks for. It only moves forward. */
  enum Mode {
    OPEN,
    /** Sends the rest of the output, and closes when the peer has closed its side too. */
    FINISH,
    /** Closes after one more attempt to write. */
    ABORT
  }

  /** The socket is not read while {@link #input} has this size, which holds any message. */
  private static final int INPUT_LIMIT_BYTES = Endpoint.MAX_MESSAGE_BYTES;

  static final int MAX_INPUT_BYTES = INPUT_LIMIT_BYTES + TlsStream.MAX_RECORD_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(TcpConnection.class);

  final ByteQueue input = new ByteQueue();
  final ByteQueue output = new ByteQueue();

  Mode mode = Mode.OPEN;

  /**
   * Set while {@link #input} is full. The driver then schedules a transfer after it removes some.
   */
  boolean isInputBlocked;

  /** Set by the driver, to be resumed after the next write. */
  boolean isOutputAwaited;

  boolean hasInputEnded;
  @Nullable String closeCause;

  /** Only its thread uses this connection and its driver. A write of it hands both over. */
  volatile IoLoop loop;

  private final SocketChannel channel;
  private final ByteStream stream;
  private final Protocol.Peer driver;
  private @Nullable SelectionKey key;
  private int selectedOperations;
  private boolean isReadable;
  private boolean isWriteBlocked;
  private boolean hasOutputEnded;

  TcpConnection(
      IoLoop loop, SocketChannel channel, @Nullable TlsIdentity tls, Protocol.Peer driver) {
    this.loop = loop;
    this.channel = channel;
    this.driver = driver;
    stream =
        tls == null
            ? new PlainStream(channel)
            : new TlsStream(new PlainStream(channel), tls.createEngine(), this::scheduleTransfer);
  }

  /** Thread-safe. */
  void scheduleTransfer() {
    loop.scheduledConnections.addEntry(this);
  }

  /** The calling thread must not use this connection or its driver afterwards. */
  void moveToLoop(IoLoop target) {
    if (key != null) {
      key.cancel();
      key = null;
    }
    loop = target;
  }

  /** The selector has found the socket ready. */
  @Override
  public void run() {
    isReadable = true;
    transferBytes();
  }

  /** Reads at most once, so that one busy client cannot starve the others. */
  void transferBytes() {
    if (closeCause != null) {
      return;
    }
    try {

      if (isReadable && !hasInputEnded && !stream.isBusy() && checkInputRoom()) {
        receiveInput();
      }
      if (!stream.isBusy()) {
        sendOutput();
      }
      if (mode == Mode.ABORT || (hasInputEnded && hasOutputEnded)) {
        closeSocket("the gateway has closed the connection");
      } else {
        selectOperations();
      }
    } catch (IOException e) {
      closeSocket(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOG.error("cannot serve {}", driver.getAddress(), e);
      closeSocket("an internal error occurred");
    }
  }

  private boolean checkInputRoom() {
    isInputBlocked = input.getSize() >= INPUT_LIMIT_BYTES;
    return !isInputBlocked;
  }

  private void receiveInput() throws IOException {
    ByteBuffer bytes = loop.buffer.clear().limit(stream.getReadSize());
    try {
      isReadable = stream.readBytes(bytes);
    } catch (EOFException _) {
      hasInputEnded = true;
    }
    if (bytes.position() > 0 || hasInputEnded) {
      input.appendBytes(bytes.flip());
      driver.resumeProtocol();
    }
  }

  private void sendOutput() throws IOException {
    if (hasOutputEnded) {
      return;
    }
    ByteBuffer bytes = loop.buffer.clear();
    if (output.getSize() > 0) {
      output.peekBytes(bytes);
    }
    isWriteBlocked = !stream.writeBytes(bytes.flip());
    if (bytes.position() > 0) {
      output.removeBytes(bytes.position());
      if (isOutputAwaited) {
        isOutputAwaited = false;
        driver.resumeProtocol();
      }
    }
    if (!isWriteBlocked && output.getSize() > 0) {
      scheduleTransfer();
    } else if (!isWriteBlocked && mode != Mode.OPEN) {
      isWriteBlocked = !stream.finishOutput();
      hasOutputEnded = !isWriteBlocked;
      if (hasOutputEnded) {
        channel.shutdownOutput();
      }
    }
  }

  private void selectOperations() throws IOException {
    boolean isUsable = !stream.isBusy();
    boolean isReading = isUsable && !hasInputEnded && checkInputRoom();
    int operations =
        (isReading ? SelectionKey.OP_READ : 0)
            | (isUsable && isWriteBlocked ? SelectionKey.OP_WRITE : 0);
    if (key == null) {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = channel.register(loop.selector, operations, this);
    } else if (operations != selectedOperations) {
      key.interestOps(operations);
    }
    selectedOperations = operations;
    if (isReading && isReadable) {
      scheduleTransfer();
    }
  }

  private void closeSocket(String cause) {
    TcpServer.closeChannel(channel);
    closeCause = cause;
    driver.resumeProtocol();
  }
}
