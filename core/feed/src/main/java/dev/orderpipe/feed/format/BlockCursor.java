package dev.orderpipe.feed.format;

import com.github.luben.zstd.Zstd;
import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A reusable cursor over the entries of consecutive blocks whose bodies are already verified. */
public final class BlockCursor {
  private final BulkMessage decompressed = new BulkMessage();
  private final Buffer entries = new Buffer(0);
  private final DecidedEntry entry = new DecidedEntry();
  private byte[] blocks = {};
  private int blockOffset;
  private int blocksEnd;
  private int entryOffset;
  private int entriesEnd;

  /** Positions the cursor before the first entry. {@code message} must not change while in use. */
  public BlockCursor wrap(BulkMessage message) {
    blocks = message.getArray();
    blockOffset = message.getOffset();
    blocksEnd = blockOffset + message.getLength();
    entryOffset = entriesEnd;
    return this;
  }

  /** Like {@link #wrap}, for a {@code message} of entries without a block header. */
  public BlockCursor wrapEntries(BulkMessage message) {
    entries.wrap(message.getArray());
    entryOffset = message.getOffset();
    entriesEnd = entryOffset + message.getLength();
    blockOffset = blocksEnd;
    return this;
  }

  /** Returns the next entry, which is valid until the next call, or null at the end. */
  public @Nullable DecidedEntry nextEntry() throws IOException {
    if (entryOffset == entriesEnd) {
      if (blockOffset == blocksEnd) {
        return null;
      }
      openBlock(AuditBlocks.decodeHeader(blocks, blockOffset));
    }
    entryOffset += entry.wrap(entries, entryOffset).getLength();
    return entry;
  }

  /**
   * Skips the next block and returns its header, if the cursor is before a compressed block that
   * lies within the given sequence numbers. Otherwise returns null.
   */
  public @Nullable RecordBlockHeaderDecoder pollCompressedBlock(
      long firstSequence, long lastSequence) throws IOException {
    if (entryOffset < entriesEnd || blockOffset == blocksEnd) {
      return null;
    }
    RecordBlockHeaderDecoder header = AuditBlocks.decodeHeader(blocks, blockOffset);
    if (header.compressed() == 0
        || header.firstSequence() < firstSequence
        || header.lastSequence() > lastSequence) {
      return null;
    }
    blockOffset = header.limit() + header.bodyBytes();
    return header;
  }

  private void openBlock(RecordBlockHeaderDecoder header) {
    if (header.compressed() == 0) {
      entries.wrap(blocks);
      entryOffset = header.limit();
    } else {
      decompressed.clear();
      entryOffset = decompressed.claim(header.entryBytes());
      entries.wrap(decompressed.getArray());
      Zstd.decompressByteArray(
          entries.byteArray(),
          entryOffset,
          header.entryBytes(),
          blocks,
          header.limit(),
          header.bodyBytes());
    }
    entriesEnd = entryOffset + header.entryBytes();
    blockOffset = header.limit() + header.bodyBytes();
  }
}
