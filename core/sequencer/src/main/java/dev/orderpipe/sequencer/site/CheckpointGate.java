package dev.orderpipe.sequencer.site;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.policy.CheckpointPolicy;
import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.control.state.ControlRecordDecoder;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the other site's {@link CheckpointStable} until two nodes of every local group have
 * stored that checkpoint with the same digests. So a stable checkpoint in a site's log is stable at
 * that site, and a standby whose state differs goes no further.
 */
final class CheckpointGate {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointGate.class);

  /** Exceeds the duration of a large snapshot. It doubles with each expiry. */
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

  private static final int MAX_DOUBLINGS = 4;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final BatchReader batch = new BatchReader();
  private final ClusterHealth health;
  private long waitStartNs = NOT_WAITING;
  private int timeoutCount;
  private boolean hasMismatch;

  CheckpointGate(ClusterHealth health) {
    this.health = health;
  }

  /** Returns whether {@code entry}, the next one for the log, may be appended now. */
  boolean admitsEntry(DecidedEntry entry, long nowNs) {
    batch.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength()).next();
    if (batch.getSessionId() != Sessions.SEQUENCER
        || !(ControlRecordDecoder.decodeRecord(batch) instanceof CheckpointStable stable)) {
      return true;
    }
    StageDigests local = CheckpointPolicy.findStableDigests(stable.checkpointIndex(), health);
    if (stable.digests().equals(local)) {
      waitStartNs = NOT_WAITING;
      timeoutCount = 0;
      hasMismatch = false;
      return true;
    }
    if (local != null && !hasMismatch) {
      hasMismatch = true;
      LOG.error(
          "At checkpoint {} the other site has {}, but this one has {}",
          stable.checkpointIndex(),
          stable.digests(),
          local);
    }
    waitStartNs = Math.min(waitStartNs, nowNs);
    return false;
  }

  boolean isWaiting() {
    return waitStartNs != NOT_WAITING;
  }

  boolean hasMismatch() {
    return hasMismatch;
  }

  /**
   * Returns true if the stages should compute the awaited checkpoint again, as they may have
   * skipped it.
   */
  boolean pollTimeout(long nowNs) {
    if (waitStartNs == NOT_WAITING
        || nowNs - waitStartNs < TIMEOUT_NS << Math.min(timeoutCount, MAX_DOUBLINGS)) {
      return false;
    }
    waitStartNs = nowNs;
    timeoutCount++;
    return true;
  }
}
