package dev.orderpipe.gateway.events;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.protocol.TextField;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Writes or reads the variable-length fields of one record of an {@link EventRing}. Reusable. */
final class FieldCodec {
  private static final int CONTINUATION_BIT = 0x80;
  private static final int BITS_PER_BYTE = 7;

  private byte[] bytes = new byte[OrderEvent.MAX_ENCODED_BYTES];
  private int position;

  /** Starts a record, and returns an array of at least {@code byteCount} bytes. */
  byte[] rewind(int byteCount) {
    position = 0;
    if (bytes.length < byteCount) {
      bytes = new byte[byteCount];
    }
    return bytes;
  }

  byte[] getArray() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  FieldCodec putNumber(long number) {
    long rest = number;
    for (; (rest >>> BITS_PER_BYTE) != 0; rest >>>= BITS_PER_BYTE) {
      bytes[position++] = (byte) (rest | CONTINUATION_BIT);
    }
    bytes[position++] = (byte) rest;
    return this;
  }

  long readNumber() {
    long number = 0;
    for (int shift = 0; ; shift += BITS_PER_BYTE) {
      byte part = bytes[position++];
      number |= (long) (part & (CONTINUATION_BIT - 1)) << shift;
      if (part >= 0) {
        return number;
      }
    }
  }

  int readInt() {
    return (int) readNumber();
  }

  FieldCodec putText(TextField text) {
    return putBytes(text.getBuffer().byteArray(), text.getOffset(), text.getLength());
  }

  void readText(TextField target) {
    int length = readInt();
    target.useStorage(length).putBytes(0, bytes, position, length);
    position += length;
  }

  FieldCodec putString(String text) {
    return putBytes(text.getBytes(ISO_8859_1), 0, text.length());
  }

  String readString() {
    int length = readInt();
    position += length;
    return new String(bytes, position - length, length, ISO_8859_1);
  }

  /** Zero takes one byte, and no allocation. */
  FieldCodec putDecimal(BigDecimal number) {
    if (number.signum() == 0) {
      return putNumber(0);
    }
    byte[] digits = number.unscaledValue().toByteArray();
    return putBytes(digits, 0, digits.length).putNumber(number.scale());
  }

  BigDecimal readDecimal() {
    int length = readInt();
    position += length;
    return length == 0
        ? BigDecimal.ZERO
        : new BigDecimal(new BigInteger(bytes, position - length, length), readInt());
  }

  private FieldCodec putBytes(byte[] source, int offset, int length) {
    putNumber(length);
    if (length > 0) {
      System.arraycopy(source, offset, bytes, position, length);
      position += length;
    }
    return this;
  }
}
