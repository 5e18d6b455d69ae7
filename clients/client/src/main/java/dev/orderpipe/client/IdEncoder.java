package dev.orderpipe.client;

import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;

/** Checks one ID argument, and converts it to bytes unless it is an {@link AsciiText}. */
final class IdEncoder {
  private final char[] characters = new char[Limits.MAX_ID_LENGTH];
  private final byte[] bytes = new byte[Limits.MAX_ID_LENGTH];
  private final AsciiText converted = new AsciiText();
  private final String argumentName;

  IdEncoder(String argumentName) {
    this.argumentName = argumentName;
  }

  /** The result is valid until the next call. */
  AsciiText encodeId(CharSequence id) {
    AsciiText text = id instanceof AsciiText ascii ? ascii : convertToBytes(id);
    if (!text.isValidId()) {
      throw Arguments.createError(argumentName, FieldRules.ID_RULE, "'" + id + "'");
    }
    return text;
  }

  /**
   * Returns an empty text if {@code id} is too long or not ASCII. It makes one bulk call, because
   * the compiler does not inline {@code charAt} for several types of {@link CharSequence}.
   */
  private AsciiText convertToBytes(CharSequence id) {
    int length = id.length() <= characters.length ? id.length() : 0;
    id.getChars(0, length, characters, 0);
    int usedBits = 0;
    for (int index = 0; index < length; index++) {
      usedBits |= characters[index];
      bytes[index] = (byte) characters[index];
    }
    return converted.wrap(bytes, 0, usedBits <= Byte.MAX_VALUE ? length : 0);
  }
}
