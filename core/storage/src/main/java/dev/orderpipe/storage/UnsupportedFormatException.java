package dev.orderpipe.storage;

import java.io.IOException;

/** A file is intact, but another release wrote it. It must be neither used nor deleted. */
public final class UnsupportedFormatException extends IOException {
  private static final long serialVersionUID = 1;

  UnsupportedFormatException(String fileName, int version, int supportedVersion) {
    super(
        "file %s has format version %d, but this build reads only version %d"
            .formatted(fileName, version, supportedVersion));
  }
}
