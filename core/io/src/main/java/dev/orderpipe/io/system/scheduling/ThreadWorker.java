package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A worker on a platform thread. Jobs form one linked list, which the worker thread follows to run
 * them and the polling thread follows to complete them. It has no lock, so a preempted worker
 * thread cannot block the polling thread.
 */
public final class ThreadWorker implements Worker {
  private static final class Entry {
    @Nullable Job job;
    @Nullable Throwable failure;
    volatile boolean hasRun;
    volatile @Nullable Entry next;
  }

  private final ArrayDeque<Entry> freeEntries = new ArrayDeque<>();
  private final String name;
  private final IdleSpinner spinner;
  private final Runnable initializeThread;
  private final Runnable wakeUpPollingThread;
  private Entry lastCompleted = new Entry();
  private Entry lastSubmitted = lastCompleted;
  private int outstandingCount;
  private volatile @Nullable Thread thread;
  private volatile boolean isClosed;
  private volatile boolean isTerminated;

  public ThreadWorker(
      String name, IdleSpinner spinner, Runnable initializeThread, Runnable wakeUpPollingThread) {
    this.name = name;
    this.spinner = spinner;
    this.initializeThread = initializeThread;
    this.wakeUpPollingThread = wakeUpPollingThread;
  }

  @Override
  public void submit(Job job) {
    Entry entry = freeEntries.isEmpty() ? new Entry() : freeEntries.pop();
    entry.job = job;
    entry.hasRun = false;
    entry.next = null;
    lastSubmitted.next = entry;
    lastSubmitted = entry;
    outstandingCount++;
    if (thread == null) {
      startThread(lastCompleted);
    }
    LockSupport.unpark(thread);
  }

  @Override
  public void close() {
    isClosed = true;
    wakeUpPollingThread.run();
  }

  /** Completes the jobs that have run, and returns their count. Polling thread only. */
  public int completeJobs() {
    int limit = outstandingCount;
    int count = 0;
    while (count < limit) {
      Entry entry = Objects.requireNonNull(lastCompleted.next);
      if (!entry.hasRun) {
        break;
      }
      // The worker thread has moved on to entry, so its predecessor is unreferenced.
      freeEntries.push(lastCompleted);
      lastCompleted = entry;
      outstandingCount--;
      count++;
      completeJob(entry);
    }
    return count;
  }

  public boolean isFinished() {
    return isClosed && outstandingCount == 0;
  }

  /** Ends the thread after its current job, and waits for that if one may be running. */
  public void terminate() {
    isTerminated = true;
    Thread startedThread = thread;
    LockSupport.unpark(startedThread);
    if (startedThread != null && outstandingCount > 0) {
      Threads.join(startedThread);
    }
  }

  private void completeJob(Entry entry) {
    Job job = Objects.requireNonNull(entry.job);
    entry.job = null;
    switch (entry.failure) {
      case null -> job.complete(null);
      case IOException failure -> job.complete(failure);
      default ->
          throw new IllegalStateException("a job of worker " + name + " failed", entry.failure);
    }
  }

  private void startThread(Entry head) {
    thread = Threads.startDaemon(name, () -> runJobs(head));
  }

  private void runJobs(Entry head) {
    initializeThread.run();
    for (Entry entry = awaitNext(head); entry != null; entry = awaitNext(entry)) {
      entry.failure = runJob(Objects.requireNonNull(entry.job));
      entry.hasRun = true;
      wakeUpPollingThread.run();
    }
  }

  /** Returns null if this worker is terminated. */
  private @Nullable Entry awaitNext(Entry entry) {
    spinner.beginWait(System.nanoTime());
    while (entry.next == null && !isTerminated) {
      if (!spinner.trySpin(System.nanoTime())) {
        LockSupport.park();
      }
    }
    spinner.endWait(System.nanoTime());
    return isTerminated ? null : entry.next;
  }

  private static @Nullable Throwable runJob(Job job) {
    try {
      job.run();
      return null;
    } catch (IOException | RuntimeException | Error e) {
      return e;
    }
  }
}
