package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Network.BulkHandler;
import dev.orderpipe.io.system.scheduling.Threads;
import dev.orderpipe.io.system.socket.BulkAcceptor.Arrival;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves each connection on its own thread, from its first request until it is idle or fails.
 * Further connections wait.
 */
final class BulkServer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BulkServer.class);

  /** A standby site takes up to 12 of a sequencer's, and the gateways up to 128. */
  private static final int MAX_CONNECTIONS = 156;

  /** Of those, the ones that began with a request too long for the {@link BulkAcceptor}. */
  private static final int MAX_PARTIAL_CONNECTIONS = 2;

  private static final long ACCEPT_RETRY_DELAY_NS = 100_000_000;

  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);
  private final Semaphore partialPermits = new Semaphore(MAX_PARTIAL_CONNECTIONS);
  private final Queue<BulkMessage> freeMessages = new ArrayBlockingQueue<>(MAX_CONNECTIONS);
  private final ExecutorService connectionThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("bulk-server").factory());
  private final ServerSocketChannel listener;
  private final BulkAcceptor acceptor;
  private final BulkHandler handler;
  private final Thread acceptThread;

  BulkServer(InetSocketAddress address, BulkHandler handler) throws IOException {
    this.handler = handler;
    listener = ServerSocketChannel.open();
    try {
      listener
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .bind(address, BulkAcceptor.MAX_PENDING_CONNECTIONS);
      acceptor = new BulkAcceptor(listener);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
    acceptThread = Threads.startDaemon("bulk-accept", this::acceptConnections);
  }

  /** The port is free on return. Exchanges in progress run to their end. */
  @Override
  public void close() throws IOException {
    listener.close();
    acceptor.wakeUp();
    Threads.join(acceptThread);
  }

  private void acceptConnections() {
    try (acceptor) {
      while (listener.isOpen()) {
        acceptConnection();
      }
    } catch (IOException e) {
      LOG.warn("Cannot close the bulk selector: {}", e.toString());
    }
    // Not in close(), which may return while an accepted connection waits for a permit.
    connectionThreads.shutdown();
  }

  private void acceptConnection() {
    try {
      Arrival arrival = acceptor.pollArrival();
      if (arrival == null) {
        return;
      }
      boolean isPartial = !arrival.hasCompleteRequest();
      if (isPartial && !partialPermits.tryAcquire()) {
        BulkAcceptor.closeQuietly(arrival);
        return;
      }
      connectionPermits.acquireUninterruptibly();
      connectionThreads.execute(() -> serveConnection(arrival, isPartial));
    } catch (ClosedChannelException _) {
      // close() has ended the loop.
    } catch (IOException e) {
      LOG.warn("Cannot accept a bulk connection: {}", e.toString());
      LockSupport.parkNanos(ACCEPT_RETRY_DELAY_NS);
    }
  }

  private void serveConnection(Arrival arrival, boolean isPartial) {
    SocketChannel channel = arrival.channel;
    BulkMessage message = Objects.requireNonNullElseGet(freeMessages.poll(), BulkMessage::new);
    try (channel;
        BulkConnection connection = new BulkConnection(channel)) {
      connection.setPrefetched(arrival.prefetched.flip());
      message.setInterimSink(connection::tryWriteInterimMessage);
      answerRequests(connection, message);
    } catch (IOException e) {
      LOG.debug("A bulk connection ended: {}", e.toString());
    } catch (RuntimeException e) {
      LOG.error("The bulk handler failed", e);
    } finally {
      freeMessages.add(message);
      connectionPermits.release();
      partialPermits.release(isPartial ? 1 : 0);
    }
  }

  /** Ends at the first rejected request, so only an authenticated peer can keep a connection. */
  private void answerRequests(BulkConnection connection, BulkMessage message) throws IOException {
    for (connection.readMessage(message); listener.isOpen(); connection.readMessage(message)) {
      byte[] request = message.toByteArray();
      message.clear();
      try {
        handler.handle(request, message);
      } catch (IOException e) {
        connection.writeError(e.toString());
        return;
      }
      connection.writeMessage(message.getArray(), message.getLength());
      if (message.isLastOfConnection()) {
        return;
      }
    }
  }
}
