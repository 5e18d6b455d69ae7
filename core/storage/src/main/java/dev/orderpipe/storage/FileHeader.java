package dev.orderpipe.storage;

import dev.orderpipe.protocol.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The first bytes of every snapshot and index file: magic number, format version and CRC-32C. The
 * checksum distinguishes a corrupt version field from another release's file.
 */
public final class FileHeader {
  public static final int LENGTH = 3 * Integer.BYTES;
  static final int FORMAT_VERSION = 5;
  private static final int OLDEST_READABLE_VERSION = 1;
  private static final int MAGIC = 0x4f505346; // "OPSF"

  private FileHeader() {}

  public static byte[] encode() {
    return encode(FORMAT_VERSION);
  }

  static byte[] encode(int version) {
    ByteBuffer header = ByteBuffer.allocate(LENGTH).putInt(MAGIC).putInt(version);
    return header.putInt(Checksums.computeCrc32c(header.array(), header.position())).array();
  }

  /**
   * Checks the header at the start of {@code bytes}.
   *
   * @throws CorruptFileException if there is no intact header
   * @throws UnsupportedFormatException if the header has an unknown version
   */
  public static void check(String fileName, byte[] bytes) throws IOException {
    if (bytes.length < LENGTH) {
      throw new CorruptFileException(fileName, "truncated header");
    }
    int version = ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
    if (!Arrays.equals(bytes, 0, LENGTH, encode(version), 0, LENGTH)) {
      throw new CorruptFileException(fileName, "invalid header");
    }
    if (version < OLDEST_READABLE_VERSION || version > FORMAT_VERSION) {
      throw new UnsupportedFormatException(fileName, version, FORMAT_VERSION);
    }
  }
}
