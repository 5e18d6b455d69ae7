package dev.orderpipe.storage;

import java.io.IOException;

/** A file's bytes differ from those that were written. */
public sealed class CorruptFileException extends IOException permits UnreadableFileException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(String fileName, String cause) {
    super("file " + fileName + " is corrupt: " + cause);
  }
}
