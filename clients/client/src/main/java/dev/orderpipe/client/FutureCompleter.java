package dev.orderpipe.client;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Completes futures on other threads, so that the polling thread never runs a dependent action.
 *
 * <p>One callback thread completes the futures in order. If a batch is still unfinished after
 * {@link #MAX_DELAY_NS}, a dependent action has blocked or slowed that thread. Each incomplete
 * future then gets a virtual thread, and later ones a new callback thread. Completing a future
 * twice has no effect, so the replaced thread needs no coordination. Polling thread only.
 */
final class FutureCompleter implements Agent {
  private record Completion(CompletableFuture<Result> future, Result result) implements Runnable {
    @Override
    public void run() {
      future.complete(result);
      // Clears an interrupt by a dependent action, which must not affect the next one.
      Thread.interrupted();
    }
  }

  /** The completions of one polling cycle. */
  private record Batch(List<Completion> completions, Future<?> task, long deadlineNs) {}

  private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long CLOSE_POLL_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(100);

  private final Queue<Batch> incompleteBatches = new ArrayDeque<>();

  /** The futures that were given a virtual thread, and may be incomplete. */
  private final Queue<CompletableFuture<Result>> overdueFutures = new ArrayDeque<>();

  private final Clock clock;
  private final String threadName;
  private List<Completion> newCompletions = new ArrayList<>();
  private ExecutorService callbackExecutor;

  FutureCompleter(Clock clock, String threadName) {
    this.clock = clock;
    this.threadName = threadName;
    callbackExecutor = createCallbackExecutor();
  }

  /** Takes effect in the next {@link #doWork}. */
  void addCompletion(CompletableFuture<Result> future, Result result) {
    newCompletions.add(new Completion(future, result));
  }

  @Override
  public int doWork(long nowNs) {
    while (!incompleteBatches.isEmpty() && incompleteBatches.element().task.isDone()) {
      incompleteBatches.remove();
    }
    while (!overdueFutures.isEmpty() && overdueFutures.element().isDone()) {
      overdueFutures.remove();
    }
    if (nowNs >= getNextDeadlineNs()) {
      replaceCallbackThread();
    }
    if (newCompletions.isEmpty()) {
      return 0;
    }
    List<Completion> completions = newCompletions;
    newCompletions = new ArrayList<>();
    Future<?> task = callbackExecutor.submit(() -> completions.forEach(Completion::run));
    incompleteBatches.add(new Batch(completions, task, clock.getMonotonicNs() + MAX_DELAY_NS));
    return completions.size();
  }

  @Override
  public long getNextDeadlineNs() {
    return incompleteBatches.isEmpty() ? Long.MAX_VALUE : incompleteBatches.element().deadlineNs;
  }

  /** Returns when every future is complete. Their dependent actions may still be running. */
  void close() {
    doWork(clock.getMonotonicNs());
    while (!incompleteBatches.isEmpty() || !overdueFutures.isEmpty()) {
      LockSupport.parkNanos(CLOSE_POLL_INTERVAL_NS);
      doWork(clock.getMonotonicNs());
    }
    callbackExecutor.shutdown();
  }

  private void replaceCallbackThread() {
    for (Batch batch = incompleteBatches.poll(); batch != null; batch = incompleteBatches.poll()) {
      for (Completion completion : batch.completions) {
        if (!completion.future.isDone()) {
          overdueFutures.add(completion.future);
          Thread.ofVirtual().name(threadName).start(completion);
        }
      }
    }
    callbackExecutor.shutdown();
    callbackExecutor = createCallbackExecutor();
  }

  private ExecutorService createCallbackExecutor() {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().name(threadName).daemon().factory());
  }
}
