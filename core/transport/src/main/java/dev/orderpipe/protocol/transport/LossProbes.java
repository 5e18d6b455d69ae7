package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.control.LossProbeDecoder;
import dev.orderpipe.protocol.control.LossProbeEncoder;

/** Sends and answers datagrams that exist only to be counted, as received or as lost. */
public final class LossProbes implements MessageHandler {
  private final LossProbeEncoder encoder = new LossProbeEncoder();
  private final LossProbeDecoder decoder = new LossProbeDecoder();
  private final Transport transport;

  public LossProbes(Transport transport) {
    this.transport = transport;
  }

  public void sendProbes(NodeId receiver, int datagramCount) {
    for (int i = 0; i < datagramCount; i++) {
      requestProbes(receiver, 0);
    }
  }

  /** Sends one probe, which {@code node} answers with {@code datagramCount}, at most 255. */
  public void requestProbes(NodeId node, int datagramCount) {
    Outbox outbox = transport.getOutbox(node);
    int offset = outbox.claim(MessageType.LOSS_PROBE, LossProbeEncoder.BLOCK_LENGTH);
    encoder.wrap(outbox.getBuffer(), offset).answerCount((short) datagramCount);
    outbox.flush();
    // Joined probes would be lost together, and so be one sample of the loss rate.
    transport.flushSocket();
  }

  /** Ignores everything but probes from nodes. */
  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (type == MessageType.LOSS_PROBE
        && length >= LossProbeDecoder.BLOCK_LENGTH
        && sender.getNode() != null) {
      decoder.wrap(buffer, offset, length, LossProbeDecoder.SCHEMA_VERSION);
      sendProbes(sender.getNode(), decoder.answerCount());
    }
  }
}
