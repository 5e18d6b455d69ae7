package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.control.PrefetchDoneDecoder;
import dev.orderpipe.protocol.control.ReadOverrunDecoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PrefetchGate}s of the sessions whose requests cause too many file reads: at most one
 * per session. See journal/read-charging.md.
 */
public final class PrefetchGates {
  private static final int VERSION = PrefetchDoneDecoder.SCHEMA_VERSION;

  /** Reads are paced for this long after a request of a session without a gate. */
  private static final long PACING_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReadOverrunDecoder overrun = new ReadOverrunDecoder();
  private final PrefetchDoneDecoder done = new PrefetchDoneDecoder();
  private final List<PrefetchGate> gates = new ArrayList<>();
  private final @Nullable ClientSession[] sessions;
  private final FairBatcher batcher;
  private final Transport transport;
  private long pacingEndNs;

  /** {@code sessions} is the caller's table by session ID. */
  PrefetchGates(@Nullable ClientSession[] sessions, FairBatcher batcher, Transport transport) {
    this.sessions = sessions;
    this.batcher = batcher;
    this.transport = transport;
  }

  /** Handles a message of the order replica at {@code replicaIndex}. */
  void onMessage(
      int replicaIndex, MessageType type, Buffer buffer, int offset, int length, long nowNs) {
    if (type == MessageType.READ_OVERRUN && length >= ReadOverrunDecoder.BLOCK_LENGTH) {
      holdSession(overrun.wrap(buffer, offset, length, VERSION).sessionId(), nowNs);
    } else if (type == MessageType.PREFETCH_DONE && length >= PrefetchDoneDecoder.BLOCK_LENGTH) {
      PrefetchGate gate = findGate(done.wrap(buffer, offset, length, VERSION).sessionId());
      if (gate != null) {
        gate.recordDone(replicaIndex, done, nowNs);
      }
    }
  }

  void recordUnheldRequests(long nowNs) {
    pacingEndNs = nowNs + PACING_NS;
  }

  void removeSession(int sessionId) {
    gates.remove(findGate(sessionId));
  }

  /** Sends requests to the order replicas, and passes the released ones to the batcher. */
  public void advanceGates(long nowNs) {
    for (int i = gates.size() - 1; i >= 0; i--) {
      PrefetchGate gate = gates.get(i);
      RequestQueue queue = gate.getQueue();
      boolean wasInBatcher = queue.hasReleasedRequests();
      if (gate.isExpired(nowNs)) {
        gates.remove(i);
        queue.releaseRequests(RequestQueue.NOT_HELD);
      } else {
        gate.releaseRequests(nowNs);
        gate.sendRequests(transport, nowNs < pacingEndNs, nowNs);
      }
      if (!wasInBatcher && queue.hasReleasedRequests()) {
        batcher.addQueue(queue);
      }
    }
  }

  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int i = 0; i < gates.size(); i++) {
      deadlineNs = Math.min(deadlineNs, gates.get(i).getNextDeadlineNs());
    }
    return deadlineNs;
  }

  private void holdSession(int sessionId, long nowNs) {
    ClientSession session = sessionId < sessions.length ? sessions[sessionId] : null;
    if (session == null) {
      return;
    }
    PrefetchGate gate = findGate(sessionId);
    if (gate == null) {
      batcher.removeQueue(session.getQueue());
      gate = new PrefetchGate(session);
      gates.add(gate);
    }
    gate.extendHold(nowNs);
  }

  private @Nullable PrefetchGate findGate(int sessionId) {
    for (int i = 0; i < gates.size(); i++) {
      if (gates.get(i).getQueue().getSessionId() == sessionId) {
        return gates.get(i);
      }
    }
    return null;
  }
}
