package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.TextField;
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

  TextField wrapField(TextField field) {
    return field.wrap(buffer, offset, length);
  }
}
