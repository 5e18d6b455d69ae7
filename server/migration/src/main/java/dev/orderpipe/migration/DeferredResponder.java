package dev.orderpipe.migration;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.replica.stage.Responder;
import org.jspecify.annotations.Nullable;

/** Stands for the responder that exists only after the conversion. No earlier reply is sent. */
final class DeferredResponder implements Responder {
  private @Nullable Responder target;
  private int epoch;

  void setTarget(@Nullable Responder responder) {
    target = responder;
    setEpoch(epoch);
  }

  @Override
  public void setEpoch(int epoch) {
    this.epoch = epoch;
    if (target != null) {
      target.setEpoch(epoch);
    }
  }

  @Override
  public void releaseReplies(long endorsedSequence, boolean send) {
    if (target != null) {
      target.releaseReplies(endorsedSequence, send);
    }
  }

  @Override
  public void setEjected(boolean ejected) {
    if (target != null) {
      target.setEjected(ejected);
    }
  }

  @Override
  public int doWork(long nowNs) {
    return target == null ? 0 : target.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return target == null ? Long.MAX_VALUE : target.getNextDeadlineNs();
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (target != null) {
      target.onMessage(sender, type, buffer, offset, length);
    }
  }
}
