package dev.orderpipe.multicast;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.witness.WitnessRequestDecoder;
import dev.orderpipe.protocol.witness.WitnessResponseEncoder;

/**
 * Tells a sequencer the newest log entry from which this replica has received a batch. It keeps
 * that across recoveries and epochs, because the entry is committed whatever becomes of the stage's
 * state.
 */
public final class LogWitness {
  private final ReceivedBatch batch = new ReceivedBatch();
  private final WitnessRequestDecoder request = new WitnessRequestDecoder();
  private final WitnessResponseEncoder response = new WitnessResponseEncoder();
  private final Transport transport;
  private long logIndex;
  private long logDigest;

  LogWitness(Transport transport) {
    this.transport = transport;
  }

  public long getLogIndex() {
    return logIndex;
  }

  public long getLogDigest() {
    return logDigest;
  }

  /** Ignores an entry that is not newer than the recorded one. */
  public void recordEntry(long index, long digest) {
    if (index > logIndex) {
      logIndex = index;
      logDigest = digest;
    }
  }

  void recordBatch(Buffer buffer, int offset, int length) {
    batch.wrap(buffer, offset, length);
    recordEntry(batch.getIndex(), batch.getLogDigest());
  }

  void answerRequest(NodeId sequencer, Buffer buffer, int offset) {
    request.wrap(
        buffer, offset, WitnessRequestDecoder.BLOCK_LENGTH, WitnessRequestDecoder.SCHEMA_VERSION);
    Outbox outbox = transport.getOutbox(sequencer);
    int responseOffset =
        outbox.claim(MessageType.WITNESS_RESPONSE, WitnessResponseEncoder.BLOCK_LENGTH);
    response
        .wrap(outbox.getBuffer(), responseOffset)
        .nonce(request.nonce())
        .logIndex(logIndex)
        .logDigest(logDigest);
  }
}
