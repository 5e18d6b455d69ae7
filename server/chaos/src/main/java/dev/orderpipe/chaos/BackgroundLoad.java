package dev.orderpipe.chaos;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.check.PromiseViolationException;
import dev.orderpipe.workload.latency.SecondReport;
import dev.orderpipe.workload.load.LoadListener;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.load.LoadResult;
import dev.orderpipe.workload.load.LoadRun;
import dev.orderpipe.workload.load.LoadScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A checked load that runs on other threads until it is finished or closed. */
final class BackgroundLoad implements AutoCloseable {
  private final CompletableFuture<Boolean> warmedUp = new CompletableFuture<>();
  private final LoadRun run;
  private final CompletableFuture<LoadResult> result;

  BackgroundLoad(ClusterDirectory directory, LoadPlan plan, LoadScope scope) {
    LoadListener listener =
        new LoadListener() {
          @Override
          public void onMeasurementStart() {
            if (plan.warmUpSeconds() == 0) {
              warmedUp.complete(true);
            }
          }

          // The senders may be behind schedule, and a fault must hit measured requests.
          @Override
          public void onSecond(SecondReport report) {
            if (report.second() >= -1) {
              warmedUp.complete(true);
            }
          }
        };
    run = new LoadRun(directory, plan, scope, listener);
    result =
        CompletableFuture.supplyAsync(
            this::executeRun, Thread.ofPlatform().name("checker").daemon()::start);
  }

  void awaitWarmUp() {
    awaitFuture(CompletableFuture.anyOf(warmedUp, result));
  }

  long getDecidedCount() {
    return run.getDecidedCount();
  }

  long getRefusedCount() {
    return run.getRefusedCount();
  }

  /** Throws what the checker has found so far, if anything. */
  void checkFailure() {
    if (result.isDone()) {
      awaitFuture(result);
    }
  }

  /** Stops sending, checks the remaining answers and audits the final state. */
  LoadResult finishLoad() {
    run.stop();
    return awaitFuture(result);
  }

  @Override
  public void close() {
    run.stop();
  }

  private LoadResult executeRun() {
    try {
      return run.execute();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (PromiseViolationException e) {
      throw CommandException.forFailure("the checker found a violation: " + e.getMessage());
    }
  }

  private static <T> T awaitFuture(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
