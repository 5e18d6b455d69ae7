package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.LongCycle;
import dev.orderpipe.io.LongCycleLog;
import java.io.IOException;

/** Records the slow writes of another writer as long cycles. */
public final class TimedWriter implements AsyncWriter {
  private static final long NOT_WRITING = -1;

  private final AsyncWriter delegate;
  private final LongCycleLog log;
  private final Clock clock;
  private long startNs = NOT_WRITING;
  private long startDelayNs;

  public TimedWriter(AsyncWriter delegate, LongCycleLog log, Clock clock) {
    this.delegate = delegate;
    this.log = log;
    this.clock = clock;
  }

  @Override
  public void startWrite(DiskFile file, long position, byte[] source, int length) {
    startNs = clock.getMonotonicNs();
    startDelayNs = log.getTotalDelayNs();
    delegate.startWrite(file, position, source, length);
  }

  @Override
  public boolean isCompleted() throws IOException {
    boolean completed = delegate.isCompleted();
    if (completed && startNs != NOT_WRITING) {
      // The polling thread notices the completion late if it was delayed itself.
      long durationNs = clock.getMonotonicNs() - startNs - (log.getTotalDelayNs() - startDelayNs);
      startNs = NOT_WRITING;
      if (durationNs >= LongCycleLog.MIN_DURATION_NS) {
        log.recordDelay(clock.getEpochMicros(), LongCycle.Cause.DISK, durationNs);
      }
    }
    return completed;
  }

  @Override
  public void close() {
    delegate.close();
  }
}
