package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.Block;
import java.nio.ByteBuffer;

/** Encodes the blocks of a {@link Segment}, in order, into a buffer. */
final class SegmentBuilder {
  private final IndexLayout layout;
  private final ByteBuffer memory;
  private final Block block = new Block();
  private int blockCount;

  SegmentBuilder(IndexLayout layout, ByteBuffer memory) {
    this.layout = layout;
    this.memory = memory;
    memory.putInt(0, (layout.getSegmentBlockCount() + 1) * Integer.BYTES);
  }

  boolean isComplete() {
    return blockCount == layout.getSegmentBlockCount();
  }

  void appendBlock(int[] values, int first, int count) {
    LocatorBlock.encode(values, first, count, layout.getSlotBits(), block);
    int offset = memory.getInt(blockCount * Integer.BYTES);
    memory.put(offset, block.getBuffer().byteArray(), 0, block.getLength());
    memory.putInt(++blockCount * Integer.BYTES, offset + block.getLength() + Block.CHECKSUM_BYTES);
  }

  Segment build() {
    return new Segment(memory, null);
  }
}
