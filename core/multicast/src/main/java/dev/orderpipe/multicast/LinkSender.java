package dev.orderpipe.multicast;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.RateMonitor;
import dev.orderpipe.multicast.codec.BatchEncoder;
import dev.orderpipe.multicast.codec.MarksEncoder;
import dev.orderpipe.multicast.codec.NakDecoder;
import dev.orderpipe.multicast.codec.SubscribeDecoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends one replica's copy of a stream of batches to all members of the next group, and never waits
 * for them. It is silent until {@link #reset}. {@link #doWork} sends the published batches, each
 * receiver's as its {@link CopyMode} says.
 */
public final class LinkSender implements Agent, MessageHandler {
  public static final String RING_BYTES_METRIC = "link_ring_bytes";

  static final long MAX_DEFERRAL_NS = 2_000_000;
  private static final long LONG_MARKS_DEFERRAL_NS = 10_000_000;
  private static final long RING_RELEASE_DELAY_NS = 30_000_000_000L;

  /**
   * From this rate on a round fills half a packet, so deferring a copy saves no packet. Immediate
   * copies are encrypted once for all receivers. See journal/highest-rate.md.
   */
  static final long MIN_UNDEFERRED_BYTES_PER_SECOND = 55_000_000;

  /** A third of the time that a {@link RingSizer} covers, so that a repair outruns the stream. */
  private static final int RING_REPAIR_SECONDS = 2;

  private final Buffer message;
  private final BatchEncoder batch = new BatchEncoder();
  private final MarksEncoder marks = new MarksEncoder();
  private final SubscribeDecoder subscribe = new SubscribeDecoder();
  private final NakDecoder nak = new NakDecoder();
  private final long[] upstreamMarks = new long[NodeId.GROUP_SIZE];
  private final CopySchedule[] schedules = new CopySchedule[NodeId.GROUP_SIZE];

  /** By receiver: the batch through which the stream is sent only in answer to a NAK. */
  private final long[] sentIndexes = new long[NodeId.GROUP_SIZE];

  private final boolean[] isEjectedByReplica = new boolean[NodeId.GROUP_SIZE];
  private final RateMonitor rateMonitor = new RateMonitor(MIN_UNDEFERRED_BYTES_PER_SECOND);
  private final Role receiverRole;
  private final LinkSettings settings;
  private final Transport transport;
  private final Clock clock;
  private final ChunkAllocator allocator;
  private final BatchWindow ring;
  private final ChunkPreallocator preallocator;
  private final Retransmitter retransmitter;
  private final AtomicLong ringBytesGauge;

  private boolean isStarted;
  private long epoch;
  private long highestIndex;
  private long highestDigest;
  private long stableCheckpointIndex;
  private long publishedBytes;
  private boolean hasChanged;
  private long lastChangeNs;
  private long announcedUpstreamIndex;

  public LinkSender(
      Environment environment, Transport transport, Role receiverRole, LinkSettings settings) {
    this.receiverRole = receiverRole;
    this.settings = settings;
    this.transport = transport;
    clock = environment.getClock();
    ringBytesGauge = environment.getMetrics().register(RING_BYTES_METRIC);
    Arrays.setAll(schedules, _ -> new CopySchedule());
    message = new Buffer(transport.getMaxNodeMessageLength());
    allocator = new ChunkAllocator(settings.ringBytes());
    preallocator = new ChunkPreallocator(environment, allocator);
    ring = new BatchWindow(allocator, settings.getMaxRingBatches());
    retransmitter =
        new Retransmitter(environment, transport, ring, settings.repairBytesPerSecond());
  }

  /** Empties the ring and the marks, and announces {@code digest} at {@code index}. */
  public void reset(long epoch, long index, long digest) {
    isStarted = true;
    this.epoch = epoch;
    highestIndex = index;
    highestDigest = digest;
    Arrays.fill(upstreamMarks, 0);
    ring.clear();
    ring.slideTo(index + 1);
    Arrays.fill(sentIndexes, index);
    hasChanged = true;
  }

  /** Ends this sender and its worker. */
  public void close() {
    isStarted = false;
    preallocator.close();
  }

  /** Queues the batch that follows {@link #getHighestIndex}, and keeps it in the ring. */
  public void publish(
      long index,
      BatchOrigin origin,
      long inputDigest,
      long stageDigest,
      long digest,
      Buffer payload,
      int offset,
      int length) {

    Invariants.check(
        isStarted && index == highestIndex + 1, "batches are consecutive", index, highestIndex);
    batch
        .wrap(message, 0)
        .epoch(epoch)
        .batchIndex(index)
        .inputDigest(inputDigest)
        .stageDigest(stageDigest)
        .digest(digest);
    origin.encode(batch);
    message.putBytes(batch.limit(), payload, offset, length);
    ring.putEvictingOldest(index, message, 0, batch.limit() + length);
    highestIndex = index;
    highestDigest = digest;
    publishedBytes += length;
    hasChanged = true;
  }

  /** Withdraws the batches after {@code index}, and announces {@code digest} at {@code index}. */
  public void truncateAfter(long index, long digest) {
    Invariants.check(index <= highestIndex, "a truncation adds no batch", index, highestIndex);
    ring.slideTo(Math.min(ring.getFirstIndex(), index + 1));
    ring.removeAfter(index);
    highestIndex = index;
    highestDigest = digest;
    Arrays.setAll(sentIndexes, replicaIndex -> Math.min(sentIndexes[replicaIndex], index));
    hasChanged = true;
  }

  /** Leaves the batches published so far in the ring, to be sent only in answer to a NAK. */
  public void withholdBatches() {
    Arrays.fill(sentIndexes, highestIndex);
  }

  /**
   * Raises the ring's capacity to {@code bytes}, but not beyond {@code maxRingBytes}, and the
   * retransmission budgets with it.
   */
  public void growRing(long bytes) {
    allocator.growCapacity(Math.min(bytes, settings.maxRingBytes()));
    retransmitter.raiseMinBudget(bytes / RING_REPAIR_SECONDS);
  }

  /** Removes the batches before {@code index} from the ring. */
  public void discardBefore(long index) {
    ring.slideTo(Math.clamp(index, ring.getFirstIndex(), highestIndex + 1));
  }

  /** Forwards the matched marks of the link from whose batches this stream is computed. */
  public void setUpstreamMarks(LinkReceiver input) {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      upstreamMarks[replicaIndex] = input.getMatchedMark(replicaIndex);
    }
  }

  /**
   * Sends every batch to the receiver at {@code replicaIndex} at once, until the monotonic time
   * {@code endNs}.
   */
  public void subscribeReceiver(int replicaIndex, long endNs) {
    schedules[replicaIndex].subscribeUntil(endNs);
  }

  /**
   * Selects the {@link CopyMode} and retransmission budget of the receiver at {@code replicaIndex}.
   */
  public void setEjected(int replicaIndex, boolean isEjected) {
    isEjectedByReplica[replicaIndex] = isEjected;
    retransmitter.setBudget(
        replicaIndex,
        isEjected ? settings.ejectedRepairBytesPerSecond() : settings.repairBytesPerSecond());
  }

  /** An idle ring keeps only the batches after {@code index}, which is where a recovery starts. */
  public void setStableCheckpointIndex(long index) {
    stableCheckpointIndex = index;
  }

  public long getHighestIndex() {
    return highestIndex;
  }

  /** Ignores everything but requests from the receiving group. */
  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    if (!isStarted || node == null || node.role() != receiverRole) {
      return;
    }
    if (type == MessageType.MARKS_REQUEST) {
      schedules[node.replicaIndex()].requestSend();
    } else if (type == MessageType.SUBSCRIBE && length >= SubscribeDecoder.BLOCK_LENGTH) {
      subscribe.wrap(
          buffer, offset, SubscribeDecoder.BLOCK_LENGTH, SubscribeDecoder.SCHEMA_VERSION);
      subscribeReceiver(node.replicaIndex(), clock.getMonotonicNs() + subscribe.durationNs());
    } else if (type == MessageType.NAK && length >= NakDecoder.BLOCK_LENGTH) {
      nak.wrap(buffer, offset, NakDecoder.BLOCK_LENGTH, NakDecoder.SCHEMA_VERSION);
      if (nak.epoch() == epoch) {
        retransmitter.answerNak(node, nak);
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    NodeId self = transport.getNode();
    long upstreamIndex =
        Math.min(highestIndex, Confirmation.getEndorsedMark(upstreamMarks, self.replicaIndex()));
    if (hasChanged || upstreamIndex > announcedUpstreamIndex) {
      announcedUpstreamIndex = upstreamIndex;
      scheduleCopies(nowNs);
    }
    if (nowNs < getNextDeadlineNs()) {
      return 0;
    }
    if (nowNs - lastChangeNs > RING_RELEASE_DELAY_NS) {
      discardBefore(stableCheckpointIndex + 1);
    }
    if (isSameCopyDueForAll(nowNs)) {
      sendGroupCopy(nowNs);
    }
    for (int i = 0; i < NodeId.GROUP_SIZE; i++) {
      int replicaIndex = (self.replicaIndex() + i) % NodeId.GROUP_SIZE;
      if (nowNs >= schedules[replicaIndex].getDeadlineNs()) {
        sendCopy(
            transport.getOutbox(NodeId.of(receiverRole, replicaIndex)),
            getFirstIndex(replicaIndex, nowNs));
        recordSend(replicaIndex, nowNs);
      }
    }
    preallocator.replenishChunks();
    ringBytesGauge.setRelease(allocator.getReferencedBytes());
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int replicaIndex = 0; isStarted && replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      deadlineNs = Math.min(deadlineNs, schedules[replicaIndex].getDeadlineNs());
    }
    return deadlineNs;
  }

  private void scheduleCopies(long nowNs) {
    hasChanged = false;
    lastChangeNs = nowNs;
    boolean hasHighRate = rateMonitor.pollHighRate(publishedBytes, nowNs);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      schedules[replicaIndex].recordChange(
          getMaxDeferralNs(getMode(replicaIndex, nowNs), hasHighRate), nowNs);
    }
  }

  /** Where a wake-up filter is enabled, rounds are further apart than a batch may be deferred. */
  private long getMaxDeferralNs(CopyMode mode, boolean hasHighRate) {
    boolean hasLongRounds = transport.getWakeUpFilter().isEnabled();
    return switch (mode) {
      case IMMEDIATE -> 0;
      case DEFERRED -> hasLongRounds || hasHighRate ? 0 : MAX_DEFERRAL_NS;
      case MARKS_ONLY -> hasLongRounds ? LONG_MARKS_DEFERRAL_NS : MAX_DEFERRAL_NS;
    };
  }

  private CopyMode getMode(int replicaIndex, long nowNs) {
    return CopyMode.select(transport, transport.getNode(), NodeId.of(receiverRole, replicaIndex))
        .adjust(schedules[replicaIndex].isSubscribed(nowNs), isEjectedByReplica[replicaIndex]);
  }

  /**
   * Returns the first batch of the next packet for {@code replicaIndex}, which may not exist yet.
   */
  private long getFirstIndex(int replicaIndex, long nowNs) {
    return getMode(replicaIndex, nowNs) == CopyMode.MARKS_ONLY
        ? highestIndex + 1
        : Math.max(sentIndexes[replicaIndex] + 1, ring.getFirstIndex());
  }

  private void sendCopy(Outbox outbox, long firstIndex) {
    for (long index = firstIndex; index <= highestIndex; index++) {
      outbox.append(
          MessageType.BATCH, ring.getBuffer(index), ring.getOffset(index), ring.getLength(index));
    }
    appendMarks(outbox);
    transport.flush();
  }

  private boolean isSameCopyDueForAll(long nowNs) {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      if (nowNs < schedules[replicaIndex].getDeadlineNs()
          || (replicaIndex > 0 && getFirstIndex(replicaIndex, nowNs) != getFirstIndex(0, nowNs))) {
        return false;
      }
    }
    return true;
  }

  /** Builds and signs each packet once. */
  private void sendGroupCopy(long nowNs) {
    sendCopy(transport.getGroupOutbox(receiverRole), getFirstIndex(0, nowNs));
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      recordSend(replicaIndex, nowNs);
    }
  }

  private void recordSend(int replicaIndex, long nowNs) {
    sentIndexes[replicaIndex] = highestIndex;
    schedules[replicaIndex].recordSend(nowNs);
  }

  private void appendMarks(Outbox outbox) {
    marks
        .wrap(outbox.getBuffer(), outbox.claim(MessageType.MARKS, MarksEncoder.BLOCK_LENGTH))
        .epoch(epoch)
        .oldestIndex(ring.getFirstIndex())
        .highestIndex(highestIndex)
        .digest(highestDigest)
        .putUpstreamMarks(upstreamMarks[0], upstreamMarks[1], upstreamMarks[2]);
  }
}
