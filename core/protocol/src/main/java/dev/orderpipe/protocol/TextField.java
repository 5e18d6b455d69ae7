package dev.orderpipe.protocol;

import java.nio.charset.StandardCharsets;

/** A reusable view of the characters of an ID, a symbol or a client's name. Not thread-safe. */
public final class TextField {
  /** Exceeds every valid length, so that a text that is too long stays invalid. */
  private static final int MAX_COPIED_LENGTH = Limits.MAX_ID_LENGTH + Long.BYTES;

  private final char[] characters = new char[MAX_COPIED_LENGTH];
  private final Buffer storage = new Buffer(MAX_COPIED_LENGTH);
  private Buffer buffer = storage;
  private int offset;
  private int length;

  public static TextField of(CharSequence text) {
    return new TextField().copyFrom(text);
  }

  /** Makes this a view of {@code length} bytes from {@code offset}, which it does not copy. */
  public TextField wrap(Buffer buffer, int offset, int length) {
    // Storing a reference costs a collector barrier, and the buffer rarely changes.
    if (this.buffer != buffer) {
      this.buffer = buffer;
    }
    this.offset = offset;
    this.length = length;
    return this;
  }

  /** Makes this a view of its own storage, which it returns for the caller to fill. */
  public Buffer useStorage(int length) {
    wrap(storage, 0, length);
    return storage;
  }

  /**
   * Copies {@code text}. The result is not {@link #isPrintable printable} if {@code text} is not.
   * It makes one bulk call, because the compiler does not inline {@code charAt} for several types.
   */
  public TextField copyFrom(CharSequence text) {
    int copiedLength = Math.min(text.length(), MAX_COPIED_LENGTH);
    text.getChars(0, copiedLength, characters, 0);
    byte[] bytes = useStorage(copiedLength).byteArray();
    for (int index = 0; index < copiedLength; index++) {
      bytes[index] = (byte) Math.min(characters[index], Byte.MAX_VALUE);
    }
    return this;
  }

  public Buffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  /** Returns eight characters from {@code 8 * wordIndex} on, with zeros after the last one. */
  public long getWord(int wordIndex) {
    int start = offset + wordIndex * Long.BYTES;
    return buffer.getPartialLong(start, Math.clamp(offset + length - start, 0, Long.BYTES));
  }

  /** Returns whether this has 1 to {@code maxLength} characters, all of them printable ASCII. */
  public boolean isPrintable(int maxLength) {
    if (length < 1 || length > maxLength) {
      return false;
    }
    if (length < Long.BYTES) {
      return (AsciiWords.markUnprintable(getWord(0), length) & AsciiWords.ALL_MATCH) == 0;
    }
    // The words overlap at the end, because the exit of a loop would be mispredicted.
    int lastOffset = offset + length - Long.BYTES;
    long marks = 0;
    for (int start = offset; start < offset + length; start += 4 * Long.BYTES) {
      marks |=
          markWord(start, lastOffset)
              | markWord(start + Long.BYTES, lastOffset)
              | markWord(start + 2 * Long.BYTES, lastOffset)
              | markWord(start + 3 * Long.BYTES, lastOffset);
    }
    return (marks & AsciiWords.ALL_MATCH) == 0;
  }

  /** Writes the length byte and the characters at {@code targetOffset}, and returns their end. */
  public int encodeTo(Buffer target, int targetOffset) {
    target.putByte(targetOffset, (byte) length);
    target.putBytes(targetOffset + 1, buffer, offset, length);
    return targetOffset + 1 + length;
  }

  @Override
  public String toString() {
    return length == 0
        ? ""
        : new String(buffer.byteArray(), offset, length, StandardCharsets.ISO_8859_1);
  }

  private long markWord(int wordOffset, int lastOffset) {
    return AsciiWords.markUnprintable(buffer.getLong(Math.min(wordOffset, lastOffset)));
  }
}
