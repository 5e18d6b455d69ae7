package dev.orderpipe.storage.block;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs repeatable tasks in order on one worker. A task that fails on a full disk waits for free
 * space, and so do all later ones. The store meanwhile takes cancels until its buffers are full.
 */
final class WriteQueue {
  /** Exceeds the files of any task. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final List<Runnable> waitingSubmissions = new ArrayList<>();
  private final Worker worker;
  private final FileStore store;
  private final Runnable onWait;
  private final Consumer<IOException> onFailure;
  private int submittedCount;
  private long nextRetryNs;

  /** Only the worker accesses it. */
  private boolean isBlocked;

  WriteQueue(Worker worker, FileStore store, Runnable onWait, Consumer<IOException> onFailure) {
    this.onWait = onWait;
    this.worker = worker;
    this.store = store;
    this.onFailure = onFailure;
  }

  <T> void submit(Worker.Task<T> task, Consumer<T> onSuccess) {
    submittedCount++;
    worker.submit(
        () -> tryRunTask(task),
        result -> {
          submittedCount--;
          if (result.isPresent()) {
            onSuccess.accept(result.get());
          } else {
            waitingSubmissions.add(() -> submit(task, onSuccess));
            onWait.run();
          }
        },
        onFailure);
  }

  boolean hasWaitingTasks() {
    return !waitingSubmissions.isEmpty();
  }

  void retryIfDue(long nowNs) {
    if (!hasWaitingTasks() || submittedCount > 0 || nowNs < nextRetryNs) {
      return;
    }
    nextRetryNs = nowNs + RETRY_INTERVAL_NS;
    worker.submit(() -> isBlocked = isDiskFull(), _ -> {}, onFailure);
    waitingSubmissions.forEach(Runnable::run);
    waitingSubmissions.clear();
  }

  private <T> Optional<T> tryRunTask(Worker.Task<T> task) throws IOException {
    try {
      return isBlocked ? Optional.empty() : Optional.of(task.call());
    } catch (IOException e) {
      if (e instanceof CorruptFileException || !isDiskFull()) {
        throw e;
      }
      isBlocked = true;
      return Optional.empty();
    }
  }

  private boolean isDiskFull() throws IOException {
    return store.getFreeBytes() < MIN_FREE_BYTES;
  }
}
