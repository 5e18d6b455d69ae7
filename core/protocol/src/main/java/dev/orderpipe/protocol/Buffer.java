package dev.orderpipe.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * A bounds-checked little-endian view of a byte array, and the buffer type of the generated SBE
 * codecs. Unlike Agrona's buffers it needs no JVM flag. The overloads with a {@link ByteOrder} have
 * the signatures that generated code calls; every schema is little-endian.
 */
public final class Buffer {

  private byte[] bytes;

  public Buffer(int capacity) {
    this(new byte[capacity]);
  }

  public Buffer(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Makes this buffer a view of {@code bytes}. */
  public void wrap(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte[] byteArray() {
    return bytes;
  }

  public int capacity() {
    return bytes.length;
  }

  public byte getByte(int index) {
    return bytes[index];
  }

  public void putByte(int index, byte value) {
    bytes[index] = value;
  }

  public short getShort(int index) {
    return ByteArrays.getShort(bytes, index);
  }

  public short getShort(int index, ByteOrder littleEndian) {
    return getShort(index);
  }

  public void putShort(int index, short value) {
    ByteArrays.putShort(bytes, index, value);
  }

  public void putShort(int index, short value, ByteOrder littleEndian) {
    putShort(index, value);
  }

  public int getInt(int index) {
    return ByteArrays.getInt(bytes, index);
  }

  public int getInt(int index, ByteOrder littleEndian) {
    return getInt(index);
  }

  public void putInt(int index, int value) {
    ByteArrays.putInt(bytes, index, value);
  }

  public void putInt(int index, int value, ByteOrder littleEndian) {
    putInt(index, value);
  }

  public long getLong(int index) {
    return ByteArrays.getLong(bytes, index);
  }

  public long getLong(int index, ByteOrder littleEndian) {
    return getLong(index);
  }

  /** Returns the unsigned number in {@code length} bytes, which may be 0 to 8. */
  public long getPartialLong(int index, int length) {
    if (index + Long.BYTES <= bytes.length) {
      // Two shifts, because a shift by 64 would change nothing.
      return getLong(index) & ~(-1L << (length * 4) << (length * 4));
    }
    long value = 0;
    for (int i = length - 1; i >= 0; i--) {
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(bytes[index + i]);
    }
    return value;
  }

  public void putLong(int index, long value) {
    ByteArrays.putLong(bytes, index, value);
  }

  public void putLong(int index, long value, ByteOrder littleEndian) {
    putLong(index, value);
  }

  public void getBytes(int index, byte[] target, int targetOffset, int length) {
    System.arraycopy(bytes, index, target, targetOffset, length);
  }

  public void getBytes(int index, Buffer target, int targetOffset, int length) {
    getBytes(index, target.bytes, targetOffset, length);
  }

  public void putBytes(int index, byte[] source, int sourceOffset, int length) {
    System.arraycopy(source, sourceOffset, bytes, index, length);
  }

  public void putBytes(int index, Buffer source, int sourceOffset, int length) {
    putBytes(index, source.bytes, sourceOffset, length);
  }

  /** Writes one byte per character, and returns the length. {@code text} must be ASCII. */
  public int putStringWithoutLengthAscii(int index, CharSequence text) {
    int length = text.length();
    for (int i = 0; i < length; i++) {
      bytes[index + i] = (byte) text.charAt(i);
    }
    return length;
  }

  /** Appends {@code length} bytes as characters to {@code target}, and returns the length. */
  public int getStringWithoutLengthAscii(int index, int length, Appendable target) {
    try {
      target.append(new String(bytes, index, length, StandardCharsets.US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return length;
  }
}
