package dev.orderpipe.io.system.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Network;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/**
 * Messages over TCP, with timeouts on reads and writes. A frame is a big-endian 32-bit length and
 * that many bytes; the bitwise complement of the length marks an error text, and bit 30 an interim
 * message.
 */
final class BulkConnection implements Closeable {

  /** The peer has answered with an error text. */
  static final class PeerException extends IOException {
    private static final long serialVersionUID = 1;

    PeerException(String text) {
      super("the peer failed: " + text);
    }
  }

  private static final int INTERIM_BIT = 1 << 30;
  private static final long MESSAGE_TIMEOUT_NS = 30_000_000_000L;

  /** Bounds the direct buffer that the JDK keeps per thread for copying. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  private final SocketChannel channel;
  private final Selector selector;
  private int idleTimeoutMs = Network.BULK_TIMEOUT_MS;
  private long messageStartNs;
  private ByteBuffer prefetched = ByteBuffer.allocate(0);

  // The unwritten part of the last frame.
  private final ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES).limit(0);
  private ByteBuffer body = ByteBuffer.allocate(0);
  private final ByteBuffer[] frame = {prefix, body};
  private int bodyLength;

  /** The caller closes {@code channel} if this fails. */
  BulkConnection(SocketChannel channel) throws IOException {
    this.channel = channel;
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    selector = Selector.open();
  }

  void setIdleTimeoutMs(int timeoutMs) {
    idleTimeoutMs = timeoutMs;
  }

  /** Sets bytes that were read from the channel already. */
  void setPrefetched(ByteBuffer bytes) {
    prefetched = bytes;
  }

  /** Returns whether it is an interim message. */
  boolean readMessage(BulkMessage target) throws IOException {
    messageStartNs = System.nanoTime();
    if (!prefetched.hasRemaining()) {
      awaitReadiness(SelectionKey.OP_READ);
    }
    readBytes(Integer.BYTES, target);
    int header = ByteBuffer.wrap(target.getArray()).getInt();
    readBytes(header < 0 ? ~header : header & ~INTERIM_BIT, target);
    if (header < 0) {
      throw new PeerException(new String(target.toByteArray(), UTF_8));
    }
    return (header & INTERIM_BIT) != 0;
  }

  boolean isReadable() throws IOException {
    channel.register(selector, SelectionKey.OP_READ);
    return selector.selectNow(_ -> {}) > 0;
  }

  /** Returns false if a part of {@code message} is left for the next blocking write. */
  boolean tryWriteInterimMessage(BulkMessage message) throws IOException {
    beginFrame(
        checkLength(message.getLength()) | INTERIM_BIT, message.getArray(), message.getLength());
    return tryFinishFrame();
  }

  void writeMessage(byte[] message, int length) throws IOException {
    writeFrame(checkLength(length), message, length);
  }

  void writeError(String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    writeFrame(~bytes.length, bytes, bytes.length);
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      selector.close();
    }
  }

  private void writeFrame(int header, byte[] bytes, int length) throws IOException {
    messageStartNs = System.nanoTime();
    finishFrame();
    beginFrame(header, bytes, length);
    finishFrame();
  }

  @SuppressWarnings({"ByteBufferBackingArray", "ReferenceEquality"})
  private void beginFrame(int header, byte[] bytes, int length) {
    if (body.array() != bytes) {
      body = ByteBuffer.wrap(bytes);
      frame[1] = body;
    }
    prefix.clear().putInt(0, header);
    body.clear();
    bodyLength = length;
  }

  private void finishFrame() throws IOException {
    while (!tryFinishFrame()) {
      awaitReadiness(SelectionKey.OP_WRITE);
    }
  }

  private boolean tryFinishFrame() throws IOException {
    while (prefix.hasRemaining() || body.position() < bodyLength) {
      body.limit(Math.min(bodyLength, body.position() + MAX_TRANSFER_BYTES));
      if (channel.write(frame) == 0) {
        return false;
      }
    }
    return true;
  }

  private void readBytes(int length, BulkMessage target) throws IOException {
    target.clear();
    target.claim(checkLength(length));
    int prefetchedLength = Math.min(length, prefetched.remaining());
    prefetched.get(target.getArray(), 0, prefetchedLength);
    for (int offset = prefetchedLength; offset < length; ) {
      int count =
          channel.read(
              ByteBuffer.wrap(
                  target.getArray(), offset, Math.min(length - offset, MAX_TRANSFER_BYTES)));
      if (count < 0) {
        throw new EOFException("connection closed after " + offset + " of " + length + " bytes");
      }
      if (count == 0) {
        awaitReadiness(SelectionKey.OP_READ);
      }
      offset += count;
    }
  }

  private void awaitReadiness(int operation) throws IOException {
    channel.register(selector, operation);
    if (selector.select(_ -> {}, idleTimeoutMs) == 0
        || System.nanoTime() - messageStartNs > MESSAGE_TIMEOUT_NS) {
      throw new SocketTimeoutException(
          "exchange with " + channel.getRemoteAddress() + " timed out");
    }
  }

  private static int checkLength(int length) throws IOException {
    if (length > Network.MAX_BULK_MESSAGE_BYTES) {
      throw new IOException(
          "bulk message of " + length + " bytes exceeds " + Network.MAX_BULK_MESSAGE_BYTES);
    }
    return length;
  }
}
