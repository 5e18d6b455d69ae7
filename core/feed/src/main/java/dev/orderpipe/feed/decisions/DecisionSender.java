package dev.orderpipe.feed.decisions;

import dev.orderpipe.feed.message.DecisionRequestDecoder;
import dev.orderpipe.feed.message.DecisionsEncoder;
import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Sends the decisions of one loaded state of a reply replica to the sequencers that request them.
 * It never waits for a single sequencer. Polling thread only.
 */
public final class DecisionSender implements Agent, MessageHandler {
  /** Without a live subscriber, a sequencer gets many rounds in one burst. */
  public static final int MAX_DEFERRAL_MS = 20;

  private static final long MAX_DEFERRAL_NS = TimeUnit.MILLISECONDS.toNanos(MAX_DEFERRAL_MS);

  private static final int HEADER_BYTES = DecisionsEncoder.BLOCK_LENGTH;

  private final class Receiver {
    final DecisionRing.Cursor cursor = ring.new Cursor();
    final Outbox outbox;
    long durableIndex;
    int creditBytes;
    long deferralNs;
    boolean isAnswerDue;

    long sentNs;

    Receiver(Outbox outbox) {
      this.outbox = outbox;
    }
  }

  private final DecisionRequestDecoder request = new DecisionRequestDecoder();
  private final DecisionsEncoder header = new DecisionsEncoder();
  private final BatchReader replies = new BatchReader();

  private final Receiver[] receivers = new Receiver[NodeId.GROUP_SIZE];
  private final DecisionRing ring;

  private final long stateNonce;
  private final int maxMessageBytes;

  private long stableIndex;

  /** Starts after the batch at {@code appliedIndex}. */
  public DecisionSender(Transport transport, long stateNonce, long appliedIndex) {
    this.stateNonce = stateNonce;

    ring = new DecisionRing(appliedIndex + 1);
    maxMessageBytes = transport.getMaxMessageLength();
    Arrays.setAll(
        receivers,
        replicaIndex -> new Receiver(transport.getOutbox(NodeId.of(Role.SEQUENCER, replicaIndex))));
  }

  /** Returns false while another batch would displace decisions that two records do not hold. */
  public boolean hasRoomForBatch() {
    return ring.hasRoomForBatch();
  }

  /** Takes the reply stage's {@code output} for the next batch, and its digest. */
  public void addBatch(BatchWriter output, long digest) {
    replies.wrap(output.getBuffer(), 0, output.getLength());
    while (replies.next()) {
      ring.appendDecision(
          digest, StageOutputs.getReplyReason(replies), StageOutputs.getOriginalSequence(replies));
    }
    ring.endBatch(digest);
  }

  /** Permits sending the batches through {@code index}, whose replies the gateways may get too. */
  public void releaseThrough(long index) {
    ring.releaseThrough(index);
  }

  /** Drops the decisions before the previous stable checkpoint, which two records hold. */
  public void setStableIndex(long index) {
    if (index > stableIndex) {
      ring.markRecorded(index);
      ring.dropBefore(stableIndex);
      stableIndex = index;
    }
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    if (type != MessageType.DECISION_REQUEST
        || length < DecisionRequestDecoder.BLOCK_LENGTH
        || node == null) {
      return;
    }
    request.wrap(buffer, offset, length, DecisionRequestDecoder.SCHEMA_VERSION);
    Receiver receiver = receivers[node.replicaIndex()];
    if (request.resend() != 0 || request.chunkKey() > receiver.cursor.getKey()) {
      receiver.cursor.seek(request.chunkKey());
    }
    if (receiver.creditBytes < DecisionRing.MAX_CHUNK_BYTES) {
      // A backlog is limited by the credit alone.
      receiver.sentNs -= MAX_DEFERRAL_NS;
    }
    receiver.creditBytes = Math.min(request.creditBytes(), DecisionSource.MAX_CREDIT_BYTES);
    receiver.deferralNs =
        TimeUnit.MILLISECONDS.toNanos(Math.clamp(request.deferralMs(), 0, MAX_DEFERRAL_MS));
    receiver.isAnswerDue = true;
    receiver.durableIndex = request.durableIndex();
    ring.markRecorded(
        NodeId.getMajorityMark(
            receivers[0].durableIndex, receivers[1].durableIndex, receivers[2].durableIndex));
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = 0;
    for (Receiver receiver : receivers) {
      if (nowNs >= getDeadlineNs(receiver)) {
        do {
          sendMessage(receiver);
        } while (canSendChunk(receiver));
        receiver.isAnswerDue = false;

        receiver.sentNs = nowNs;
        workCount++;
      }
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (Receiver receiver : receivers) {
      deadlineNs = Math.min(deadlineNs, getDeadlineNs(receiver));
    }
    return deadlineNs;
  }

  private long getDeadlineNs(Receiver receiver) {
    if (canSendChunk(receiver)) {
      return receiver.sentNs + receiver.deferralNs;
    }
    return receiver.isAnswerDue ? receiver.sentNs + MAX_DEFERRAL_NS : Long.MAX_VALUE;
  }

  private static boolean canSendChunk(Receiver receiver) {
    return receiver.creditBytes >= DecisionRing.MAX_CHUNK_BYTES && receiver.cursor.hasChunk();
  }

  private void sendMessage(Receiver receiver) {
    Outbox outbox = receiver.outbox;
    int maxChunkBytes =
        canSendChunk(receiver) ? Math.min(receiver.creditBytes, maxMessageBytes - HEADER_BYTES) : 0;
    int offset = outbox.claim(MessageType.DECISIONS, HEADER_BYTES + maxChunkBytes);
    header
        .wrap(outbox.getBuffer(), offset)
        .stateNonce(stateNonce)
        .firstIndex(ring.getFirstIndex())
        .releasedIndex(ring.getReleasedIndex())
        .halfFull(Flags.encode(ring.isHalfFull()))
        .chunkKey(receiver.cursor.getKey());
    int chunkBytes = receiver.cursor.copyChunks(outbox.getBuffer(), header.limit(), maxChunkBytes);
    outbox.truncate(HEADER_BYTES + chunkBytes);
    receiver.creditBytes -= chunkBytes;
  }
}
