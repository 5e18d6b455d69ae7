package dev.orderpipe.multicast;

import static dev.orderpipe.protocol.NodeId.GROUP_SIZE;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.multicast.codec.MarksRequestEncoder;
import dev.orderpipe.multicast.codec.NakEncoder;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import java.util.concurrent.atomic.AtomicLong;

/** Decides when and to whom a receiver sends a NAK. At most one is outstanding. */
final class RepairRequester {
  /** Another replica's copy usually fills a new gap within this time. */
  private static final long FIRST_NAK_DELAY_NS = 500_000;

  private static final long MIN_TIMEOUT_NS = 5_000_000;
  private static final int ATTEMPTS_BEFORE_BACKOFF = 8;
  private static final int MAX_BACKOFF_DOUBLINGS = 4;
  private static final long MAX_TIMEOUT_NS = MIN_TIMEOUT_NS << MAX_BACKOFF_DOUBLINGS;

  /** About half a second. */
  private static final int ATTEMPTS_BEFORE_FALLING_OFF = 16;

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final NakEncoder nak = new NakEncoder();
  private final ResponseTimer responseTimer = new ResponseTimer();
  private final Transport transport;
  private final Role senderRole;
  private final BatchWindow window;
  private final SenderRings rings;
  private final Confirmation confirmation;
  private final AtomicLong sentNaks;
  private long deadlineNs = NO_DEADLINE;
  private int lastReplicaIndex;

  /** The first index of the last NAK, and the number of consecutive NAKs that began there. */
  private long requestedIndex;

  private long attemptCount;

  RepairRequester(
      Transport transport,
      Role senderRole,
      BatchWindow window,
      SenderRings rings,
      Confirmation confirmation,
      Metrics metrics) {
    this.transport = transport;
    this.senderRole = senderRole;
    this.window = window;
    this.rings = rings;
    this.confirmation = confirmation;
    sentNaks = metrics.register("link_sent_naks_total");
  }

  /** Requests the batches from {@code missingIndex} when that is due. Returns the work count. */
  int requestRepair(long missingIndex, long nowNs) {
    responseTimer.updateEstimate(nowNs);
    if (deadlineNs == NO_DEADLINE) {
      deadlineNs = nowNs + FIRST_NAK_DELAY_NS;
    }
    if (nowNs < deadlineNs) {
      return 0;
    }
    attemptCount = missingIndex == requestedIndex ? attemptCount + 1 : 1;
    requestedIndex = missingIndex;
    int doublings = Math.clamp(attemptCount - ATTEMPTS_BEFORE_BACKOFF, 0, MAX_BACKOFF_DOUBLINGS);
    // A repeated NAK whose answer is only queued would add to the congestion.
    deadlineNs =
        nowNs
            + Math.clamp(
                2 * responseTimer.getEstimateNs(), MIN_TIMEOUT_NS << doublings, MAX_TIMEOUT_NS);
    responseTimer.onNakSent(missingIndex, nowNs);
    lastReplicaIndex = selectReplicaIndex();
    sendNak();
    return 1;
  }

  void requestMarks() {
    transport
        .getGroupOutbox(senderRole)
        .claim(MessageType.MARKS_REQUEST, MarksRequestEncoder.BLOCK_LENGTH);
  }

  void cancel() {
    deadlineNs = NO_DEADLINE;
    attemptCount = 0;
    responseTimer.reset();
  }

  void onRepairEnd(long firstIndex, long missingIndex) {
    responseTimer.onRepairEnd(firstIndex);
    if (deadlineNs != NO_DEADLINE && firstIndex == requestedIndex && missingIndex > firstIndex) {
      deadlineNs = 0;
    }
  }

  long getDeadlineNs() {
    return deadlineNs;
  }

  /** A dead sender's last announcement is stale, so failed attempts stand in for its eviction. */
  boolean isUnobtainable(long missingIndex) {
    boolean hasTimedOut =
        missingIndex == requestedIndex && attemptCount >= ATTEMPTS_BEFORE_FALLING_OFF;
    return rings.countEvictions(missingIndex) >= (hasTimedOut ? 1 : GROUP_SIZE);
  }

  /** Rotates among the senders that are most likely to answer. */
  private int selectReplicaIndex() {
    int bestReplicaIndex = (lastReplicaIndex + 1) % GROUP_SIZE;
    for (int i = 2; i <= GROUP_SIZE; i++) {
      int replicaIndex = (lastReplicaIndex + i) % GROUP_SIZE;
      if (rankReplica(replicaIndex) > rankReplica(bestReplicaIndex)) {
        bestReplicaIndex = replicaIndex;
      }
    }
    return bestReplicaIndex;
  }

  private int rankReplica(int replicaIndex) {
    if (!rings.contains(replicaIndex, requestedIndex) || confirmation.isDiverged(replicaIndex)) {
      return 0;
    }
    return rings.isSilent(replicaIndex) ? 1 : 2;
  }

  private void sendNak() {
    Outbox outbox = transport.getOutbox(NodeId.of(senderRole, lastReplicaIndex));
    nak.wrap(outbox.getBuffer(), outbox.claim(MessageType.NAK, NakEncoder.BLOCK_LENGTH))
        .epoch(rings.getEpoch())
        .firstIndex(requestedIndex);
    for (int word = 0; word < NakEncoder.missingLength(); word++) {
      nak.missing(word, findMissingBatches(requestedIndex + (long) word * Long.SIZE));
    }
    rings.onNakSent(lastReplicaIndex);
    sentNaks.incrementAndGet();
  }

  /** Returns the bitmap for the 64 batches from {@code firstIndex}. */
  private long findMissingBatches(long firstIndex) {
    long lastIndex = Math.min(rings.getHighestIndex(), window.getLimitIndex());
    long bitmap = 0;
    for (int bit = 0; bit < Long.SIZE && firstIndex + bit <= lastIndex; bit++) {
      if (!window.contains(firstIndex + bit)) {
        bitmap |= 1L << bit;
      }
    }
    return bitmap;
  }
}
