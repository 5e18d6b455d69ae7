package dev.orderpipe.client;

import java.lang.reflect.UndeclaredThrowableException;
import org.jspecify.annotations.Nullable;

/**
 * Holds what a {@link ResultHandler} throws until the sessions of a connection are consistent.
 * Unwinding at once would repeat or omit the other results of a batch.
 */
final class HandlerFailures {
  private @Nullable Throwable firstFailure;

  ResultHandler deferFailures(ResultHandler handler) {
    return (tag, result) -> {
      try {
        handler.onResult(tag, result);
      } catch (Throwable e) {
        if (firstFailure == null) {
          firstFailure = e;
        }
      }
    };
  }

  /** Throws the first failure since the previous call, if there is one. */
  void throwFirstFailure() {
    Throwable failure = firstFailure;
    firstFailure = null;
    if (failure instanceof RuntimeException exception) {
      throw exception;
    } else if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      // Other JVM languages throw checked exceptions without declaring them.
      throw new UndeclaredThrowableException(failure);
    }
  }
}
