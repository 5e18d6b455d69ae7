package dev.orderpipe.recorder.store;

import java.io.IOException;

/** The system failed to open or read an existing record file. The cause may be temporary. */
public final class UnreadableAuditFileException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableAuditFileException(String name, IOException cause) {
    super("cannot read " + name + ": " + cause, cause);
  }
}
