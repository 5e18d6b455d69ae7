package dev.orderpipe.storage.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Little-endian access by address, without bounds checks. The checks of a buffer are loads
 * themselves; they fill the processor's load queue, so that few cache misses overlap (see
 * journal/request-index.md). Every address derives from data that this process encoded or verified
 * by its hash.
 */
@SuppressWarnings("restricted")
final class RawMemory {
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private RawMemory() {}

  static long getAddress(ByteBuffer directBuffer) {
    return MemorySegment.ofBuffer(directBuffer).address();
  }

  static byte getByte(long address) {
    return ALL.get(ValueLayout.JAVA_BYTE, address);
  }

  static short getShort(long address) {
    return ALL.get(SHORT, address);
  }

  static int getInt(long address) {
    return ALL.get(INT, address);
  }

  static long getLong(long address) {
    return ALL.get(LONG, address);
  }

  static void putByte(long address, byte value) {
    ALL.set(ValueLayout.JAVA_BYTE, address, value);
  }

  static void putShort(long address, short value) {
    ALL.set(SHORT, address, value);
  }

  static void putInt(long address, int value) {
    ALL.set(INT, address, value);
  }

  static void putLong(long address, long value) {
    ALL.set(LONG, address, value);
  }

  /**
   * Loads the first {@code count} of {@code addresses} into the processor's cache. Java has no
   * prefetch instruction, but the misses of so short a loop overlap. The result must be stored.
   */
  static int touch(long[] addresses, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += getByte(addresses[i]);
    }
    return sum;
  }

  /** Like {@link #touch}, for the first and the last of {@code length} bytes at each address. */
  static int touchRanges(long[] addresses, int count, int length) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += getByte(addresses[i]) + getByte(addresses[i] + length - 1);
    }
    return sum;
  }
}
