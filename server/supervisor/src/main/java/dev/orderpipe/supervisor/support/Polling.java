package dev.orderpipe.supervisor.support;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/** Waits for conditions in other processes. */
public final class Polling {
  private static final long MIN_INTERVAL_NS = 25_000_000;
  private static final long MAX_INTERVAL_NS = 200_000_000;

  /** A long wait polls less often, which leaves CPU time to the processes that it waits for. */
  private static final int ELAPSED_TO_INTERVAL_RATIO = 16;

  /** A condition that is evaluated repeatedly. */
  public interface Condition {
    boolean isMet() throws IOException;
  }

  /** A value that is read repeatedly. */
  public interface Source<T> {
    T readValue() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    return waitForValue(timeout, condition::isMet, Boolean::booleanValue).isPresent();
  }

  /** Returns the first value that meets {@code condition} within {@code timeout}. */
  public static <T> Optional<T> waitForValue(
      Duration timeout, Source<T> source, Predicate<T> condition) throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      T value = source.readValue();
      if (condition.test(value)) {
        return Optional.of(value);
      }
      long elapsedNs = System.nanoTime() - startNs;
      if (elapsedNs >= timeout.toNanos()) {
        return Optional.empty();
      }
      sleep(
          Duration.ofNanos(
              Math.clamp(elapsedNs / ELAPSED_TO_INTERVAL_RATIO, MIN_INTERVAL_NS, MAX_INTERVAL_NS)));
    }
  }

  public static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting");
    }
  }
}
