package dev.orderpipe.io;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;

/** UDP for the stream, and request-response exchanges over TCP for bulk transfer. */
public interface Network {
  /** The largest bulk request or response. */
  int MAX_BULK_MESSAGE_BYTES = 2 << 20;

  /** How long an exchange may make no progress, unless its caller says otherwise. */
  int BULK_TIMEOUT_MS = 3000;

  /** Answers bulk requests on background threads, so it must be thread-safe. It may block. */
  interface BulkHandler {
    /** Appends its answer to {@code response}. */
    void handle(byte[] request, BulkMessage response) throws IOException;
  }

  /** Binds a socket whose datagrams wake the polling thread. Port 0 selects a free port. */
  DatagramSocket openDatagramSocket(InetSocketAddress address) throws IOException;

  /** Returns whether {@code address} belongs to this machine, and its UDP port is free. */
  default boolean canBindDatagramSocket(InetSocketAddress address) {
    try {
      openDatagramSocket(address).close();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  Closeable listen(InetSocketAddress address, BulkHandler handler) throws IOException;

  /**
   * Replaces the content of {@code response}. Blocks until then, or until a timeout, so only {@link
   * Worker} jobs call it.
   */
  void exchange(InetSocketAddress target, byte[] request, BulkMessage response) throws IOException;

  /**
   * Like {@link #exchange}, for a handler that may use a {@link MessageSink}. Gives up after {@code
   * timeoutMs} without progress, if this network can tell that.
   */
  default MessageSource startExchange(InetSocketAddress target, byte[] request, int timeoutMs) {
    return response -> {
      exchange(target, request, response);
      return false;
    };
  }

  /** Returns the response in a new array. */
  default byte[] exchange(InetSocketAddress target, byte[] request) throws IOException {
    BulkMessage response = new BulkMessage();
    exchange(target, request, response);
    return response.toByteArray();
  }
}
