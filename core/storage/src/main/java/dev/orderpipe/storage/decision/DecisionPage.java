package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.CachePolicy;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.BlockFileWriter;
import dev.orderpipe.storage.block.FileScope;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.block.TailFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One page of a {@link PageLog}, in memory. The polling thread appends, while the writer reads what
 * was appended before its job was submitted. Its hash is a weighted sum of its 8-byte words.
 */
final class DecisionPage {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final FileScope files;
  private final PageLayout layout;
  private final long number;
  private final long firstPosition;
  private final ByteBuffer bytes;
  private final int capacity;
  private final TailFiles tailFiles;
  private int length;
  private long hashSum;

  /** {@code bytes} is little-endian. */
  DecisionPage(FileScope files, PageLayout layout, long number, ByteBuffer bytes) {
    this.files = files;
    this.layout = layout;
    this.number = number;
    firstPosition = layout.getFirstPosition(number);
    this.bytes = bytes;
    capacity = bytes.capacity();
    tailFiles = new TailFiles(files, layout.getTailPrefix(), number, bytes);
  }

  long getNumber() {
    return number;
  }

  ByteBuffer getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  long getEndPosition() {
    return firstPosition + length;
  }

  long getHashSum() {
    return hashSum;
  }

  boolean isFull() {
    return length == capacity;
  }

  /** Returns what it has added to the hash. */
  long appendByte(byte value) {
    long term = hashByte(length, value);
    bytes.put(length++, value);
    hashSum += term;
    return term;
  }

  /** Like {@link #appendByte}. Requires that the length is a multiple of 8. */
  long appendLong(long value) {
    long term = hashWord(length, value);
    bytes.putLong(length, value);
    length += Long.BYTES;
    hashSum += term;
    return term;
  }

  /** Fills the empty page from a snapshot. Blocking. */
  void load(FileSeries tail) throws IOException {
    length = tailFiles.load(tail);
    hashSum = computeHashSum(length);
  }

  /** Returns the writer's task that saves the bytes appended so far. */
  Worker.Task<List<StoredFile>> captureSnapshot() {
    int capturedLength = length;
    long capturedHashSum = hashSum;
    return () -> {
      checkHashSum(capturedLength, capturedHashSum);
      return tailFiles.write(capturedLength);
    };
  }

  /** Writes the full page as one file, which supersedes its snapshot files. Blocking. */
  BlockFile flush() throws IOException {
    checkHashSum(length, hashSum);
    tailFiles.close();
    Block block = new Block();
    int blockBytes = layout.getBlockBytes();
    try (BlockFileWriter output =
        new BlockFileWriter(files, getFileName(), layout.getBlockCount(), CachePolicy.KEEP)) {
      for (int offset = 0; offset < length; offset += blockBytes) {
        bytes.get(offset, block.reset(blockBytes).byteArray(), 0, blockBytes);
        output.appendBlock(block);
      }
      return output.finish(hashSum);
    }
  }

  private String getFileName() {
    return layout.getPagePrefix() + number;
  }

  private void checkHashSum(int byteCount, long expected) throws CorruptFileException {
    if (computeHashSum(byteCount) != expected) {
      throw new CorruptFileException(getFileName(), "memory differs from the state hash");
    }
  }

  private long computeHashSum(int byteCount) {
    long sum = 0;
    int offset = 0;
    for (; offset + Long.BYTES <= byteCount; offset += Long.BYTES) {
      sum += hashWord(offset, bytes.getLong(offset));
    }
    for (; offset < byteCount; offset++) {
      sum += hashByte(offset, bytes.get(offset));
    }
    return sum;
  }

  private long hashByte(int offset, byte value) {
    return hashWord(offset, Byte.toUnsignedLong(value) << (offset * Byte.SIZE));
  }

  /** The weight is odd, so the product loses no bit of {@code word}. */
  private long hashWord(int offset, long word) {
    long product = ((firstPosition + offset) | (Long.BYTES - 1)) * MULTIPLIER;
    return word * ((product ^ (product >>> 29)) | 1);
  }
}
