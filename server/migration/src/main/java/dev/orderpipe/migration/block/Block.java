package dev.orderpipe.migration.block;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Checksums;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** A reusable buffer for one block of a {@link BlockFile}: a payload and its checksum. */
public final class Block {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  private final Buffer buffer = new Buffer(0);
  private final CRC32C checksum = new CRC32C();
  private int length;

  /**
   * Sets the payload length, and returns the buffer, whose content is now undefined. A 64-bit
   * access may start at any payload byte.
   */
  public Buffer reset(int length) {
    this.length = length;
    if (buffer.capacity() < length + Long.BYTES) {
      buffer.wrap(new byte[length + length / 2 + Long.BYTES]);
    }
    return buffer;
  }

  public Buffer getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }

  static int hashName(String fileName) {
    byte[] bytes = fileName.getBytes(StandardCharsets.UTF_8);
    return Checksums.computeCrc32c(bytes, bytes.length);
  }

  void appendChecksum(int nameHash, int blockIndex) {
    buffer.putInt(length, computeChecksum(nameHash, blockIndex));
  }

  boolean hasValidChecksum(int nameHash, int blockIndex) {
    return buffer.getInt(length) == computeChecksum(nameHash, blockIndex);
  }

  /** The parameters make an intact block invalid in another file or at another position. */
  private int computeChecksum(int nameHash, int blockIndex) {
    checksum.reset();
    checksum.update(buffer.byteArray(), 0, length);
    return (int) checksum.getValue() ^ nameHash ^ ~blockIndex;
  }
}
