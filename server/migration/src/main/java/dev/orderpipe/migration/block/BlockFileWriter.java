package dev.orderpipe.migration.block;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.storage.CachePolicy;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.Closeable;
import java.io.IOException;

/** Writes a {@link BlockFile}. Blocking. Closing it before {@link #finish} discards the file. */
public final class BlockFileWriter implements Closeable {
  private final FileScope scope;
  private final StoredFileWriter output;
  private final int[] blockOffsets;
  private final int nameHash;
  private int blockCount;

  public BlockFileWriter(FileScope scope, String name, int blockCount, CachePolicy cachePolicy)
      throws IOException {
    this.scope = scope;
    output = scope.getStore().createWriter(name, cachePolicy);
    nameHash = Block.hashName(name);
    blockOffsets = new int[blockCount + 1];
  }

  public void appendBlock(Block block) throws IOException {
    blockOffsets[blockCount + 1] = blockOffsets[blockCount] + writeBlock(block);
    blockCount++;
  }

  /** Makes the file durable, and returns it open. */
  public BlockFile finish(long hashSum) throws IOException {
    Invariants.check(blockCount == blockOffsets.length - 1, "a file has all its blocks");
    writeBlock(BlockFile.encodeFooter(blockOffsets, hashSum));
    return new BlockFile(scope, scope.finishFile(output), blockOffsets, hashSum);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private int writeBlock(Block block) throws IOException {
    block.appendChecksum(nameHash, blockCount);
    int length = block.getLength() + Block.CHECKSUM_BYTES;
    output.write(block.getBuffer().byteArray(), 0, length);
    return length;
  }
}
