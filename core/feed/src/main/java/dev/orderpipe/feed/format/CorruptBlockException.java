package dev.orderpipe.feed.format;

import java.io.IOException;

/** A block of the audit record is incomplete, or does not match its checksum. */
public final class CorruptBlockException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptBlockException(String message) {
    super(message);
  }
}
