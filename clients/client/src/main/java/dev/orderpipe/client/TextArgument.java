package dev.orderpipe.client;

import dev.orderpipe.protocol.TextField;

/** Checks one text argument, and converts it to bytes unless it is an {@link AsciiText}. */
final class TextArgument {
  private final TextField field = new TextField();
  private final String name;
  private final int maxLength;

  TextArgument(String name, int maxLength) {
    this.name = name;
    this.maxLength = maxLength;
  }

  /** The result is valid until the next call. */
  TextField convertText(CharSequence text) {
    if (text instanceof AsciiText ascii) {
      ascii.wrapField(field);
    } else {
      field.copyFrom(text);
    }
    if (!field.isPrintable(maxLength)) {
      throw Arguments.createError(
          name, "1 to " + maxLength + " printable ASCII characters", "'" + text + "'");
    }
    return field;
  }
}
