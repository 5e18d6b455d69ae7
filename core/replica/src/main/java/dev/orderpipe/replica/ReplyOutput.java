package dev.orderpipe.replica;

import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.Responder;

/**
 * Releases the reply stage's output once its entries are committed and, in both earlier stages, the
 * replica in this replica index or two replicas have computed the batches that it consumed. Equal
 * replies from two reply replicas thus prove two distinct replicas of every stage, and the gateway,
 * or a replica on its behalf, waits for those.
 */
final class ReplyOutput implements StageOutput {
  private final Responder responder;
  private final LinkReceiver input;
  private final BatchHistory history;
  private final CatchUpDetector catchUp;
  private final ClusterView view;
  private final NodeId self;

  private long releasedIndex;

  /** {@code history} is at a stable checkpoint, which two replicas of every stage computed. */
  ReplyOutput(
      Responder responder,
      LinkReceiver input,
      BatchHistory history,
      CatchUpDetector catchUp,
      ClusterView view,
      NodeId self) {
    this.self = self;
    this.view = view;
    this.responder = responder;
    responder.setEpoch(view.getEpoch());
    this.input = input;
    this.history = history;
    this.catchUp = catchUp;
    releaseThrough(history.getLastIndex());
  }

  @Override
  public void onBatchApplied(BatchApplier applier) {}

  @Override
  public long getSentIndex() {
    return releasedIndex;
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (sender.getNode() == null || type == MessageType.REPLY_PROGRESS) {
      responder.onMessage(sender, type, buffer, offset, length);
    }
  }

  @Override
  public int doWork(long nowNs) {
    long endorsedIndex =
        Math.min(
            input.getCommittedIndex(),
            Math.min(input.getEndorsedIndex(), input.getUpstreamEndorsedIndex()));
    if (endorsedIndex <= releasedIndex || !history.contains(endorsedIndex)) {
      return responder.doWork(nowNs);
    }
    releaseThrough(endorsedIndex);
    return 1 + responder.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return responder.getNextDeadlineNs();
  }

  private void releaseThrough(long index) {
    releasedIndex = index;
    responder.setEjected(view.isEjected(self));
    responder.releaseReplies(history.getSequence(index), catchUp.isCaughtUp() && !view.isStandby());
  }
}
