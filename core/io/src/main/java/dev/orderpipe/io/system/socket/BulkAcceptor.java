package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.Network;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Accepts bulk connections, and holds each until its first request has arrived. So connections that
 * send nothing, or little, take no thread from an authenticated peer. Used by one thread.
 */
final class BulkAcceptor implements Closeable {
  /** Beyond this many, the oldest incomplete connection is closed. */
  static final int MAX_PENDING_CONNECTIONS = 512;

  /** Exceeds every request of the product. */
  private static final int MAX_PREFETCHED_BYTES = 4096;

  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(Network.BULK_TIMEOUT_MS);
  private static final long SELECT_TIMEOUT_MS = 1000;

  /** A connection with the bytes that were read from it. */
  static final class Arrival {
    final SocketChannel channel;
    final ByteBuffer prefetched = ByteBuffer.allocate(MAX_PREFETCHED_BYTES);
    private final long acceptNs = System.nanoTime();

    Arrival(SocketChannel channel) {
      this.channel = channel;
    }

    /** Returns whether the frame's header is an error's, or has a length beyond the limit. */
    boolean isInvalid() {
      return prefetched.position() >= Integer.BYTES
          && Integer.toUnsignedLong(prefetched.getInt(0)) > Network.MAX_BULK_MESSAGE_BYTES;
    }

    boolean hasCompleteRequest() {
      return prefetched.position() >= Integer.BYTES
          && prefetched.position() - Integer.BYTES >= Integer.toUnsignedLong(prefetched.getInt(0));
    }
  }

  private final SequencedSet<Arrival> pending = new LinkedHashSet<>();
  private final Deque<Arrival> ready = new ArrayDeque<>();
  private final ServerSocketChannel listener;
  private final Selector selector;

  BulkAcceptor(ServerSocketChannel listener) throws IOException {
    this.listener = listener;
    selector = Selector.open();
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
  }

  /** Ends a wait in {@link #pollArrival}. Thread-safe. */
  void wakeUp() {
    selector.wakeup();
  }

  /** Waits briefly for a connection whose first request is complete or fills the buffer. */
  @Nullable Arrival pollArrival() throws IOException {
    if (ready.isEmpty()) {
      selector.select(this::readRequest, SELECT_TIMEOUT_MS);
      while (!pending.isEmpty() && System.nanoTime() - pending.getFirst().acceptNs > TIMEOUT_NS) {
        closeQuietly(pending.removeFirst());
      }
      acceptConnection();
    }
    return ready.poll();
  }

  /** One per round, so that a request that has arrived is read before its connection is evicted. */
  private void acceptConnection() throws IOException {
    SocketChannel channel = listener.accept();
    if (channel == null) {
      return;
    }
    if (pending.size() == MAX_PENDING_CONNECTIONS) {
      closeQuietly(pending.removeFirst());
    }
    Arrival arrival = new Arrival(channel);
    pending.add(arrival);
    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, arrival);
  }

  private void readRequest(SelectionKey key) {
    if (!(key.attachment() instanceof Arrival arrival)) {
      return;
    }
    boolean isOpen;
    try {
      isOpen = arrival.channel.read(arrival.prefetched) >= 0;
    } catch (IOException _) {
      isOpen = false;
    }
    if (!isOpen || arrival.isInvalid()) {
      pending.remove(arrival);
      closeQuietly(arrival);
    } else if (arrival.hasCompleteRequest() || !arrival.prefetched.hasRemaining()) {
      key.cancel();
      pending.remove(arrival);
      ready.add(arrival);
    }
  }

  @Override
  public void close() throws IOException {
    pending.forEach(BulkAcceptor::closeQuietly);
    ready.forEach(BulkAcceptor::closeQuietly);
    selector.close();
  }

  static void closeQuietly(Arrival arrival) {
    try {
      arrival.channel.close();
    } catch (IOException _) {
      // Nothing was written, and the descriptor is released nevertheless.
    }
  }
}
