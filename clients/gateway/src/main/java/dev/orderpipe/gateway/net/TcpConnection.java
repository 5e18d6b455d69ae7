package dev.orderpipe.gateway.net;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves bytes between one socket and its {@link Protocol}. */
final class TcpConnection implements Protocol.Peer {
  private static final Logger LOG = LoggerFactory.getLogger(TcpConnection.class);

  /** A peer that sends more than its socket's buffers can hold is not reading the output. */
  private static final int MAX_DISCARDED_BYTES = 8 << 20;

  /** An incomplete message and the next read fit. */
  private final ByteBuffer input =
      ByteBuffer.allocate(Endpoint.MAX_MESSAGE_BYTES + ByteStream.MIN_READ_BYTES);

  private final OutputBuffer output = new OutputBuffer();
  private final TcpServer server;
  private final InetAddress host;
  private final String address;
  private final SocketChannel channel;
  private final ByteStream stream;
  private final SelectionKey key;
  private final Protocol protocol;
  private boolean isReadable;
  private boolean isScheduled;
  private boolean hasOutputEnded;
  private int discardedBytes;

  TcpConnection(TcpServer server, SocketChannel channel, @Nullable SSLContext tls)
      throws IOException {
    this.server = server;
    this.channel = channel;
    host = channel.socket().getInetAddress();
    address = String.valueOf(channel.getRemoteAddress());
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    stream =
        tls == null
            ? new PlainStream(channel)
            : new TlsStream(new PlainStream(channel), tls, this::resumeInput);
    key = server.registerChannel(channel, SelectionKey.OP_READ, this::onSelection);
    protocol = server.createProtocol(this);
  }

  @Override
  public String getAddress() {
    return address;
  }

  @Override
  public OutputBuffer getOutput() {
    scheduleTransfer();
    return output;
  }

  @Override
  public void resumeInput() {
    server.resumeConnection(this);
  }

  boolean isClosed() {
    return !key.isValid();
  }

  InetAddress getHost() {
    return host;
  }

  /** A finished connection does not count, so that draining locks no client out. */
  boolean isAuthenticated() {
    return protocol.isAuthenticated() && !protocol.isFinished();
  }

  void scheduleTransfer() {
    if (!isScheduled) {
      isScheduled = true;
      server.scheduleConnection(this);
    }
  }

  void checkTimers() {
    protocol.checkTimers();
    if (protocol.isFinished() && !(hasOutputEnded && protocol.isDraining())) {
      scheduleTransfer();
    }
  }

  void shutDown() {
    protocol.onShutdown();
    transferBytes();
  }

  /** Reads at most once, so that one busy client cannot starve the others. */
  void transferBytes() {
    if (isClosed()) {
      return;
    }
    try {
      receiveInput();
      isScheduled = false;
      sendOutput();
    } catch (IOException e) {
      abortConnection(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOG.error("cannot serve {}", address, e);
      abortConnection("an internal error occurred");
    }
  }

  private void onSelection() {
    isReadable = true;
    scheduleTransfer();
  }

  private void receiveInput() throws IOException {
    processInput();
    if (isReadable && protocol.isReading() && !stream.isBusy()) {
      try {
        isReadable = stream.readBytes(input);
      } catch (EOFException e) {
        // The peer may have closed only its own direction.
        if (protocol.tryEndInput()) {
          return;
        }
        output.writeTo(stream);
        throw e;
      }
      processInput();
    }
  }

  private void processInput() {
    protocol.processInput(input.flip());
    input.compact();
  }

  private void sendOutput() throws IOException {
    boolean isUsable = !stream.isBusy();
    boolean isWriting = isUsable && !output.writeTo(stream);
    if (protocol.isFinished()) {
      if (isUsable && protocol.isDraining()) {
        drainConnection(isWriting);
      } else {
        abortConnection("the gateway has closed the connection");
      }
      return;
    }
    boolean isReading = isUsable && protocol.isReading();
    selectOperations(isReading, isWriting);
    if (isReading && isReadable) {
      scheduleTransfer();
    }
  }

  private void drainConnection(boolean isWriting) throws IOException {
    if (!isWriting && !hasOutputEnded) {
      stream.finishOutput();
      hasOutputEnded = output.writeTo(stream);
      if (hasOutputEnded) {
        channel.shutdownOutput();
      }
    }
    boolean hasInputEnded = channel.read(input.clear()) < 0;
    discardedBytes += input.position();
    input.clear();
    if ((hasInputEnded && hasOutputEnded) || discardedBytes > MAX_DISCARDED_BYTES) {
      abortConnection("draining has ended");
    } else {
      selectOperations(!hasInputEnded, !hasOutputEnded);
    }
  }

  private void selectOperations(boolean isReading, boolean isWriting) {
    key.interestOps(
        (isReading ? SelectionKey.OP_READ : 0) | (isWriting ? SelectionKey.OP_WRITE : 0));
  }

  void abortConnection(String cause) {
    protocol.onDisconnect(cause);
    try {
      if (!stream.isBusy()) {
        stream.finishOutput();
      }
    } catch (IOException e) {
      LOG.debug("cannot finish the output to {}", address, e);
    }
    TcpServer.closeChannel(key.channel());
  }
}
