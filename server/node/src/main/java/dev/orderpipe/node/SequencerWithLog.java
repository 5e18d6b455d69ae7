package dev.orderpipe.node;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.NodeService;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.recorder.Recorder;

/**
 * Routes messages to a sequencer, its replicated log or its recorder. The sequencer drives the log.
 */
record SequencerWithLog(NodeService sequencer, MessageHandler log, Recorder recorder)
    implements NodeService {

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (type == MessageType.LOG_RECOVERY_RESPONSE && sender.hasNewerSlotTable()) {
      // A member without a proven disk may have forgotten a fence. Its handshake, which is
      // repeated, must not end before it has stored the slot tables of both peers.
      return;
    }
    if (type.getOrigin() == MessageType.Origin.LOG_MEMBER || type == MessageType.WITNESS_RESPONSE) {
      log.onMessage(sender, type, buffer, offset, length);
    } else if (type == MessageType.DECISIONS) {
      recorder.onMessage(sender, type, buffer, offset, length);
    } else {
      sequencer.onMessage(sender, type, buffer, offset, length);
    }
  }

  @Override
  public int doWork(long nowNs) {
    return sequencer.doWork(nowNs) + recorder.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(sequencer.getNextDeadlineNs(), recorder.getNextDeadlineNs());
  }

  @Override
  public long getDeferralEndNs(long proposedNs) {
    return sequencer.getDeferralEndNs(proposedNs);
  }

  @Override
  public void handOverLeadership() {
    sequencer.handOverLeadership();
  }

  @Override
  public NodeStatus getStatus() {
    return sequencer.getStatus();
  }
}
