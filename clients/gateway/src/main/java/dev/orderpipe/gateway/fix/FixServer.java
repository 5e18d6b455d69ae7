package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.TcpServer;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import java.io.IOException;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The FIX front end: its listener and its workers. As an agent, it is the polling thread's part.
 */
public final class FixServer implements Agent, AutoCloseable {
  private record WorkerThread(SystemEnvironment environment, CompletableFuture<?> completion) {}

  private final List<FixWorker> workers = new ArrayList<>();
  private final List<WorkerThread> threads = new ArrayList<>();
  private final TcpServer server;

  /** Takes over {@code listener}. {@code selector} is the polling thread's. */
  public FixServer(
      FixWorker.Shared shared,
      Selector selector,
      Endpoint endpoint,
      ServerSocketChannel listener,
      ConnectionLimit limit)
      throws IOException {
    workers.add(new FixWorker(shared, 0, selector, shared.wakeUpPollingThread()));
    while (workers.size() < shared.workerCount()) {
      startWorker(shared);
    }
    server =
        new TcpServer(endpoint, listener, workers.stream().map(FixWorker::getLoop).toList(), limit);
  }

  public int getPort() {
    return server.getPort();
  }

  /** Rethrows the error that has ended a worker's thread, if any. */
  @Override
  public int doWork(long nowNs) {
    int workCount = server.doWork(nowNs) + workers.getFirst().doWork(nowNs);
    for (int index = 0; index < workers.size(); index++) {
      workCount += workers.get(index).forwardRequests();
    }
    for (int index = 0; index < threads.size(); index++) {
      if (threads.get(index).completion.isDone()) {
        threads.get(index).completion.join();
      }
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(server.getNextDeadlineNs(), workers.getFirst().getNextDeadlineNs());
  }

  /** Logs all clients out. */
  @Override
  public void close() {
    server.close();
    threads.forEach(thread -> thread.environment.stop());
    workers.getFirst().close();
    threads.forEach(thread -> thread.completion.join());
  }

  private void startWorker(FixWorker.Shared shared) throws IOException {
    Selector selector = Selector.open();
    SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE, selector);
    FixWorker worker = new FixWorker(shared, workers.size(), selector, environment::wakeUp);
    Runnable task =
        () -> {
          try (environment;
              worker) {
            environment.run(worker);
          }
        };
    Thread.Builder builder = Thread.ofPlatform().daemon().name("fix-" + workers.size());
    threads.add(new WorkerThread(environment, CompletableFuture.runAsync(task, builder::start)));
    workers.add(worker);
  }
}
