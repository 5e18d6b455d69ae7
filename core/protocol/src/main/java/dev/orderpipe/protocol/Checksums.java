package dev.orderpipe.protocol;

import java.util.zip.CRC32C;

/** The checksum of headers and small files. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of the first {@code length} bytes. */
  public static int computeCrc32c(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
