package dev.orderpipe.stages.order;

import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.storage.block.ReadMode;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * A leaky bucket per session for the file reads that its requests cause. It affects no result. See
 * journal/read-charging.md.
 */
final class ReadBudgets {

  private static final int BLOCKING_READ_COST_NS = 200_000;

  private static final int CACHED_READ_COST_NS = 40_000;

  /**
   * Exceeds one read's cost, because a throttled session shares the disk with the log and other
   * sessions.
   */
  private static final int BLOCKING_READ_INTERVAL_NS = 4 * BLOCKING_READ_COST_NS;

  /** Permits one blocking read in 200 requests: old retries, and false positives of locators. */
  private static final long ALLOWANCE_PER_REQUEST_NS = 1000;

  /** A session may also spend this fraction of the elapsed time. */
  private static final int TIME_ALLOWANCE_DIVISOR = 50;

  private static final long MAX_FREE_DEBT_NS = TimeUnit.MILLISECONDS.toNanos(6);
  private static final long MAX_DEBT_NS = 2 * MAX_FREE_DEBT_NS;
  private static final long REPORT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Clock clock;
  private final long[] debtsNs = new long[Sessions.COUNT];
  private final long[] lastReadNs = new long[Sessions.COUNT];
  private final long[] nextReportNs = new long[Sessions.COUNT];
  private final BitSet unreportedSessions = new BitSet(Sessions.COUNT);

  ReadBudgets(Clock clock) {
    this.clock = clock;
  }

  /** Returns the interval at which a session that exceeds its budget may read. */
  static int getReadIntervalNs(ReadMode mode) {
    return mode == ReadMode.BLOCKING ? BLOCKING_READ_INTERVAL_NS : CACHED_READ_COST_NS;
  }

  void recordRequest(int sessionId) {
    debtsNs[sessionId] -= ALLOWANCE_PER_REQUEST_NS;
  }

  void recordRead(int sessionId, ReadMode mode) {
    long nowNs = clock.getMonotonicNs();
    long debtNs = debtsNs[sessionId] - (nowNs - lastReadNs[sessionId]) / TIME_ALLOWANCE_DIVISOR;
    debtsNs[sessionId] =
        Math.clamp(debtNs, 0, MAX_DEBT_NS)
            + (mode == ReadMode.BLOCKING ? BLOCKING_READ_COST_NS : CACHED_READ_COST_NS);
    lastReadNs[sessionId] = nowNs;
    if (debtsNs[sessionId] > MAX_FREE_DEBT_NS && nowNs >= nextReportNs[sessionId]) {
      nextReportNs[sessionId] = nowNs + REPORT_INTERVAL_NS;
      unreportedSessions.set(sessionId);
    }
  }

  /** Returns a session that has exceeded its budget since it was last returned, or -1. */
  int pollOverrunSession() {
    int sessionId = unreportedSessions.nextSetBit(0);
    if (sessionId >= 0) {
      unreportedSessions.clear(sessionId);
    }
    return sessionId;
  }
}
