package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;

/**
 * Extends a file with zeros to the length of a segment. The file stays open between writes, because
 * opening it for direct I/O is expensive. Blocking.
 */
final class ZeroFiller implements Closeable {
  private final DiskFile file;
  private final int segmentBytes;
  private long filledBytes;

  /** Creates the file {@code name}, or continues after its last whole block. */
  ZeroFiller(Disk disk, String name, int segmentBytes) throws IOException {
    this.segmentBytes = segmentBytes;
    file = disk.open(name, Disk.Mode.DIRECT);
    try {
      filledBytes = file.getLength() / Disk.BLOCK_SIZE * Disk.BLOCK_SIZE;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  long getFilledBytes() {
    return filledBytes;
  }

  /** Appends at most {@code maxBytes}. Returns whether the file is complete and synced. */
  boolean appendZeros(byte[] zeros, int maxBytes) throws IOException {
    int length = Math.clamp(segmentBytes - filledBytes, 0, maxBytes);
    if (length > 0) {
      file.write(filledBytes, zeros, 0, length);
      filledBytes += length;
    }
    if (filledBytes < segmentBytes) {
      return false;
    }
    file.sync();
    return true;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
