package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Removes the zero bytes from the entries of an {@code OrderPage} or a {@code PositionPage}, which
 * then holds three times as many. An entry has its unpacked length, and for each 8 bytes a mask and
 * the bytes that are not 0.
 */
public final class PageEntries {
  /** Exceeds the length of any entry in either form. */
  public static final int MAX_ENTRY_BYTES = 128;

  private PageEntries() {}

  /**
   * Packs the first {@code length} bytes of {@code entry} to the start of {@code target}, and
   * returns its end.
   */
  public static int packEntry(Buffer entry, int length, Buffer target) {
    target.putByte(0, (byte) length);
    int offset = 1;
    for (int start = 0; start < length; start += Byte.SIZE) {
      int maskOffset = offset++;
      int mask = 0;
      for (int i = start; i < Math.min(length, start + Byte.SIZE); i++) {
        if (entry.getByte(i) != 0) {
          mask |= 1 << (i - start);
          target.putByte(offset++, entry.getByte(i));
        }
      }
      target.putByte(maskOffset, (byte) mask);
    }
    return offset;
  }

  /** Returns the entries of the page whose body is at {@code bodyOffset}. */
  public static List<Buffer> unpackEntries(Buffer page, int bodyOffset, int bodyLength) {
    List<Buffer> entries = new ArrayList<>();
    for (int offset = bodyOffset + OrderPageDecoder.BLOCK_LENGTH;
        offset < bodyOffset + bodyLength; ) {
      entries.add(new Buffer(MAX_ENTRY_BYTES));
      offset = unpackEntry(page, offset, entries.getLast());
    }
    return entries;
  }

  /** Returns the next entry's offset. */
  private static int unpackEntry(Buffer page, int offset, Buffer entry) {
    int length = page.getByte(offset++);
    int mask = 0;
    for (int i = 0; i < length; i++, mask >>= 1) {
      if (i % Byte.SIZE == 0) {
        mask = page.getByte(offset++);
      }
      entry.putByte(i, (mask & 1) == 0 ? 0 : page.getByte(offset++));
    }
    return offset;
  }
}
