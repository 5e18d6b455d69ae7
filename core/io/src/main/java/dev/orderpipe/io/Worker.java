package dev.orderpipe.io;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One background thread for blocking calls. Jobs run, and complete, in submission order. The
 * submitter bounds the number of its outstanding jobs. An unchecked exception stops the process.
 */
public interface Worker extends AutoCloseable {
  /** Background work. An instance may be submitted again from or after its completion. */
  interface Job {
    /** Runs on the background thread. Must not sleep or wait for another job. */
    void run() throws IOException;

    /** Runs on the polling thread; {@code failure} is what {@link #run} threw, if anything. */
    void complete(@Nullable IOException failure);
  }

  /** Background work with a result. */
  interface Task<T> {
    T call() throws IOException;
  }

  /** Queues {@code job} without allocating. Polling thread only. */
  void submit(Job job);

  /** Queues {@code task}; one of the two callbacks then runs on the polling thread. */
  default <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    submit(
        new Job() {
          private @Nullable T result;

          @Override
          public void run() throws IOException {
            result = task.call();
          }

          @Override
          public void complete(@Nullable IOException failure) {
            if (failure == null) {
              onSuccess.accept(Objects.requireNonNull(result));
            } else {
              onFailure.accept(failure);
            }
          }
        });
  }

  /** Ends the thread after the queued jobs have run and completed. Does not block. */
  @Override
  void close();
}
