package dev.orderpipe.gateway.fix.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.protocol.TextField;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A field's bytes, as ISO 8859-1 text. It is either a part of an {@link InboundMessage}, which must
 * not be changed, or a reusable buffer of its own.
 */
public final class FieldValue implements CharSequence {
  private static final int INITIAL_CAPACITY = 24;

  /** No number with this many digits overflows. */
  private static final int MAX_DIGIT_COUNT = 18;

  byte[] bytes;
  int start;
  int end;

  public FieldValue() {
    this(new byte[INITIAL_CAPACITY]);
  }

  FieldValue(byte[] bytes) {
    this.bytes = bytes;
  }

  public int getCapacity() {
    return bytes.length;
  }

  public FieldValue clear() {
    end = start;
    return this;
  }

  public FieldValue appendText(FieldValue text) {
    reserveBytes(text.length());
    System.arraycopy(text.bytes, text.start, bytes, end, text.length());
    end += text.length();
    return this;
  }

  public FieldValue appendText(String text) {
    for (int index = 0; index < text.length(); index++) {
      appendCharacter(text.charAt(index));
    }
    return this;
  }

  public FieldValue appendText(TextField text) {
    reserveBytes(text.getLength());
    text.getBuffer().getBytes(text.getOffset(), bytes, end, text.getLength());
    end += text.getLength();
    return this;
  }

  public FieldValue appendCharacter(char character) {
    reserveBytes(1);
    bytes[end++] = (byte) character;
    return this;
  }

  /** {@code number} must not be negative. */
  public FieldValue appendNumber(long number) {
    reserveBytes(Bytes.MAX_NUMBER_BYTES);
    end = Bytes.putNumber(bytes, end, number);
    return this;
  }

  /** Appends {@code units} of 10 to the power of {@code -decimalCount}, which are not negative. */
  public FieldValue appendDecimal(long units, int decimalCount) {
    appendNumber(units / Math.powExact(10L, decimalCount)).appendCharacter('.');
    reserveBytes(decimalCount);
    Bytes.putDigits(bytes, end, end + decimalCount, units);
    end += decimalCount;
    return this;
  }

  public boolean contentEquals(String text) {
    boolean isEqual = length() == text.length();
    for (int index = 0; isEqual && index < text.length(); index++) {
      isEqual = charAt(index) == text.charAt(index);
    }
    return isEqual;
  }

  public boolean contentEquals(TextField text) {
    return Arrays.equals(
        bytes,
        start,
        end,
        text.getBuffer().byteArray(),
        text.getOffset(),
        text.getOffset() + text.getLength());
  }

  /** Returns a view of the bytes, which is valid until they change. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(bytes, start, length());
  }

  /** Returns the decimal number between the two indexes, or -1 if there is none. */
  public long parseDigits(int fromIndex, int toIndex) {
    if (toIndex == fromIndex || toIndex - fromIndex > MAX_DIGIT_COUNT) {
      return -1;
    }
    long number = 0;
    for (int index = start + fromIndex; index < start + toIndex; index++) {
      if (!Bytes.isDigit(bytes[index])) {
        return -1;
      }
      number = 10 * number + (bytes[index] - '0');
    }
    return number;
  }

  @Override
  public int length() {
    return end - start;
  }

  @Override
  public char charAt(int index) {
    return (char) (bytes[start + index] & 0xff);
  }

  /** The inherited method makes a virtual call per character. */
  @Override
  public void getChars(int fromIndex, int toIndex, char[] target, int targetIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      target[targetIndex + index - fromIndex] = charAt(index);
    }
  }

  @Override
  public CharSequence subSequence(int fromIndex, int toIndex) {
    return toString().substring(fromIndex, toIndex);
  }

  @Override
  public String toString() {
    return new String(bytes, start, length(), ISO_8859_1);
  }

  private void reserveBytes(int byteCount) {
    if (end + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + byteCount + INITIAL_CAPACITY);
    }
  }
}
