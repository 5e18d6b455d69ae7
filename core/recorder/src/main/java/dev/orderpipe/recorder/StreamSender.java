package dev.orderpipe.recorder;

import dev.orderpipe.io.Environment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Drives a few {@link LiveStream}s on the polling thread, because a connection's thread can wait
 * milliseconds for a core. See journal/live-feed.md.
 */
final class StreamSender {
  private static final int MAX_STREAMS = 2;
  private static final long BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final AtomicReferenceArray<@Nullable LiveStream> streams =
      new AtomicReferenceArray<>(MAX_STREAMS);
  private final Environment environment;
  private final AtomicLong streamCount;
  private volatile long backoffEndNs = Long.MIN_VALUE;

  StreamSender(Environment environment) {
    this.environment = environment;
    streamCount = environment.getMetrics().register("feed_streams_total");
  }

  /** Returns false if the polling thread has no capacity for {@code stream}. Thread-safe. */
  boolean tryAddStream(LiveStream stream) {
    if (environment.getClock().getMonotonicNs() < backoffEndNs) {
      return false;
    }
    for (int index = 0; index < MAX_STREAMS; index++) {
      if (streams.compareAndSet(index, null, stream)) {
        streamCount.incrementAndGet();
        environment.wakeUp();
        return true;
      }
    }
    return false;
  }

  /** Sends one message on each stream, and returns how many have more. Polling thread only. */
  int sendEntries(long decidedSequence, long nowNs) {
    int backlogCount = 0;
    for (int index = 0; index < MAX_STREAMS; index++) {
      LiveStream stream = streams.get(index);
      if (stream == null) {
        continue;
      }
      if (stream.tryContinue(decidedSequence, nowNs)) {
        backlogCount += stream.hasBacklog(decidedSequence) ? 1 : 0;
      } else {
        if (stream.isOverBudget()) {
          backoffEndNs = nowNs + BACKOFF_NS;
        }
        streams.set(index, null);
        stream.signalEnd();
      }
    }
    return backlogCount;
  }

  long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int index = 0; index < MAX_STREAMS; index++) {
      LiveStream stream = streams.get(index);
      deadlineNs = stream == null ? deadlineNs : Math.min(deadlineNs, stream.getIdleDeadlineNs());
    }
    return deadlineNs;
  }
}
