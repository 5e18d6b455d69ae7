package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import dev.orderpipe.simulatedio.ThreadContext.ProcessCrashedError;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs each job within one event, at a random point between its submission and its completion. So a
 * crash can find a job not started, partly done, or done but not yet reported.
 */
final class SimulatedWorker implements Worker {
  private static final long SUSPENDED_RECHECK_NS = 1_000_000;

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final ThreadContext thread;
  private final Queue<Job> jobs = new ArrayDeque<>();
  private @Nullable Job startingJob;
  private boolean busy;
  private boolean closed;

  SimulatedWorker(SimulatedProcess process, Scheduler scheduler) {
    this.process = process;
    this.scheduler = scheduler;
    thread = new ThreadContext(process.getName());
  }

  @Override
  public void submit(Job job) {
    Invariants.check(!closed, "no job is submitted to a closed worker");
    jobs.add(job);
    if (!busy) {
      startNextJob();
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  void interruptCurrentJob() {
    if (startingJob != null && !thread.isDiskStalled()) {
      thread.crashAfterMutations((int) (process.getRandom().nextExponential() * 3));
      executeJob(startingJob);
    }
    startingJob = null;
    jobs.clear();
  }

  private void startNextJob() {
    Job job = jobs.poll();
    startingJob = job;
    busy = job != null;
    if (job != null) {
      long elapsedNs = process.getRandom().nextLong(thread.sampleDiskLatencyNs() + 1);
      scheduleStep(process.sampleWakeUpNs() + elapsedNs, () -> runJob(job, elapsedNs));
    }
  }

  private void runJob(Job job, long elapsedNs) {
    startingJob = null;
    IOException failure = executeJob(job);
    scheduleStep(
        thread.takeBlockedNs() - elapsedNs,
        () -> {
          process.postCompletion(() -> job.complete(failure));
          startNextJob();
        });
  }

  private @Nullable IOException executeJob(Job job) {
    ThreadContext previous = scheduler.switchThread(thread);
    try {
      job.run();
      return null;
    } catch (IOException failure) {
      return failure;
    } catch (ProcessCrashedError crash) {
      return new IOException("the process crashed", crash);
    } finally {
      scheduler.switchThread(previous);
    }
  }

  private void scheduleStep(long delayNs, Runnable step) {
    scheduler.schedule(delayNs, () -> runStep(step));
  }

  private void runStep(Runnable step) {
    if (!process.isAlive()) {
      return;
    }
    if (process.isPaused() || thread.isDiskStalled()) {
      scheduleStep(SUSPENDED_RECHECK_NS, step);
    } else {
      process.runOnThread(thread, step);
    }
  }
}
