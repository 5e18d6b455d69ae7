package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The envelope of every record on disk: checksum, magic number, version, type and body length. */
final class DiskEnvelope {
  static final int BODY_OFFSET = 20;
  static final int VERSION_OFFSET = 12;

  private static final Logger LOG = LoggerFactory.getLogger(DiskEnvelope.class);

  /** Version 1 has the same layout. Its readers must refuse a log whose entries may be newer. */
  private static final short VERSION = 2;

  private static final int MAGIC = 0x474c504f; // "OPLG"
  private static final int MAGIC_OFFSET = 8;
  private static final int TYPE_OFFSET = 14;
  private static final int LENGTH_OFFSET = 16;

  private DiskEnvelope() {}

  /** Completes the record at the start of {@code buffer}, and returns its checksum. */
  static long sealRecord(Buffer buffer, int type, int bodyLength) {
    buffer.putInt(MAGIC_OFFSET, MAGIC);
    buffer.putShort(VERSION_OFFSET, VERSION);
    buffer.putShort(TYPE_OFFSET, (short) type);
    buffer.putInt(LENGTH_OFFSET, bodyLength);
    long checksum = computeChecksum(buffer, 0);
    buffer.putLong(0, checksum);
    return checksum;
  }

  /**
   * Returns whether an intact record of {@code type} lies between {@code offset} and {@code limit}.
   *
   * @throws IOException if the record is intact but has an unknown format version
   */
  static boolean isIntact(Buffer buffer, int offset, int limit, int type) throws IOException {
    int maxBodyLength = limit - offset - BODY_OFFSET;
    if (maxBodyLength < 0 || buffer.getInt(offset + MAGIC_OFFSET) != MAGIC) {
      return false;
    }
    int bodyLength = getBodyLength(buffer, offset);
    if (bodyLength < 0
        || bodyLength > maxBodyLength
        || getChecksum(buffer, offset) != computeChecksum(buffer, offset)) {
      return false;
    }
    short version = buffer.getShort(offset + VERSION_OFFSET);
    if (version < 1 || version > VERSION) {
      throw new IOException(
          "the log has format version " + version + ", but this build reads 1 to " + VERSION);
    }
    return buffer.getShort(offset + TYPE_OFFSET) == type;
  }

  static int getBodyLength(Buffer buffer, int offset) {
    return buffer.getInt(offset + LENGTH_OFFSET);
  }

  static long getChecksum(Buffer buffer, int offset) {
    return buffer.getLong(offset);
  }

  static long computeChecksum(Buffer buffer, int offset) {
    int length = BODY_OFFSET - MAGIC_OFFSET + getBodyLength(buffer, offset);
    return BatchDigest.HASHER.hashBytesToLong(buffer.byteArray(), offset + MAGIC_OFFSET, length);
  }

  /** Returns the first {@code maxBytes} of a file at most, and no bytes if it is missing. */
  static Buffer readFile(Disk disk, String name, int maxBytes) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.READ)) {
      byte[] content = new byte[(int) Math.min(file.getLength(), maxBytes)];
      readBlocks(file, 0, content, content.length);
      return new Buffer(content);
    } catch (NoSuchFileException _) {
      return new Buffer(0);
    }
  }

  /**
   * Replaces each unreadable block by zeros, so that its records count as corrupt. Returns whether
   * all blocks were readable.
   */
  static boolean readBlocks(DiskFile file, long position, byte[] target, int length) {
    boolean readable = true;
    try {
      file.read(position, target, 0, length);
    } catch (IOException e) {
      LOG.warn(
          "Cannot read {} bytes of a log file at offset {}: {}", length, position, e.toString());
      for (int offset = 0; offset < length; offset += Disk.BLOCK_SIZE) {
        int blockLength = Math.min(Disk.BLOCK_SIZE, length - offset);
        try {
          file.read(position + offset, target, offset, blockLength);
        } catch (IOException _) {
          Arrays.fill(target, offset, offset + blockLength, (byte) 0);
          readable = false;
        }
      }
    }
    return readable;
  }
}
