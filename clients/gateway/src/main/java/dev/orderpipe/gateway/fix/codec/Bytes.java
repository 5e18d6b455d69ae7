package dev.orderpipe.gateway.fix.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on byte arrays, most of them eight bytes at a time. */
final class Bytes {
  static final byte SOH = 1;

  /** The digits of any long. */
  static final int MAX_NUMBER_BYTES = 19;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EVEN_BYTES = 0x00ff_00ff_00ff_00ffL;
  private static final long ONES = 0x0101_0101_0101_0101L;

  private Bytes() {}

  static long getWord(byte[] bytes, int index) {
    return (long) WORDS.get(bytes, index);
  }

  static void putWord(byte[] bytes, int index, long word) {
    WORDS.set(bytes, index, word);
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** There must be a delimiter from {@code start} on, and seven more bytes after it. */
  static int findDelimiter(byte[] bytes, int start) {
    for (int index = start; ; index += Long.BYTES) {
      long difference = getWord(bytes, index) ^ (ONES * SOH);
      // The lowest set bit is in the first byte that is zero.
      long zeroFlags = (difference - ONES) & ~difference & (ONES << 7);
      if (zeroFlags != 0) {
        return index + Long.numberOfTrailingZeros(zeroFlags) / Byte.SIZE;
      }
    }
  }

  /** Returns the sum of the bytes, modulo 256. */
  static int computeChecksum(byte[] bytes, int start, int end) {
    long lanes = 0;
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      long word = getWord(bytes, index);
      lanes = (lanes + (word & EVEN_BYTES) + ((word >>> 8) & EVEN_BYTES)) & EVEN_BYTES;
    }
    int sum = (int) (lanes + (lanes >>> 16) + (lanes >>> 32) + (lanes >>> 48));
    for (; index < end; index++) {
      sum += bytes[index];
    }
    return sum & 0xff;
  }

  /** Writes {@code number}, which is not negative, in decimal. Returns the index after it. */
  static int putNumber(byte[] bytes, int start, long number) {
    int end = start + 1;
    for (long bound = 10; end - start < MAX_NUMBER_BYTES && number >= bound; bound *= 10) {
      end++;
    }
    putDigits(bytes, start, end, number);
    return end;
  }

  /** Fills the range with the last digits of {@code number}. */
  static void putDigits(byte[] bytes, int start, int end, long number) {
    long rest = number;
    for (int index = end - 1; index >= start; index--) {
      bytes[index] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
  }
}
