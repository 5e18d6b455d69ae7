package dev.orderpipe.storage;

import static dev.orderpipe.io.Disk.BLOCK_SIZE;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A preallocated file, divided into blocks for several {@link Content}s. Writing it needs no free
 * space. Which blocks are used is known only in memory, so a restart empties it. Thread-safe.
 */
final class ReserveFile {
  static final String NAME = "reserve";

  private final BitSet usedBlocks = new BitSet();
  private final Disk disk;
  private int blockCount;

  ReserveFile(Disk disk) {
    this.disk = disk;
  }

  /** Extends the file to {@code bytes}, unless less than {@code minFreeBytes} would stay free. */
  synchronized void extendTo(long bytes, long minFreeBytes) throws IOException {
    if (bytes <= (long) blockCount * BLOCK_SIZE) {
      return;
    }
    try (DiskFile file = disk.open(NAME, Disk.Mode.WRITE)) {
      long length = Math.max(bytes, file.getLength());
      if (disk.getFreeBytes() - (length - file.getLength()) >= minFreeBytes) {
        file.allocate(length);
      }
      blockCount = Math.toIntExact(file.getLength() / BLOCK_SIZE);
    }
  }

  synchronized boolean hasFreeBlock() {
    return usedBlocks.nextClearBit(0) < blockCount;
  }

  /** The bytes of one file. Byte {@code i} is in the block {@code blocks[i / BLOCK_SIZE]}. */
  final class Content {
    private int[] blocks = new int[0];
    private long length;

    long getLength() {
      synchronized (ReserveFile.this) {
        return length;
      }
    }

    /** Requires that the length so far is a multiple of the block size. */
    void appendBytes(byte[] source, int offset, int byteCount) throws IOException {
      synchronized (ReserveFile.this) {
        int firstIndex = blocks.length;
        allocateBlocks(Math.ceilDiv(byteCount, BLOCK_SIZE));
        try (DiskFile file = disk.open(NAME, Disk.Mode.WRITE)) {
          for (int done = 0; done < byteCount; done += BLOCK_SIZE) {
            long position = (long) blocks[firstIndex + done / BLOCK_SIZE] * BLOCK_SIZE;
            file.write(position, source, offset + done, Math.min(BLOCK_SIZE, byteCount - done));
          }
        }
        length += byteCount;
      }
    }

    void readBytes(long position, byte[] target, int offset, int byteCount) throws IOException {
      synchronized (ReserveFile.this) {
        if (position + byteCount > length) {
          throw new EOFException(byteCount + " bytes at " + position + " exceed " + length);
        }
        try (DiskFile file = disk.open(NAME, Disk.Mode.READ)) {
          for (int done = 0; done < byteCount; ) {
            int start = (int) ((position + done) % BLOCK_SIZE);
            int count = Math.min(byteCount - done, BLOCK_SIZE - start);
            long block = blocks[(int) ((position + done) / BLOCK_SIZE)];
            file.read(block * BLOCK_SIZE + start, target, offset + done, count);
            done += count;
          }
        }
      }
    }

    /** Frees the blocks beyond {@code newLength}, which is at most the length. */
    void truncate(long newLength) {
      synchronized (ReserveFile.this) {
        int keptCount = (int) Math.ceilDiv(newLength, BLOCK_SIZE);
        Arrays.stream(blocks, keptCount, blocks.length).forEach(usedBlocks::clear);
        blocks = Arrays.copyOf(blocks, keptCount);
        length = newLength;
      }
    }

    private void allocateBlocks(int count) throws IOException {
      if (count > blockCount - usedBlocks.cardinality()) {
        throw new IOException(
            "the disk is full, and so are the " + blockCount + " reserved blocks");
      }
      blocks = Arrays.copyOf(blocks, blocks.length + count);
      for (int i = blocks.length - count, block = 0; i < blocks.length; i++) {
        block = usedBlocks.nextClearBit(block);
        usedBlocks.set(block);
        blocks[i] = block;
      }
    }
  }
}
