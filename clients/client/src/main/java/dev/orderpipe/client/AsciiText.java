package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * A reusable view of bytes as characters. {@link Request} copies an ID of this type without
 * converting it, which suits a caller that parses a binary protocol. Not thread-safe.
 */
public final class AsciiText implements CharSequence {
  private final Buffer buffer = new Buffer(0);
  private int offset;
  private int length;

  /** Makes this a view of {@code length} bytes from {@code offset}, which it does not copy. */
  public AsciiText wrap(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    buffer.wrap(bytes);
    this.offset = offset;
    this.length = length;
    return this;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public char charAt(int index) {
    return (char) Byte.toUnsignedInt(buffer.getByte(offset + Objects.checkIndex(index, length)));
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return toString().substring(start, end);
  }

  @Override
  public String toString() {
    return new String(buffer.byteArray(), offset, length, StandardCharsets.ISO_8859_1);
  }

  boolean isValidId() {
    return FieldRules.isValidId(buffer, offset, length);
  }

  /** Writes the length byte and the characters at {@code targetOffset}, and returns their end. */
  int encodeTo(Buffer target, int targetOffset) {
    target.putByte(targetOffset, (byte) length);
    target.putBytes(targetOffset + 1, buffer, offset, length);
    return targetOffset + 1 + length;
  }
}
