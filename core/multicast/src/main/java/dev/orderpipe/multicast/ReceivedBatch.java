package dev.orderpipe.multicast;

import dev.orderpipe.multicast.codec.BatchDecoder;
import dev.orderpipe.protocol.Buffer;

/** A reusable view of one batch in a {@link LinkReceiver}. */
public final class ReceivedBatch {
  private final BatchDecoder header = new BatchDecoder();
  private int payloadLength;

  void wrap(Buffer buffer, int offset, int length) {
    header.wrap(buffer, offset, BatchDecoder.BLOCK_LENGTH, BatchDecoder.SCHEMA_VERSION);
    payloadLength = length - BatchDecoder.BLOCK_LENGTH;
  }

  long getEpoch() {
    return header.epoch();
  }

  public long getIndex() {
    return header.batchIndex();
  }

  /** Returns the digest of the batch from which the sender computed this one. */
  public long getInputDigest() {
    return header.inputDigest();
  }

  /** Fills and returns {@code target}. */
  BatchOrigin readOrigin(BatchOrigin target) {
    return target.decode(header);
  }

  public long getStageDigest() {
    return header.stageDigest();
  }

  /** Returns the digest of the stream through this batch. */
  public long getDigest() {
    return header.digest();
  }

  public Buffer getBuffer() {
    return header.buffer();
  }

  public int getPayloadOffset() {
    return header.limit();
  }

  public int getPayloadLength() {
    return payloadLength;
  }
}
