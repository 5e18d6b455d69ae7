package dev.orderpipe.protocol.transport;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the file accesses and the X25519 exchanges of one {@link KeyExchange}. They are rare, so it
 * has a thread only while it has jobs.
 */
final class KeyWorker {
  private static final Logger LOG = LoggerFactory.getLogger(KeyWorker.class);

  /** The gateways of one connection ask for their keys at once. */
  private static final int MAX_JOB_COUNT = 2 * Transport.MAX_RANGE_SIZE;

  private final Environment environment;

  private @Nullable Worker worker;
  private int jobCount;
  private String lastFailure = "";

  KeyWorker(Environment environment) {
    this.environment = environment;
  }

  boolean isIdle() {
    return jobCount == 0;
  }

  /** Drops the task if too many wait, and only logs its failure: the peer repeats its message. */
  <T> void submitTask(Worker.Task<T> task, Consumer<T> onSuccess) {
    if (jobCount == MAX_JOB_COUNT) {
      return;
    }
    if (worker == null) {
      worker = environment.createWorker("keys", Environment.Priority.BACKGROUND);
    }
    jobCount++;
    worker.submit(
        task,
        result -> {
          onSuccess.accept(result);
          finishJob();
        },
        failure -> {
          if (!lastFailure.equals(failure.toString())) {
            lastFailure = failure.toString();
            LOG.warn("Cannot update the keys: {}", lastFailure);
          }
          finishJob();
        });
  }

  private void finishJob() {
    if (--jobCount == 0) {
      requireNonNull(worker).close();
      worker = null;
    }
  }
}
