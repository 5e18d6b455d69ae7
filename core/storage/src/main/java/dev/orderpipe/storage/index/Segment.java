package dev.orderpipe.storage.index;

import dev.orderpipe.storage.CachePolicy;
import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.BlockFileWriter;
import dev.orderpipe.storage.block.FileScope;
import dev.orderpipe.storage.block.RawMemory;
import dev.orderpipe.storage.block.ReadMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One key range of a {@link Locator}: immutable {@link LocatorBlock}s with about as many values as
 * a run has entries. It is in memory, in a file, or in both. Its memory holds the offset of every
 * block and of their end (4 bytes each), and then the blocks, spaced as in the file.
 */
final class Segment {
  private final @Nullable ByteBuffer memory;
  private final long address;
  private final @Nullable BlockFile file;

  Segment(@Nullable ByteBuffer memory, @Nullable BlockFile file) {
    this.memory = memory;
    this.file = file;
    address = memory == null ? 0 : RawMemory.getAddress(memory);
  }

  /** Verifies the segment in {@code file}, and copies it to {@code memory}. Blocking. */
  static Segment load(IndexLayout layout, BlockFile file, ByteBuffer memory) throws IOException {
    int directoryBytes = (layout.getSegmentBlockCount() + 1) * Integer.BYTES;
    file.readAllBlocks(
        memory.slice(directoryBytes, memory.capacity() - directoryBytes),
        memory.slice(0, directoryBytes));
    for (int offset = 0; offset < directoryBytes; offset += Integer.BYTES) {
      memory.putInt(offset, directoryBytes + memory.getInt(offset));
    }
    return new Segment(memory, file);
  }

  static long getBlockAddress(long segmentAddress, int blockIndex) {
    return segmentAddress + RawMemory.getInt(segmentAddress + (long) blockIndex * Integer.BYTES);
  }

  long getAddress() {
    return address;
  }

  @Nullable ByteBuffer getMemory() {
    return memory;
  }

  boolean hasFile() {
    return file != null;
  }

  BlockFile getFile() {
    return Objects.requireNonNull(file);
  }

  /** Blocks unless the segment is in memory. */
  void readBlock(int blockIndex, Block target) throws IOException {
    if (memory == null) {
      getFile().readBlock(blockIndex, target, ReadMode.BLOCKING);
    } else {
      int offset = memory.getInt(blockIndex * Integer.BYTES);
      int length = memory.getInt((blockIndex + 1) * Integer.BYTES) - offset - Block.CHECKSUM_BYTES;
      memory.get(offset, target.reset(length).byteArray(), 0, length);
    }
  }

  /** Returns this segment with a file, which it writes as {@code name} if there is none. */
  Segment persist(FileScope files, IndexLayout layout, String name) throws IOException {
    if (hasFile()) {
      return this;
    }
    Block block = new Block();
    int blockCount = layout.getSegmentBlockCount();
    try (BlockFileWriter output =
        new BlockFileWriter(files, name, blockCount, CachePolicy.BYPASS)) {
      for (int i = 0; i < blockCount; i++) {
        readBlock(i, block);
        output.appendBlock(block);
      }
      return new Segment(memory, output.finish(/* hashSum= */ 0));
    }
  }

  Segment withoutMemory() {
    return new Segment(null, getFile());
  }
}
