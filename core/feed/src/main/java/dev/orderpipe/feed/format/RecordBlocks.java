package dev.orderpipe.feed.format;

import com.github.luben.zstd.Zstd;
import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.feed.message.RecordBlockHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Encodes and verifies blocks of consecutive entries: the unit of record files and of the feed. */
public final class RecordBlocks {
  public static final int HEADER_BYTES = RecordBlockHeaderDecoder.BLOCK_LENGTH;

  private static final int FORMAT_VERSION = 1;
  private static final int COMPRESSION_LEVEL = 1;

  private RecordBlocks() {}

  /**
   * Appends to {@code target} a block that holds {@code entries}, of which there is at least one.
   */
  public static void appendCompressedBlock(BulkMessage entries, BulkMessage target) {
    int maxBodyBytes = (int) Zstd.compressBound(entries.getLength());
    int offset = target.claim(HEADER_BYTES + maxBodyBytes);
    int bodyBytes =
        (int)
            Zstd.compressByteArray(
                target.getArray(),
                offset + HEADER_BYTES,
                maxBodyBytes,
                entries.getArray(),
                entries.getOffset(),
                entries.getLength(),
                COMPRESSION_LEVEL);
    target.trim(0, maxBodyBytes - bodyBytes);
    RecordBlockHeaderEncoder header = wrapEncoder(target.getArray(), offset);
    describeEntries(
        header, new Buffer(entries.getArray()), entries.getOffset(), entries.getLength());
    finishHeader(header.compressed(Flags.encode(true)), bodyBytes);
  }

  /** Writes at {@code offset} the header for the {@code entryBytes} that already follow it. */
  public static void putUncompressedHeader(byte[] block, int offset, int entryBytes) {
    RecordBlockHeaderEncoder header = wrapEncoder(block, offset);
    describeEntries(header, header.buffer(), header.limit(), entryBytes);
    finishHeader(header.compressed(Flags.encode(false)), entryBytes);
  }

  /** Returns the end of a complete file: a header without a body, which names the last entry. */
  public static byte[] createFooter(long lastSequence, long lastIndex, long lastDigest) {
    byte[] footer = new byte[HEADER_BYTES];
    finishHeader(
        wrapEncoder(footer, 0)
            .lastSequence(lastSequence)
            .lastIndex(lastIndex)
            .lastDigest(lastDigest),
        0);
    return footer;
  }

  /**
   * Returns the header at {@code offset}.
   *
   * @throws CorruptBlockException if it does not match its checksum
   */
  public static RecordBlockHeaderDecoder decodeHeader(byte[] bytes, int offset) throws IOException {
    RecordBlockHeaderDecoder header =
        new RecordBlockHeaderDecoder()
            .wrap(new Buffer(bytes), offset, HEADER_BYTES, RecordBlockHeaderDecoder.SCHEMA_VERSION);
    if (header.headerChecksum() != computeHeaderChecksum(bytes, offset)) {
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
        != computeChecksum(header.buffer().byteArray(), header.limit(), header.bodyBytes())) {
      throw new CorruptBlockException(
          "the block at sequence number "
              + header.firstSequence()
              + " does not match its checksum");
    }
  }

  private static RecordBlockHeaderEncoder wrapEncoder(byte[] bytes, int offset) {
    return new RecordBlockHeaderEncoder().wrap(new Buffer(bytes), offset);
  }

  private static void describeEntries(
      RecordBlockHeaderEncoder header, Buffer entries, int offset, int length) {
    DecidedEntry entry = new DecidedEntry().wrap(entries, offset);
    header
        .entryBytes(length)
        .tradingDay(entry.getTradingDay())
        .timestampMicros(entry.getRecord().getTimestampMicros())
        .firstSequence(entry.getFirstSequence());
    for (int position = offset; position < offset + length; position += entry.getLength()) {
      entry.wrap(entries, position);
    }
    header
        .lastSequence(entry.getLastSequence())
        .lastIndex(entry.getIndex())
        .lastDigest(entry.getDigest());
  }

  private static void finishHeader(RecordBlockHeaderEncoder header, int bodyBytes) {
    byte[] bytes = header.buffer().byteArray();
    header
        .formatVersion(FORMAT_VERSION)
        .bodyBytes(bodyBytes)
        .bodyChecksum(computeChecksum(bytes, header.limit(), bodyBytes));
    header.headerChecksum(computeHeaderChecksum(bytes, header.offset()));
  }

  private static int computeHeaderChecksum(byte[] bytes, int offset) {
    return computeChecksum(bytes, offset + Integer.BYTES, HEADER_BYTES - Integer.BYTES);
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
