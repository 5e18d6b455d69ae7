package dev.orderpipe.stages.table;

import dev.orderpipe.io.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.IntConsumer;

/** Runs the passes of a table's load on several threads, if the table is large. */
record LoadThreads(Environment environment, int count) {
  private static final int MAX_COUNT = 4;
  private static final int MIN_PARALLEL_ROWS = 1 << 15;

  static LoadThreads selectThreads(Environment environment, int rowCount) {
    return new LoadThreads(environment, rowCount < MIN_PARALLEL_ROWS ? 1 : MAX_COUNT);
  }

  /** Calls {@code pass} with each index below the count. It must do no I/O. Blocking. */
  void runPass(IntConsumer pass) {
    runFrom(0, pass);
  }

  private void runFrom(int thread, IntConsumer pass) {
    if (thread == count - 1) {
      pass.accept(thread);
      return;
    }
    try {
      environment.runConcurrently(
          () -> {
            pass.accept(thread);
            return this;
          },
          () -> runFrom(thread + 1, pass));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
