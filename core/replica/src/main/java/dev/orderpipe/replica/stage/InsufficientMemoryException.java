package dev.orderpipe.replica.stage;

import java.io.IOException;

/** A stage's state is intact, but exceeds the memory that this process has for it. */
public final class InsufficientMemoryException extends IOException {
  private static final long serialVersionUID = 1;
  private static final long MIB = 1 << 20;

  public InsufficientMemoryException(long requiredBytes, long maxBytes) {
    super(
        "too little memory: its tables need %d MiB, but their share is %d MiB"
            .formatted(Math.ceilDiv(requiredBytes, MIB), maxBytes / MIB));
  }
}
