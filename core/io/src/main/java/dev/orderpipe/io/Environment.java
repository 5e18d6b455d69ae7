package dev.orderpipe.io;

import java.io.IOException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything non-deterministic that the code of one polling thread uses, except its disks. */
public interface Environment {
  /** Whether requests wait for a worker's jobs. */
  enum Priority {
    LATENCY_CRITICAL,
    BACKGROUND
  }

  Clock getClock();

  Network getNetwork();

  /** Returns a generator that is cryptographically strong in production and seeded in tests. */
  RandomGenerator getRandom();

  Metrics getMetrics();

  /** Thread-safe. The worker's thread starts with its first job. */
  Worker createWorker(String name, Priority priority);

  /** Returns a writer for writes of up to {@code maxLength} bytes, for which requests wait. */
  default AsyncWriter createAsyncWriter(String name, int maxLength) {
    return new WorkerWriter(createWorker(name, Priority.LATENCY_CRITICAL));
  }

  /**
   * Runs both tasks, at the same time if this environment has threads. For a worker's job. {@code
   * sideTask} must do no I/O, and neither may wait for the other.
   */
  default <T> T runConcurrently(Worker.Task<T> task, Runnable sideTask) throws IOException {
    sideTask.run();
    return task.call();
  }

  /** Makes the polling thread call its agent soon. Thread-safe, and cheap while it is running. */
  void wakeUp();

  /** Takes the sequence number that this node has reached, whose rate selects its cores. */
  default void recordSequence(long sequence) {}

  /** Returns whether this machine's cores are too busy for optional work. Polling thread only. */
  default boolean isSaturated() {
    return false;
  }

  /** Returns the record of the polling thread's delays, or null if this environment keeps none. */
  default @Nullable LongCycleLog getLongCycleLog() {
    return null;
  }

  /** Returns the fastest implementation that this environment has. Thread-safe. */
  default Sha256 createSha256() {
    return new JdkSha256();
  }

  /** Returns the fastest implementation that this environment has. Thread-safe. */
  default AesCtr createAesCtr() {
    return new JdkAesCtr();
  }

  /** Returns a GMAC that allocates nothing per tag, or null if this environment has none. */
  default @Nullable Gmac createNativeGmac() {
    return null;
  }
}
