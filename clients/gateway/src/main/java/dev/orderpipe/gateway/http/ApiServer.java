package dev.orderpipe.gateway.http;

import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.dispatch.BlockingPipeline;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.TcpServer;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.SystemClock;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/** The HTTP front end. One thread polls the connections, and each request has a virtual thread. */
public final class ApiServer implements AutoCloseable {
  private static final long STOP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SELECT_MILLIS = 50;

  private final Clock clock = new SystemClock();
  private final AtomicInteger runningRequestCount = new AtomicInteger();
  private final Selector selector;
  private final TcpServer server;
  private final CompletableFuture<?> polling;
  private volatile boolean isStopping;

  private ApiServer(
      Endpoint endpoint, ServerSocketChannel listener, Selector selector, ApiHandler handler)
      throws IOException {
    this.selector = selector;
    server =
        new TcpServer(
            endpoint,
            listener,
            selector,
            peer -> new HttpProtocol(peer, handler, this::startRequest, clock));
    polling =
        CompletableFuture.runAsync(
            this::pollConnections, Thread.ofPlatform().daemon().name("http")::start);
  }

  public static ApiServer start(
      Endpoint endpoint,
      ServerSocketChannel listener,
      ClientRegistry clients,
      BlockingPipeline pipeline)
      throws IOException {
    ApiHandler handler = new ApiHandler(clients, pipeline);
    Selector selector = Selector.open();
    try {
      return new ApiServer(endpoint, listener, selector, handler);
    } catch (IOException e) {
      selector.close();
      throw e;
    }
  }

  int getPort() {
    return server.getPort();
  }

  /** Waits up to a second for the responses of running requests. */
  @Override
  public void close() {
    isStopping = true;
    polling.join();
  }

  private void startRequest(Runnable task) {
    runningRequestCount.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } finally {
            runningRequestCount.decrementAndGet();
          }
        });
  }

  private void pollConnections() {
    try (selector;
        server) {
      while (!isStopping) {
        runCycle();
      }
      long deadlineNs = clock.getMonotonicNs() + STOP_TIMEOUT_NS;
      while (runningRequestCount.get() > 0 && clock.getMonotonicNs() < deadlineNs) {
        runCycle();
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(ApiServer.class).error("the HTTP front end has stopped", e);
    }
  }

  private void runCycle() throws IOException {
    if (server.doWork(clock.getMonotonicNs()) > 0) {
      selector.selectNow(ApiServer::runAttachment);
    } else {
      selector.select(ApiServer::runAttachment, MAX_SELECT_MILLIS);
    }
  }

  private static void runAttachment(SelectionKey key) {
    ((Runnable) key.attachment()).run();
  }
}
