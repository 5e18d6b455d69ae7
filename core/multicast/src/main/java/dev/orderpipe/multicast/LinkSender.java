package dev.orderpipe.multicast;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.multicast.codec.BatchEncoder;
import dev.orderpipe.multicast.codec.MarksEncoder;
import dev.orderpipe.multicast.codec.NakDecoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Arrays;

/**
 * Sends one replica's copy of a stream of batches to all members of the next group, and never waits
 * for them. It is silent until {@link #reset}. Call {@link #doWork} after publishing and before
 * flushing the transport, so that the marks share the batches' datagram.
 */
public final class LinkSender implements Agent, MessageHandler {
  /** The heartbeat interval doubles from the minimum while nothing is published. */
  private static final long MIN_HEARTBEAT_INTERVAL_NS = 5_000_000;

  private static final long MAX_HEARTBEAT_INTERVAL_NS = 1_000_000_000;

  /** About 30 s without a batch. */
  private static final int HEARTBEATS_BEFORE_RELEASE = 38;

  private final Buffer message;
  private final BatchEncoder batch = new BatchEncoder();
  private final MarksEncoder marks = new MarksEncoder();
  private final NakDecoder nak = new NakDecoder();
  private final RoundIntervalEstimator rounds = new RoundIntervalEstimator();
  private final long[] upstreamMarks = new long[NodeId.GROUP_SIZE];
  private final Role receiverRole;
  private final LinkSettings settings;
  private final Outbox outbox;
  private final BatchWindow ring;
  private final ChunkPreallocator preallocator;
  private final Retransmitter retransmitter;

  private boolean isStarted;
  private long epoch;
  private long highestIndex;
  private long highestDigest;
  private long stableCheckpointIndex;
  private long idleHeartbeatCount;
  private long announcedMajorityMark;
  private long heartbeatIntervalNs;
  private long heartbeatDeadlineNs;

  public LinkSender(
      Environment environment, Transport transport, Role receiverRole, LinkSettings settings) {
    this.receiverRole = receiverRole;
    this.settings = settings;
    outbox = transport.getGroupOutbox(receiverRole);
    message = new Buffer(transport.getMaxNodeMessageLength());
    ChunkAllocator allocator = new ChunkAllocator(settings.ringBytes());
    preallocator = new ChunkPreallocator(environment, allocator);
    ring = new BatchWindow(allocator, settings.maxBatches());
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
    scheduleMarks();
  }

  /** Ends this sender and its worker. */
  public void close() {
    isStarted = false;
    preallocator.close();
  }

  /** Sends the batch that follows {@link #getHighestIndex}, and keeps it in the ring. */
  public void publish(
      long index,
      long logDigest,
      long inputDigest,
      long stageDigest,
      long digest,
      Buffer payload,
      int offset,
      int length) {
    retain(index, logDigest, inputDigest, stageDigest, digest, payload, offset, length);
    outbox.append(MessageType.BATCH, message, 0, BatchEncoder.BLOCK_LENGTH + length);
    
  }

  /** Like {@link #publish}, but the batch is sent only in answer to a NAK. */
  public void retain(
      long index,
      long logDigest,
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
        .logDigest(logDigest)
        .inputDigest(inputDigest)
        .stageDigest(stageDigest)
        .digest(digest);
    message.putBytes(batch.limit(), payload, offset, length);
    ring.putEvictingOldest(index, message, 0, batch.limit() + length);
    highestIndex = index;
    highestDigest = digest;
    scheduleMarks();
  }

  /** Forwards the matched marks of the link from whose batches this stream is computed. */
  public void setUpstreamMarks(LinkReceiver input) {
    for (int slot = 0; slot < NodeId.GROUP_SIZE; slot++) {
      upstreamMarks[slot] = input.getMatchedMark(slot);
    }
  }

  /** Selects the retransmission budget of the receiver in {@code slot}. */
  public void setEjected(int slot, boolean isEjected) {
    retransmitter.setBudget(
        slot, isEjected ? settings.ejectedRepairBytesPerSecond() : settings.repairBytesPerSecond());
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
      heartbeatDeadlineNs = 0;
    } else if (type == MessageType.NAK && length >= NakDecoder.BLOCK_LENGTH) {
      nak.wrap(buffer, offset, NakDecoder.BLOCK_LENGTH, NakDecoder.SCHEMA_VERSION);
      if (nak.epoch() == epoch) {
        retransmitter.answerNak(node, nak);
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    long majorityMark =
        Math.min(
            highestIndex,
            NodeId.getMajorityMark(upstreamMarks[0], upstreamMarks[1], upstreamMarks[2]));
    if (majorityMark > announcedMajorityMark) {
      scheduleMarks();
    }
    if (nowNs < getNextDeadlineNs()) {
      return 0;
    }
    if (++idleHeartbeatCount > HEARTBEATS_BEFORE_RELEASE) {
      ring.slideTo(Math.clamp(stableCheckpointIndex + 1, ring.getFirstIndex(), highestIndex + 1));
    }
    sendMarks();
    preallocator.replenishChunks();
    announcedMajorityMark = majorityMark;
    rounds.recordAnnouncement(highestIndex, nowNs);
    // In a steady stream the next batch reveals a loss, so heartbeats in between are redundant.
    heartbeatDeadlineNs = nowNs + Math.max(heartbeatIntervalNs, 2 * rounds.getIntervalNs());
    heartbeatIntervalNs = Math.min(2 * heartbeatIntervalNs, MAX_HEARTBEAT_INTERVAL_NS);
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return isStarted ? heartbeatDeadlineNs : Long.MAX_VALUE;
  }

  private void scheduleMarks() {
    heartbeatDeadlineNs = 0;
    heartbeatIntervalNs = MIN_HEARTBEAT_INTERVAL_NS;
    idleHeartbeatCount = 0;
  }

  private void sendMarks() {
    marks
        .wrap(outbox.getBuffer(), outbox.claim(MessageType.MARKS, MarksEncoder.BLOCK_LENGTH))
        .epoch(epoch)
        .oldestIndex(ring.getFirstIndex())
        .highestIndex(highestIndex)
        .digest(highestDigest)
        .putUpstreamMarks(upstreamMarks[0], upstreamMarks[1], upstreamMarks[2]);
  }
}
