package dev.orderpipe.benchmarks.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.collections.LongArrayQueue;

/** One client's socket. It alternates an order and its cancel, and checks each response. */
abstract class Connection {
  /** What {@link #checkMessage} found. */
  enum Kind {
    /** The acceptance of the oldest unanswered request. */
    ACCEPTANCE,
    OTHER_RESPONSE,
    NO_RESPONSE
  }

  /** Receives the outcome of each request. */
  interface Listener {
    void onResponse(long intendedNs, boolean isAccepted, String message);
  }

  private static final int MAX_REQUEST_BYTES = 512;

  final SocketChannel channel;

  /** The intended send times of the requests that are due or unanswered. */
  final LongArrayQueue intendedTimes = new LongArrayQueue();

  final int account;
  final String idPrefix;
  long sentCount;
  long answeredCount;
  boolean isReady = true;

  private final ByteBuffer output = ByteBuffer.allocate(8 * MAX_REQUEST_BYTES);
  private String input = "";

  Connection(int port, int account, String idPrefix) throws IOException {
    this.account = account;
    this.idPrefix = idPrefix;
    channel = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
  }

  abstract long getMaxUnansweredCount();

  /** An even {@code number} is an order, and an odd one the cancel of the previous request. */
  abstract String formatRequest(long number);

  /**
   * Returns the index after the message that begins at {@code start}, or -1 if it is incomplete.
   */
  abstract int findMessageEnd(String text, int start);

  abstract Kind checkMessage(String message);

  final void appendText(String text) {
    output.put(text.getBytes(ISO_8859_1));
  }

  /** Returns false if the socket has not taken everything that may be sent. */
  final boolean sendRequests() throws IOException {
    while (hasSendableRequest() && output.remaining() >= 2 * MAX_REQUEST_BYTES) {
      appendText(formatRequest(sentCount++));
    }
    if (output.position() > 0) {
      channel.write(output.flip());
      output.compact();
    }
    return output.position() == 0 && !hasSendableRequest();
  }

  final void receiveResponses(ByteBuffer buffer, Listener listener) throws IOException {
    if (channel.read(buffer.clear()) < 0) {
      throw new EOFException("the gateway has closed the connection of account " + account);
    }
    String text =
        input.concat(
            new String(buffer.array(), buffer.arrayOffset(), buffer.position(), ISO_8859_1));
    int start = 0;
    for (int end = findMessageEnd(text, 0); end >= 0; end = findMessageEnd(text, start)) {
      String message = text.substring(start, end);
      Kind kind = checkMessage(message);
      if (kind != Kind.NO_RESPONSE) {
        answeredCount++;
        listener.onResponse(intendedTimes.pollLong(), kind == Kind.ACCEPTANCE, message);
      }
      start = end;
    }
    input = text.substring(start);
  }

  private boolean hasSendableRequest() {
    return sentCount - answeredCount < Math.min(intendedTimes.size(), getMaxUnansweredCount());
  }
}
