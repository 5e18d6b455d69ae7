package dev.orderpipe.io;

/** Single-threaded logic that a polling thread, real or simulated, drives. */
public interface Agent {
  /** Performs a bounded amount of work without blocking, and returns 0 if there was none. */
  int doWork(long nowNs);

  /**
   * Returns the monotonic time of the next timer. After {@link #doWork} returned 0, the polling
   * thread blocks until that time, a datagram or the completion of a {@link Worker} job.
   */
  long getNextDeadlineNs();
}
