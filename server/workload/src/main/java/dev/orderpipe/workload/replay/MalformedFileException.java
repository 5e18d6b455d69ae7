package dev.orderpipe.workload.replay;

import java.io.IOException;
import java.util.stream.Collectors;

/**
 * A request or instrument file breaks a rule. The message has the line, the column if any, and the
 * cause.
 */
public final class MalformedFileException extends IOException {
  MalformedFileException(long lineNumber, String cause) {
    super("line " + lineNumber + ": " + escapeControlCharacters(cause));
  }

  MalformedFileException(long lineNumber, Column column, String cause) {
    super("line " + lineNumber + ", column " + column + ": " + escapeControlCharacters(cause));
  }

  /** A cause quotes cells, which must not control the terminal. */
  private static String escapeControlCharacters(String text) {
    return text.codePoints()
        .mapToObj(
            code ->
                Character.isISOControl(code) ? "\\x%02x".formatted(code) : Character.toString(code))
        .collect(Collectors.joining());
  }
}
