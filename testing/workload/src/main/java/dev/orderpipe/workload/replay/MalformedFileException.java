package dev.orderpipe.workload.replay;

import java.io.IOException;

/** A request file breaks a rule. The message has the line, the column if any, and the cause. */
public final class MalformedFileException extends IOException {
  MalformedFileException(long lineNumber, String cause) {
    super("line " + lineNumber + ": " + cause);
  }

  MalformedFileException(long lineNumber, Column column, String cause) {
    super("line " + lineNumber + ", column " + column + ": " + cause);
  }
}
