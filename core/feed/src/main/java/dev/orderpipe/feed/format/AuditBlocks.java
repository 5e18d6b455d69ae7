package dev.orderpipe.feed.format;

import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Verifies blocks of consecutive entries: the unit of record files and of the feed. */
public final class AuditBlocks {
  public static final int HEADER_BYTES = RecordBlockHeaderDecoder.BLOCK_LENGTH;

  static final int FORMAT_VERSION = 1;

  private AuditBlocks() {}

  /**
   * Returns the header at {@code offset}.
   *
   * @throws CorruptBlockException if it does not match its checksum
   */
  public static RecordBlockHeaderDecoder decodeHeader(byte[] bytes, int offset) throws IOException {
    RecordBlockHeaderDecoder header =
        new RecordBlockHeaderDecoder()
            .wrap(new Buffer(bytes), offset, HEADER_BYTES, RecordBlockHeaderDecoder.SCHEMA_VERSION);
    if (header.headerChecksum() != computeHeaderChecksum(new CRC32C(), bytes, offset)) {
      throw new CorruptBlockException("a block header does not match its checksum");
    }
    if (header.formatVersion() != FORMAT_VERSION) {
      throw new IOException("this build cannot read audit record format " + header.formatVersion());
    }
    return header;
  }

  /** Verifies the body that follows {@code header} in its buffer. */
  public static void verifyBody(RecordBlockHeaderDecoder header) throws CorruptBlockException {
    if (header.bodyChecksum()
        != computeChecksum(
            new CRC32C(), header.buffer().byteArray(), header.limit(), header.bodyBytes())) {
      throw new CorruptBlockException(
          "the block at sequence number "
              + header.firstSequence()
              + " does not match its checksum");
    }
  }

  static int computeHeaderChecksum(CRC32C checksum, byte[] bytes, int offset) {
    return computeChecksum(checksum, bytes, offset + Integer.BYTES, HEADER_BYTES - Integer.BYTES);
  }

  static int computeChecksum(CRC32C checksum, byte[] bytes, int offset, int length) {
    checksum.reset();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
