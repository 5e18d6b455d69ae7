package dev.orderpipe.gateway.net;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import java.io.IOException;
import java.nio.channels.Selector;
import java.util.concurrent.CompletableFuture;

/** Runs an {@link IoLoop} on a thread of its own. */
public final class IoThread implements AutoCloseable {
  private final SystemEnvironment environment;
  private final IoLoop loop;
  private final CompletableFuture<?> completion;

  public IoThread(String name, PollingSettings polling, int weight) throws IOException {
    Selector selector = Selector.open();
    environment = new SystemEnvironment(polling, selector);
    loop = new IoLoop(selector, environment::wakeUp, weight);
    completion =
        CompletableFuture.runAsync(this::runLoop, Thread.ofPlatform().daemon().name(name)::start);
  }

  public IoLoop getLoop() {
    return loop;
  }

  /** Rethrows the error that has ended the thread, if any. */
  public void checkRunning() {
    if (completion.isDone()) {
      completion.join();
    }
  }

  /** Waits for the transfers that are already scheduled. */
  @Override
  public void close() {
    environment.stop();
    completion.join();
  }

  private void runLoop() {
    try (environment) {
      environment.run(loop);
      loop.finishTransfers();
    }
  }
}
