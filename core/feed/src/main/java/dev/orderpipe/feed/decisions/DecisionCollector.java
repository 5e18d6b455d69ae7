package dev.orderpipe.feed.decisions;

import dev.orderpipe.feed.message.DecisionsDecoder;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Receives the reply replicas' decisions at a sequencer, and confirms them in batch order by the
 * rule of a gateway: two reply replicas have released equal decisions with equal digests. Polling
 * thread only.
 */
public final class DecisionCollector implements Agent, MessageHandler {
  private final DecisionsDecoder message = new DecisionsDecoder();
  private final DecisionSource[] sources = new DecisionSource[NodeId.GROUP_SIZE];
  private final Clock clock;
  private boolean isBusy;
  private int deferralMs = DecisionSender.MAX_DEFERRAL_MS;
  private long durableIndex;

  public DecisionCollector(Transport transport, Clock clock) {
    this.clock = clock;
    Arrays.setAll(
        sources,
        replicaIndex ->
            new DecisionSource(transport.getOutbox(NodeId.of(Role.REPLY, replicaIndex))));
  }

  /** Returns the batch that is confirmed next. */
  public long getNextIndex() {
    return sources[0].getQueue().getFirstIndex();
  }

  public void restartAt(long index) {
    for (DecisionSource source : sources) {
      source.getQueue().restartAt(index);
    }
  }

  /** Returns a queue that starts with the next batch's decisions, once those are confirmed. */
  public @Nullable DecisionQueue findConfirmedBatch() {
    for (int replicaIndex = 0; replicaIndex < sources.length; replicaIndex++) {
      DecisionQueue queue = sources[replicaIndex].getQueue();
      if (queue.hasSameBatch(sources[(replicaIndex + 1) % sources.length].getQueue())) {
        return queue;
      }
    }
    return null;
  }

  public void skipBatch() {
    for (DecisionSource source : sources) {
      source.getQueue().skipBatch();
    }
  }

  /** Returns the oldest batch that two responsive replicas can send, or Long.MAX_VALUE. */
  public long getFirstAvailableIndex(long nowNs) {
    return NodeId.getMajorityMark(
        getFirstIndex(0, nowNs), getFirstIndex(1, nowNs), getFirstIndex(2, nowNs));
  }

  /** Returns the batch through which two responsive replicas have released, or -1. */
  public long getReleasedIndex(long nowNs) {
    return NodeId.getMajorityMark(
        getLastIndex(0, nowNs), getLastIndex(1, nowNs), getLastIndex(2, nowNs));
  }

  /** Returns whether two replicas have used half of their memory for unrecorded decisions. */
  public boolean hasLargeBacklog(long nowNs) {
    int replicaCount = 0;
    for (DecisionSource source : sources) {
      replicaCount += source.isHalfFull(nowNs) ? 1 : 0;
    }
    return replicaCount >= NodeId.MAJORITY;
  }

  /** Tells the replicas that this sequencer's record is durable through {@code index}. */
  public void setDurableIndex(long index) {
    durableIndex = index;
  }

  /** The replicas wait {@code newDeferralMs} between two bursts of decisions. */
  public void setDemand(long commitIndex, int newDeferralMs) {
    isBusy = commitIndex >= getNextIndex();
    deferralMs = newDeferralMs;
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    if (type == MessageType.DECISIONS && length >= DecisionsDecoder.BLOCK_LENGTH && node != null) {
      message.wrap(buffer, offset, DecisionsDecoder.BLOCK_LENGTH, DecisionsDecoder.SCHEMA_VERSION);
      sources[node.replicaIndex()].onDecisions(message, offset + length, clock.getMonotonicNs());
    }
  }

  @Override
  public int doWork(long nowNs) {
    int requestCount = 0;
    for (DecisionSource source : sources) {
      if (nowNs >= source.getRequestDeadlineNs(isBusy, deferralMs)) {
        source.sendRequest(deferralMs, durableIndex, nowNs);
        requestCount++;
      }
    }
    return requestCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (DecisionSource source : sources) {
      deadlineNs = Math.min(deadlineNs, source.getRequestDeadlineNs(isBusy, deferralMs));
    }
    return deadlineNs;
  }

  private long getFirstIndex(int replicaIndex, long nowNs) {
    return sources[replicaIndex].isResponsive(nowNs)
        ? sources[replicaIndex].getFirstIndex()
        : Long.MAX_VALUE;
  }

  private long getLastIndex(int replicaIndex, long nowNs) {
    return sources[replicaIndex].isResponsive(nowNs)
        ? sources[replicaIndex].getReleasedIndex()
        : -1;
  }
}
