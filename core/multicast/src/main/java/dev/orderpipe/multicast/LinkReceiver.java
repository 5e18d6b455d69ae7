package dev.orderpipe.multicast;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.multicast.codec.BatchDecoder;
import dev.orderpipe.multicast.codec.CommitDecoder;
import dev.orderpipe.multicast.codec.MarksDecoder;
import dev.orderpipe.multicast.codec.RepairEndDecoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.witness.WitnessRequestDecoder;

/**
 * Delivers the three copies of a group's stream as one, in order and without gaps, and requests
 * missing batches and marks from the senders.
 *
 * <p>Until {@link #reset} gives it a position, it delivers nothing and buffers the newest batches.
 * Marks refer to accepted batches, so they may exceed the consumed index.
 */
public final class LinkReceiver implements Agent, MessageHandler {
  private static final long MARKS_REQUEST_INTERVAL_NS = 50_000_000;

  private final RepairEndDecoder repairEnd = new RepairEndDecoder();
  private final CommitDecoder commit = new CommitDecoder();
  private final CommitMatcher commits = new CommitMatcher();
  private final SenderRings rings = new SenderRings();
  private final Role senderRole;

  private final Confirmation confirmation;
  private final StreamMerger merger;
  private final SourceMonitor sourceMonitor;
  private final LogWitness witness;
  private final RepairRequester repairRequester;
  private long sourceDeadlineNs = Long.MAX_VALUE;
  private long expectedIndex;
  private long nextMarksRequestNs;

  public LinkReceiver(
      Environment environment, Transport transport, Role senderRole, LinkSettings settings) {
    Metrics metrics = environment.getMetrics();
    this.senderRole = senderRole;
    witness = new LogWitness(environment, transport);

    BatchWindow window =
        new BatchWindow(new ChunkAllocator(settings.windowBytes()), settings.maxBatches());
    DigestChain chain = new DigestChain(settings.maxBatches());
    confirmation = new Confirmation(transport.getNode().replicaIndex(), chain, metrics);
    sourceMonitor = new SourceMonitor(environment, transport, senderRole, rings, confirmation);
    repairRequester =
        new RepairRequester(transport, senderRole, window, rings, confirmation, metrics);
    merger = new StreamMerger(window, chain, rings, confirmation, metrics);
  }

  /**
   * Continues after the batch {@code index}, whose digest is {@code digest}, and clears the marks.
   * Keeps the buffered batches of the same epoch.
   */
  public void reset(long epoch, long index, long digest) {
    merger.reset(epoch, index, digest);
    commits.reset(index);
    repairRequester.cancel();
    sourceMonitor.resetSample();
    nextMarksRequestNs = 0;
  }

  /** Stops delivery and repair, and buffers the newest batches until the next {@link #reset}. */
  public void clearPosition() {
    merger.clearPosition();
    repairRequester.cancel();
  }

  /**
   * Points {@code target} at an accepted, unconsumed batch; returns false if {@code index} is none.
   * The view is valid until the next message, consumption or change of position.
   */
  public boolean readBatch(long index, ReceivedBatch target) {
    // The answer needs the endorsement anyway, and the output then carries it without delay.
    return (senderRole == Role.SEQUENCER || index <= confirmation.getVotedIndex())
        && merger.readAcceptedBatch(index, target);
  }

  /** An ejected receiver subscribes to a single sender. */
  public void setEjected(boolean isEjected) {
    sourceMonitor.setEjected(isEjected);
  }

  /** Releases the accepted batches through {@code index}. */
  public void consumeThrough(long index) {
    merger.consumeThrough(index);
    commits.recordBatch(index, getConsumedOrigin());
  }

  /** Returns the origin of the last consumed batch, which is valid until the next is consumed. */
  public BatchOrigin getConsumedOrigin() {
    return merger.getConsumedOrigin();
  }

  public LogWitness getWitness() {
    return witness;
  }

  /** Returns the total length of all batches ever consumed. */
  public long getConsumedBytes() {
    return merger.getConsumedBytes();
  }

  /** Returns the newest index that any sender has announced. */
  public long getHighestIndex() {
    return rings.getHighestIndex();
  }

  /**
   * Returns the index through which the sender at {@code replicaIndex} computed the accepted
   * batches.
   */
  public long getMatchedMark(int replicaIndex) {
    return confirmation.getMatchedMark(replicaIndex);
  }

  /**
   * Returns the index through which the sender in this replica index, or two senders, computed the
   * accepted batches.
   */
  public long getEndorsedIndex() {
    return confirmation.getEndorsedIndex();
  }

  /** Returns the index that the senders' upstream group has endorsed in the same way. */
  public long getUpstreamEndorsedIndex() {
    return confirmation.getUpstreamEndorsedIndex();
  }

  /** Returns the index through which the consumed batches are known to be committed. */
  public long getCommittedIndex() {
    return commits.getCommittedIndex();
  }

  /** Returns whether two senders contradict the accepted batches. */
  public boolean isOutvoted() {
    return confirmation.isOutvoted();
  }

  /** Returns whether a sender has evicted the batch after {@code index}, and none has it. */
  public boolean hasLeftRings(long index) {
    return rings.countEvictions(index + 1) > 0 && !rings.containsInAnySlot(index + 1);
  }

  /** Returns whether no live sender can supply the first missing batch any more. */
  public boolean hasFallenOffRing() {
    return merger.isPositioned() && repairRequester.isUnobtainable(merger.getMissingIndex());
  }

  /**
   * Requests the senders' marks if {@code commitIndex} has been unconfirmed for a while, because
   * the heartbeats of an idle link are rare. Needs no timer: any periodic call suffices.
   */
  public void expectIndex(long commitIndex, long nowNs) {
    if (nowNs < nextMarksRequestNs) {
      return;
    }
    boolean lacksUpstreamMarks =
        senderRole == Role.RISK && getUpstreamEndorsedIndex() < expectedIndex;
    if (getEndorsedIndex() < expectedIndex || lacksUpstreamMarks) {
      repairRequester.requestMarks();
    }
    expectedIndex = commitIndex;
    nextMarksRequestNs = nowNs + MARKS_REQUEST_INTERVAL_NS;
  }

  /** Ignores everything but witness requests, commits, and link messages from the sending group. */
  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    if (node != null
        && type == MessageType.WITNESS_REQUEST
        && length >= WitnessRequestDecoder.BLOCK_LENGTH) {
      witness.answerRequest(node, buffer, offset);
    }
    if (type == MessageType.COMMIT && length >= CommitDecoder.BLOCK_LENGTH) {
      onCommit(buffer, offset, length);
    }
    if (node == null || node.role() != senderRole) {
      return;
    }
    if (type == MessageType.BATCH && length >= BatchDecoder.BLOCK_LENGTH) {
      witness.recordBatch(buffer, offset, length);
      merger.onBatch(node.replicaIndex(), buffer, offset, length);
    } else if (type == MessageType.MARKS && length >= MarksDecoder.BLOCK_LENGTH) {
      merger.onMarks(node.replicaIndex(), buffer, offset);
      sourceMonitor.onMarks(node.replicaIndex());
    } else if (type == MessageType.REPAIR_END && length >= RepairEndDecoder.BLOCK_LENGTH) {
      repairEnd.wrap(
          buffer, offset, RepairEndDecoder.BLOCK_LENGTH, RepairEndDecoder.SCHEMA_VERSION);
      repairRequester.onRepairEnd(repairEnd.firstIndex(), merger.getMissingIndex());
    }
    if (isOutvoted()) {
      merger.discardUnconfirmedBatches();
    }
  }

  private void onCommit(Buffer buffer, int offset, int length) {
    commit.wrap(buffer, offset, CommitDecoder.BLOCK_LENGTH, CommitDecoder.SCHEMA_VERSION);
    long index = commit.commitIndex();
    witness.recordCommit(index, commit.commitDigest());
    commits.recordCommit(index, commit.commitDigest());
    for (int position = commit.limit();
        position + Long.BYTES <= offset + length;
        position += Long.BYTES) {
      commits.recordCommit(--index, buffer.getLong(position));
    }
  }

  @Override
  public int doWork(long nowNs) {
    sourceDeadlineNs =
        merger.needsRepair()
            ? sourceMonitor.getSourceDeadlineNs(merger.getMissingIndex())
            : Long.MAX_VALUE;
    if (nowNs >= sourceDeadlineNs) {
      sourceDeadlineNs = Long.MAX_VALUE;
      return repairRequester.requestRepair(merger.getMissingIndex(), nowNs);
    }
    repairRequester.cancel();
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(sourceDeadlineNs, repairRequester.getDeadlineNs());
  }
}
