package dev.orderpipe.migration.block;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.RandomFileReader;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An open, pinned file of checksummed blocks of varying length. Thread-safe.
 *
 * <p>A footer block follows the data blocks: the file's contribution to the state hash (8 bytes),
 * then the offset of every data block and of the footer itself (4 bytes each). The offsets stay in
 * memory, so that a block takes one read of the device, not two in sequence.
 */
public final class BlockFile implements Closeable {
  private final FileScope scope;
  private final RandomFileReader reader;
  private final int[] blockOffsets;
  private final long hashSum;
  private final int nameHash;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  BlockFile(FileScope scope, RandomFileReader reader, int[] blockOffsets, long hashSum) {
    this.scope = scope;
    this.reader = reader;
    this.blockOffsets = blockOffsets;
    this.hashSum = hashSum;
    nameHash = Block.hashName(reader.getFile().name());
  }

  /** Opens {@code file}, which has {@code blockCount} data blocks, and verifies its footer. */
  public static BlockFile open(FileScope scope, StoredFile file, int blockCount)
      throws IOException {
    RandomFileReader reader = scope.openReader(file);
    Block footer = new Block();
    Buffer buffer = footer.reset(getFooterPosition(blockCount + 1));
    int length = footer.getLength() + Block.CHECKSUM_BYTES;
    reader.read(file.length() - length, buffer.byteArray(), 0, length);
    if (!footer.hasValidChecksum(Block.hashName(file.name()), blockCount)) {
      throw reader.discardCorrupt("checksum mismatch in the footer");
    }
    int[] blockOffsets = new int[blockCount + 1];
    ByteBuffer.wrap(buffer.byteArray())
        .position(getFooterPosition(0))
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .get(blockOffsets);
    return new BlockFile(scope, reader, blockOffsets, buffer.getLong(0));
  }

  static Block encodeFooter(int[] blockOffsets, long hashSum) {
    Block footer = new Block();
    Buffer buffer = footer.reset(getFooterPosition(blockOffsets.length));
    buffer.putLong(0, hashSum);
    for (int i = 0; i < blockOffsets.length; i++) {
      buffer.putInt(getFooterPosition(i), blockOffsets[i]);
    }
    return footer;
  }

  private static int getFooterPosition(int blockIndex) {
    return Long.BYTES + blockIndex * Integer.BYTES;
  }

  public StoredFile getFile() {
    return reader.getFile();
  }

  /** Returns the sum of the hashes of the file's entries, computed when they were written. */
  public long getHashSum() {
    return hashSum;
  }

  /**
   * Verifies the whole file. Copies its data blocks, with their checksums, to {@code blocks}, and
   * the footer's offsets to {@code offsets}, which they must fill. Blocking.
   */
  public void readAllBlocks(ByteBuffer blocks, ByteBuffer offsets) throws IOException {
    try (StoredFileReader input = scope.getStore().openReader(getFile())) {
      input.readFully(blocks.limit(blockOffsets[blockOffsets.length - 1]));
      input.skipNBytes(getFooterPosition(0));
      input.readFully(offsets);
      input.skipNBytes(Block.CHECKSUM_BYTES);
    }
  }

  /**
   * Reads and verifies a block. Returns false if that would block and {@code mode} forbids it.
   *
   * @throws CorruptFileException if the checksum does not match
   */
  public boolean readBlock(int blockIndex, Block target, ReadMode mode) throws IOException {
    int length = blockOffsets[blockIndex + 1] - blockOffsets[blockIndex];
    if (readBytes(
            blockOffsets[blockIndex], target.reset(length - Block.CHECKSUM_BYTES), length, mode)
        && target.hasValidChecksum(nameHash, blockIndex)) {
      return true;
    }
    if (mode == ReadMode.BLOCKING) {
      throw reader.discardCorrupt("checksum mismatch in block " + blockIndex);
    }
    // Discarding a corrupt file blocks, so that is left to the blocking read that follows.
    return false;
  }

  /** Keeps the file open until one more call of {@link #close}. */
  public BlockFile retain() {
    referenceCount.incrementAndGet();
    return this;
  }

  @Override
  public void close() throws IOException {
    if (referenceCount.decrementAndGet() == 0) {
      scope.closeReader(reader);
    }
  }

  private boolean readBytes(int position, Buffer target, int length, ReadMode mode)
      throws IOException {
    if (mode == ReadMode.CACHED_ONLY) {
      return reader.readIfCached(position, target.byteArray(), 0, length);
    }
    reader.read(position, target.byteArray(), 0, length);
    return true;
  }
}
