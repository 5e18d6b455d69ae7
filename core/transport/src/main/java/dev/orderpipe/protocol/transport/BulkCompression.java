package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The encoding of a bulk response's body. A trailer holds the original length of a compressed body,
 * and otherwise 0. Thread-safe.
 */
final class BulkCompression {
  static final int TRAILER_BYTES = Integer.BYTES;

  /** A shorter body fits one packet. */
  private static final int MIN_COMPRESSED_BYTES = 1024;

  /** One per concurrent call. */
  private final Deque<BlockCodec> idleCodecs = new ConcurrentLinkedDeque<>();

  /** Ends the body that starts at {@code bodyOffset}. It never grows by more than the trailer. */
  void encodeBody(BulkMessage message, int bodyOffset, boolean compresses) {
    int length = message.getLength() - bodyOffset;
    boolean isCompressed =
        compresses && length >= MIN_COMPRESSED_BYTES && tryCompress(message, bodyOffset, length);
    int trailerOffset = message.claim(TRAILER_BYTES);
    new Buffer(message.getArray()).putInt(trailerOffset, isCompressed ? length : 0);
  }

  /** Replaces an encoded body by the original. */
  void decodeBody(BulkMessage body) throws IOException {
    if (body.getLength() < TRAILER_BYTES) {
      throw new IOException("a bulk response of " + body.getLength() + " bytes has no trailer");
    }
    body.trim(0, TRAILER_BYTES);
    int length = new Buffer(body.getArray()).getInt(body.getOffset() + body.getLength());
    if (length < 0
        || length > Network.MAX_BULK_MESSAGE_BYTES
        || (length > 0 && decompress(body, length) != length)) {
      throw new IOException("a bulk response does not decompress to its length of " + length);
    }
  }

  private boolean tryCompress(BulkMessage message, int offset, int length) {
    BlockCodec codec = takeCodec();
    int compressedLength = codec.compressBlock(new Buffer(message.getArray()), offset, length);
    if (compressedLength < length) {
      codec.getCompressedBuffer().getBytes(0, message.getArray(), offset, compressedLength);
      message.trim(0, length - compressedLength);
    }
    idleCodecs.push(codec);
    return compressedLength < length;
  }

  private int decompress(BulkMessage body, int expectedLength) {
    BlockCodec codec = takeCodec();
    int compressedLength = body.getLength();
    codec.getCompressedBuffer().putBytes(0, body.getArray(), body.getOffset(), compressedLength);
    body.clear();
    body.claim(expectedLength);
    int length = codec.decompressBlock(compressedLength, new Buffer(body.getArray()));
    idleCodecs.push(codec);
    return length;
  }

  private BlockCodec takeCodec() {
    return Objects.requireNonNullElseGet(
        idleCodecs.poll(), () -> new BlockCodec(Network.MAX_BULK_MESSAGE_BYTES));
  }
}
