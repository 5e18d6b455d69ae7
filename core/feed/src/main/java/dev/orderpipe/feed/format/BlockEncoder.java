package dev.orderpipe.feed.format;

import com.github.luben.zstd.Zstd;
import dev.orderpipe.feed.message.RecordBlockHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import java.util.zip.CRC32C;

/** Encodes {@link AuditBlocks}. An uncompressed one takes no allocation. Not thread-safe. */
public final class BlockEncoder {
  /** The figures are for standard traffic of 34 bytes per request; see journal/audit-writer.md. */
  public enum Compression {
    /** 24 bytes and 100 ns per request. */
    DENSE(-5),
    /** Hardly more than a copy: 34 bytes and under 10 ns per request. */
    FAST(-10_000);

    private final int zstdLevel;

    Compression(int zstdLevel) {
      this.zstdLevel = zstdLevel;
    }
  }

  private static final int HEADER_BYTES = AuditBlocks.HEADER_BYTES;

  private final RecordBlockHeaderEncoder header = new RecordBlockHeaderEncoder();
  private final Buffer headerBuffer = new Buffer(0);
  private final DecidedEntry entry = new DecidedEntry();
  private final CRC32C checksum = new CRC32C();

  /**
   * Appends to {@code target} a block that holds {@code entries}, of which there is at least one.
   */
  public void appendCompressedBlock(
      BulkMessage entries, Compression compression, BulkMessage target) {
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
                compression.zstdLevel);
    target.trim(0, maxBodyBytes - bodyBytes);
    wrapHeader(target.getArray(), offset);
    describeEntries(new Buffer(entries.getArray()), entries.getOffset(), entries.getLength());
    finishHeader(/* isCompressed= */ true, bodyBytes);
  }

  /**
   * Writes at {@code offset} the header for the {@code entryBytes} that already follow it, and
   * returns their last sequence number.
   */
  public long putUncompressedHeader(byte[] block, int offset, int entryBytes) {
    wrapHeader(block, offset);
    describeEntries(headerBuffer, header.limit(), entryBytes);
    finishHeader(/* isCompressed= */ false, entryBytes);
    return entry.getLastSequence();
  }

  /** Returns the end of a complete file: a header without a body, which names the last entry. */
  public byte[] createFooter(long lastSequence, long lastIndex, long lastDigest) {
    byte[] footer = new byte[HEADER_BYTES];
    wrapHeader(footer, 0);
    header.lastSequence(lastSequence).lastIndex(lastIndex).lastDigest(lastDigest);
    finishHeader(/* isCompressed= */ false, 0);
    return footer;
  }

  private void wrapHeader(byte[] bytes, int offset) {
    headerBuffer.wrap(bytes);
    header.wrap(headerBuffer, offset);
  }

  private void describeEntries(Buffer entries, int offset, int length) {
    entry.wrap(entries, offset);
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

  private void finishHeader(boolean isCompressed, int bodyBytes) {
    byte[] bytes = headerBuffer.byteArray();
    header
        .formatVersion(AuditBlocks.FORMAT_VERSION)
        .compressed(Flags.encode(isCompressed))
        .bodyBytes(bodyBytes)
        .bodyChecksum(AuditBlocks.computeChecksum(checksum, bytes, header.limit(), bodyBytes));
    header.headerChecksum(AuditBlocks.computeHeaderChecksum(checksum, bytes, header.offset()));
  }
}
