package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.Sessions;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica withholds the third copy of a reply. A client needs two copies, so under
 * load a session's standby replica collects its copies into few datagrams. Each NAK grants it a
 * number of immediate sends, which grows while the client keeps needing them, so a failed peer
 * costs a few NAKs and no pause. See journal/reply-path.md.
 */
final class StandbyPolicy {
  static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Copies are withheld from this many sends per interval to the replica's other sessions. */
  static final int MIN_PRIMARY_SENDS = 100;

  private static final int MIN_GRANT = 2;
  private static final int MAX_GRANT = 2048;
  private static final int GRANT_GROWTH_FACTOR = 4;

  // By session ID.
  private final int[] lastGrants = new int[Sessions.COUNT];
  private final int[] remainingSends = new int[Sessions.COUNT];

  private long sampleStartNs;
  private long primarySendCount;
  private long primarySendsPerInterval;

  /** Counts the sends of one release to the sessions for which this replica is not the standby. */
  void recordPrimarySends(int count, long nowNs) {
    primarySendCount += count;
    if (nowNs - sampleStartNs >= SAMPLE_INTERVAL_NS) {
      primarySendsPerInterval = primarySendCount * SAMPLE_INTERVAL_NS / (nowNs - sampleStartNs);
      primarySendCount = 0;
      sampleStartNs = nowNs;
    }
  }

  void recordStandbySend(int sessionId) {
    remainingSends[sessionId] = Math.max(0, remainingSends[sessionId] - 1);
  }

  /**
   * {@code needsAllWithheld} is true if the other replicas have confirmed nothing since the last
   * send.
   */
  void recordNak(int sessionId, boolean needsAllWithheld) {
    if (remainingSends[sessionId] == 0) {
      long grant = needsAllWithheld ? (long) GRANT_GROWTH_FACTOR * lastGrants[sessionId] : 0;
      lastGrants[sessionId] = Math.clamp(grant, MIN_GRANT, MAX_GRANT);
      remainingSends[sessionId] = lastGrants[sessionId];
    }
  }

  /** Takes a session for which this replica is the standby. */
  boolean isWithheld(int sessionId) {
    return primarySendsPerInterval >= MIN_PRIMARY_SENDS && remainingSends[sessionId] == 0;
  }

  /**
   * Each send has a copy at one of two peers, so one of them has half of a withholding replica's.
   */
  boolean mayGroupWithhold() {
    return 2 * primarySendsPerInterval >= MIN_PRIMARY_SENDS;
  }
}
