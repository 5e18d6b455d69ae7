package dev.orderpipe.recorder.store;

import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.feed.format.BlockEncoder;
import dev.orderpipe.feed.format.BlockEncoder.Compression;
import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Compresses entries into blocks, and appends those to the files of a store. A file ends at its
 * maximum length, at a gap and after a failure. Blocking, and not thread-safe.
 */
public final class AuditAppender {
  /** Compressing a block holds a core for at most 0.2 ms. */
  public static final int BLOCK_BYTES = 64 << 10;

  /** The log's synchronous writes wait behind these, so they are small, and one is in flight. */
  private static final int WRITE_BACK_BYTES = 64 << 10;

  private static final int BACKFILL_WRITE_BACK_BYTES = 256 << 10;

  /** A day's record would otherwise displace the request index from the page cache. */
  private static final int EVICTION_INTERVAL_BYTES = 512 << 10;

  private final BulkMessage block = new BulkMessage();
  private final BlockEncoder encoder = new BlockEncoder();
  private final AuditStore store;
  private final long maxFileBytes;
  private final int writeBackBytes;
  private @Nullable OpenFile current;
  private long syncedLength;

  /** After a failure, the system may take unsynced blocks for written although they are not. */
  private boolean hasFailed;

  private record OpenFile(AuditFile description, DiskFile file) {}

  public AuditAppender(AuditStore store, long maxFileBytes) {
    this(store, maxFileBytes, WRITE_BACK_BYTES);
  }

  /** A backfill must outrun the stream many times, and so waits for the disk less often. */
  public static AuditAppender createForBackfill(AuditStore store, long maxFileBytes) {
    return new AuditAppender(store, maxFileBytes, BACKFILL_WRITE_BACK_BYTES);
  }

  private AuditAppender(AuditStore store, long maxFileBytes, int writeBackBytes) {
    this.writeBackBytes = writeBackBytes;
    this.store = store;
    this.maxFileBytes = maxFileBytes;
  }

  /** Appends one block with {@code entries}, which are consecutive and missing from the store. */
  public void appendBlock(BulkMessage entries) throws IOException {
    appendBlock(entries, Compression.DENSE);
  }

  public void appendBlock(BulkMessage entries, Compression compression) throws IOException {
    block.clear();
    encoder.appendCompressedBlock(entries, compression, block);
    copyBlock(AuditBlocks.decodeHeader(block.getArray(), 0));
  }

  /** Appends {@code header} and the body that follows it, whose entries the store lacks. */
  public void copyBlock(RecordBlockHeaderDecoder header) throws IOException {
    if (current != null && (hasFailed || !canContinue(current.description(), header))) {
      completeFile();
    }
    OpenFile target = current == null ? createFile(header) : current;
    AuditFile extended = tryAppendBlock(target, header);
    if (extended == null) {
      completeFile();
      copyBlock(header);
      return;
    }
    current = new OpenFile(extended, target.file());
    long start = target.description().length();
    long end = extended.length();
    for (long unit = start / writeBackBytes; unit < end / writeBackBytes; unit++) {
      if (unit > 0) {
        target.file().writeBack((unit - 1) * writeBackBytes, writeBackBytes);
      }
      target.file().startWriteBack(unit * writeBackBytes, writeBackBytes);
    }
    if (start / EVICTION_INTERVAL_BYTES < end / EVICTION_INTERVAL_BYTES) {
      store.addSeekPoint(header.firstSequence(), start);
      target.file().evictFromCache(end - end % EVICTION_INTERVAL_BYTES - writeBackBytes);
    }
  }

  /** Makes all appended blocks durable. */
  public void sync() throws IOException {
    if (current == null) {
      return;
    }
    if (hasFailed) {
      store.rewriteBlocks(current.description(), current.file(), syncedLength);
    }
    hasFailed = true;
    current.file().sync();
    store.getDisk().syncDirectory();
    hasFailed = false;
    syncedLength = current.description().length();
  }

  /** Makes all appended blocks durable, and ends the current file. */
  public void completeFile() throws IOException {
    sync();
    OpenFile completed = current;
    current = null;
    if (completed != null) {
      try (DiskFile file = completed.file()) {
        store.writeFooter(completed.description(), file);
      }
    }
  }

  private @Nullable AuditFile tryAppendBlock(OpenFile target, RecordBlockHeaderDecoder header)
      throws IOException {
    try {
      return store.tryAppendBlock(target.description(), target.file(), header);
    } catch (IOException e) {
      hasFailed = current != null;
      if (current == null) {
        target.file().close();
        store.deleteEmptyFile(target.description().name());
      }
      throw e;
    }
  }

  private boolean canContinue(AuditFile file, RecordBlockHeaderDecoder header) {
    return file.length() < maxFileBytes && header.firstSequence() == file.lastSequence() + 1;
  }

  private OpenFile createFile(RecordBlockHeaderDecoder first) throws IOException {
    String name = AuditFile.formatName(first.firstSequence());
    syncedLength = 0;
    return new OpenFile(AuditFile.createEmpty(name, first), store.createFile(name));
  }
}
