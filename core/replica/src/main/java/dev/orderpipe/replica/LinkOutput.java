package dev.orderpipe.replica;

import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.multicast.RingSizer;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StreamPosition;

/** Emits a stage's output, and the marks of its input, to the next group. */
final class LinkOutput implements StageOutput {
  private final RingSizer ringSizer = new RingSizer();
  private final Role downstream;
  private final LinkSender sender;
  private final LinkReceiver input;
  private final ClusterView view;
  private final CatchUpDetector catchUp;

  LinkOutput(
      ReplicaContext context,
      LinkReceiver input,
      ClusterView view,
      CatchUpDetector catchUp,
      StreamPosition start) {
    this.input = input;
    this.view = view;
    this.catchUp = catchUp;
    downstream = context.self().role().getDownstream();
    sender =
        new LinkSender(
            context.environment(), context.transport(), downstream, context.settings().link());
    sender.reset(view.getEpoch(), start.index(), start.outputDigest());
    updateEjections();
  }

  @Override
  public void onBatchApplied(BatchApplier applier) {
    long index = applier.getIndex();

    long inputDigest = applier.getInputDigest();
    long stageDigest = applier.getStageDigest();
    long digest = applier.getOutputDigest();
    Buffer payload = applier.getOutput().getBuffer();
    int length = applier.getOutput().getLength();
    // The risk stage's output is so short that the initial ring holds seconds of it at any rate.
    if (downstream == Role.RISK) {
      sender.growRing(ringSizer.recordBatch(payload, 0, length));
    }
    sender.publish(
        index, input.getConsumedOrigin(), inputDigest, stageDigest, digest, payload, 0, length);
    if (view.isAvailable() && !catchUp.isCaughtUp()) {
      // Both peers are live and have sent this batch already.
      sender.withholdBatches();
    }
  }

  @Override
  public long getSentIndex() {
    return sender.getHighestIndex();
  }

  @Override
  public void onMessage(Sender source, MessageType type, Buffer buffer, int offset, int length) {
    if (type == MessageType.CLUSTER_STATE) {
      updateEjections();
    }
    sender.onMessage(source, type, buffer, offset, length);
  }

  @Override
  public int doWork(long nowNs) {
    // The order stage's input is the log, which its commit confirms.
    if (downstream == Role.REPLY) {
      sender.setUpstreamMarks(input);
    }
    sender.setStableCheckpointIndex(view.getStableCheckpoint().index());
    return sender.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return sender.getNextDeadlineNs();
  }

  @Override
  public void close() {
    sender.close();
  }

  private void updateEjections() {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      sender.setEjected(replicaIndex, view.isEjected(NodeId.of(downstream, replicaIndex)));
    }
  }
}
