package dev.orderpipe.consensus.transfer;

import dev.orderpipe.consensus.codec.TransferRequestDecoder;
import dev.orderpipe.consensus.codec.TransferRequestEncoder;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;

/**
 * A request for one chunk of committed entries, up to {@code maxIndex}.
 *
 * @param skippedChunks the chunks from {@code firstIndex} on that concurrent requests fetch
 * @param minResumeIndex the donor sends its resume point instead, if that has at least this index
 */
public record TransferRequest(
    long firstIndex, long maxIndex, int skippedChunks, long minResumeIndex) {
  public TransferRequest(long firstIndex, long maxIndex) {
    this(firstIndex, maxIndex, 0, Long.MAX_VALUE);
  }

  static TransferRequest decode(byte[] bytes) throws IOException {
    if (bytes.length < TransferRequestDecoder.BLOCK_LENGTH) {
      throw new IOException("a log transfer request cannot have " + bytes.length + " bytes");
    }
    TransferRequestDecoder fields =
        new TransferRequestDecoder()
            .wrap(new Buffer(bytes), 0, bytes.length, TransferRequestDecoder.SCHEMA_VERSION);
    return new TransferRequest(
        fields.firstIndex(), fields.maxIndex(), fields.skippedChunks(), fields.minResumeIndex());
  }

  byte[] encode() {
    Buffer buffer = new Buffer(TransferRequestEncoder.BLOCK_LENGTH);
    new TransferRequestEncoder()
        .wrap(buffer, 0)
        .firstIndex(firstIndex)
        .maxIndex(maxIndex)
        .skippedChunks((short) skippedChunks)
        .minResumeIndex(minResumeIndex);
    return buffer.byteArray();
  }
}
