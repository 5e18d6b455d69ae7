package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.protocol.transport.codec.FrameEncoder;

/** Compresses the messages of a packet into one message, and expands that again. */
final class PacketCompressor {
  private static final int MESSAGES_OFFSET = EnvelopeEncoder.BLOCK_LENGTH;

  private final BlockCodec codec = new BlockCodec(1 << Short.SIZE);
  private final FrameEncoder frame = new FrameEncoder();
  private final Buffer output = new Buffer(Limits.MAX_DATAGRAM_BYTES);

  /**
   * Replaces the messages of {@code packet}, which end at {@code end}, by one compressed message if
   * that is shorter. Returns the new end.
   */
  int compressMessages(Buffer packet, int end) {
    int length = codec.compressBlock(packet, MESSAGES_OFFSET, end - MESSAGES_OFFSET);
    if (MESSAGES_OFFSET + FrameEncoder.BLOCK_LENGTH + length >= end) {
      return end;
    }
    frame
        .wrap(packet, MESSAGES_OFFSET)
        .messageType(MessageType.COMPRESSED.getCode())
        .bodyLength(length);
    packet.putBytes(frame.limit(), codec.getCompressedBuffer(), 0, length);
    return frame.limit() + length;
  }

  /**
   * Expands a message into {@link #getOutput}. Returns that length, or {@link
   * BlockCodec#MALFORMED}.
   */
  int decompressMessages(Buffer body, int offset, int length) {
    codec.getCompressedBuffer().putBytes(0, body, offset, length);
    return codec.decompressBlock(length, output);
  }

  Buffer getOutput() {
    return output;
  }
}
