package dev.orderpipe.multicast;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.multicast.codec.SubscribeEncoder;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Subscribes a receiver to the other senders while its source lags behind them. A subscription
 * expires by itself, after a multiple of the lag, so a short stall costs the others little.
 *
 * <p>A source on the receiver's machine stays while it keeps advancing. It then lags because that
 * machine is overloaded, and further copies would add to the load. See journal/overload.md.
 */
final class SourceMonitor {
  private static final long MIN_LAG_NS = 1_000_000;
  private static final int MIN_SUBSCRIPTION_NS = 10_000_000;
  private static final int MAX_SUBSCRIPTION_NS = 1_000_000_000;
  private static final long EJECTED_RENEWAL_NS = 100_000_000;
  private static final int SUBSCRIPTION_PER_LAG = 4;
  private static final long MAX_LOCAL_LAG_NS = 500_000_000;

  /** A local source has stopped after this many of its average gaps, so after at most 20 ms. */
  private static final int MAX_SILENT_GAPS = 4;

  private static final long MAX_GAP_NS = 5_000_000;
  private static final int SMOOTHING_DIVISOR = 8;

  // A source that continues after a stall in this range has waited for a core. For a while, only a
  // longer stall then counts as a stop.
  private static final long MIN_STALL_NS = 10_000_000;
  private static final long MAX_STALL_NS = 250_000_000;
  private static final long SATURATION_NS = 5_000_000_000L;

  private final SubscribeEncoder subscribe = new SubscribeEncoder();
  private final Transport transport;
  private final Role senderRole;
  private final SenderRings rings;
  private final Confirmation confirmation;
  private final Clock clock;
  private final AtomicLong subscriptionCount;

  /** An index that some sender had announced at {@link #sampleNs}. */
  private long sampleIndex;

  private long sampleNs;
  private long renewalNs;
  private boolean isEjected;

  // The source's latest advance, and the average time between two.
  private long sourceIndex;
  private long advanceNs;
  private long averageGapNs;

  private long saturationEndNs;

  /** The sender that replaces the source, and the index that it must reach to stay selected. */
  private int substituteReplicaIndex;

  private long substituteIndex = Long.MAX_VALUE;

  SourceMonitor(
      Environment environment,
      Transport transport,
      Role senderRole,
      SenderRings rings,
      Confirmation confirmation) {
    this.transport = transport;
    this.senderRole = senderRole;
    this.rings = rings;
    this.confirmation = confirmation;
    clock = environment.getClock();
    subscriptionCount = environment.getMetrics().register("link_subscriptions_total");
  }

  /** Discards the sample, which a rewind may have put far ahead of every sender. */
  void resetSample() {
    sampleIndex = 0;
  }

  /** An ejected receiver takes one substitute, which must outlast the stalls of a cold JVM. */
  void setEjected(boolean isEjected) {
    if (this.isEjected != isEjected) {
      this.isEjected = isEjected;
      renewalNs = 0;
    }
  }

  /** Is called after the rings have taken the marks of the sender at {@code replicaIndex}. */
  void onMarks(int replicaIndex) {
    long nowNs = clock.getMonotonicNs();
    NodeId source = CopyMode.findSource(transport, senderRole, transport.getNode());
    confirmation.setReliesOnOwnSender(
        CopyMode.select(transport, source.getPeer(0), transport.getNode()) == CopyMode.DEFERRED);
    recordSourceIndex(rings.getHighestIndex(source.replicaIndex()), nowNs);
    if (rings.getHighestIndex(source.replicaIndex()) >= sampleIndex
        && !confirmation.isDiverged(source.replicaIndex())) {
      sampleIndex = rings.getHighestIndex();
      sampleNs = nowNs;
    }
    long lagNs = nowNs - sampleNs;
    if (lagNs < MIN_LAG_NS
        || nowNs < getSourceDeadlineNs(sampleIndex)
        || nowNs < renewalNs
        || replicaIndex == source.replicaIndex()) {
      return;
    }
    int durationNs =
        Math.clamp(SUBSCRIPTION_PER_LAG * lagNs, MIN_SUBSCRIPTION_NS, MAX_SUBSCRIPTION_NS);

    if (isEjected) {
      renewalNs = nowNs + EJECTED_RENEWAL_NS;
      sendSubscribe(selectSubstitute(replicaIndex), MAX_SUBSCRIPTION_NS);
    } else if (senderRole == Role.SEQUENCER) {
      // A substitute that fails too is replaced at the next renewal.
      renewalNs = nowNs + MIN_SUBSCRIPTION_NS / 2;
      sendSubscribe(selectSubstitute(replicaIndex), durationNs);
    } else {
      renewalNs = nowNs + durationNs / 2;
      sendSubscribe(source.getPeer(0), durationNs);
      sendSubscribe(source.getPeer(1), durationNs);
    }
  }

  /** Returns the time until which the batch at {@code index} is awaited from the source, or 0. */
  long getSourceDeadlineNs(long index) {
    NodeId source = CopyMode.findSource(transport, senderRole, transport.getNode());
    boolean isExpected =
        transport.isSameHost(source, transport.getNode())
            && index > rings.getHighestIndex(source.replicaIndex())
            && !confirmation.isDiverged(source.replicaIndex());
    long timeoutNs = advanceNs < saturationEndNs ? MAX_STALL_NS : MAX_SILENT_GAPS * averageGapNs;
    return isExpected ? Math.min(advanceNs + timeoutNs, sampleNs + MAX_LOCAL_LAG_NS) : 0;
  }

  private void recordSourceIndex(long index, long nowNs) {
    if (index > sourceIndex) {
      long stallNs = sourceIndex < sampleIndex ? nowNs - Math.max(advanceNs, sampleNs) : 0;
      if (stallNs >= MIN_STALL_NS && stallNs < MAX_STALL_NS) {
        saturationEndNs = nowNs + SATURATION_NS;
      }
      averageGapNs += (Math.min(nowNs - advanceNs, MAX_GAP_NS) - averageGapNs) / SMOOTHING_DIVISOR;
      advanceNs = nowNs;
    }
    sourceIndex = index;
  }

  private NodeId selectSubstitute(int announcingReplicaIndex) {
    if (rings.getHighestIndex(substituteReplicaIndex) < substituteIndex) {
      substituteReplicaIndex = announcingReplicaIndex;
    }
    substituteIndex = rings.getHighestIndex();
    return NodeId.of(senderRole, substituteReplicaIndex);
  }

  private void sendSubscribe(NodeId sender, int durationNs) {
    if (CopyMode.select(transport, sender, transport.getNode()) != CopyMode.IMMEDIATE) {
      Outbox outbox = transport.getOutbox(sender);
      int offset = outbox.claim(MessageType.SUBSCRIBE, SubscribeEncoder.BLOCK_LENGTH);
      subscribe.wrap(outbox.getBuffer(), offset).durationNs(durationNs);
      subscriptionCount.incrementAndGet();
    }
  }
}
