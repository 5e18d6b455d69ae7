package dev.orderpipe.storage.block;

import java.lang.foreign.MemorySegment;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Objects;
import sun.misc.Unsafe;

/**
 * Access to off-heap memory by address, in the processor's byte order and without any check. Each
 * access is one instruction with either JIT compiler; that of a {@code MemorySegment} only with C2.
 * The JVM prints a warning unless it has {@code --sun-misc-unsafe-memory-access=allow}.
 */
@SuppressWarnings({"removal", "SunApi"})
public final class RawMemory {
  private static final Unsafe UNSAFE = findUnsafe();

  private RawMemory() {}

  public static long getAddress(ByteBuffer directBuffer) {
    return MemorySegment.ofBuffer(directBuffer).address();
  }

  public static byte getByte(long address) {
    return UNSAFE.getByte(address);
  }

  public static void putByte(long address, byte value) {
    UNSAFE.putByte(address, value);
  }

  public static short getShort(long address) {
    return UNSAFE.getShort(address);
  }

  public static void putShort(long address, short value) {
    UNSAFE.putShort(address, value);
  }

  public static long getLong(long address) {
    return UNSAFE.getLong(address);
  }

  public static void putLong(long address, long value) {
    UNSAFE.putLong(address, value);
  }

  public static int getInt(long address) {
    return UNSAFE.getInt(address);
  }

  public static void putInt(long address, int value) {
    UNSAFE.putInt(address, value);
  }

  public static char getChar(long address) {
    return UNSAFE.getChar(address);
  }

  public static void putChar(long address, char value) {
    UNSAFE.putChar(address, value);
  }

  /** Sets {@code count} longs to 0. */
  public static void clearLongs(long address, int count) {
    for (int i = 0; i < count; i++) {
      putLong(address + (long) i * Long.BYTES, 0);
    }
  }

  /** For a few longs: it calls no function. */
  public static void copyLongs(long source, long target, int count) {
    for (int i = 0; i < count; i++) {
      putLong(target + (long) i * Long.BYTES, getLong(source + (long) i * Long.BYTES));
    }
  }

  public static void writeBytes(byte[] source, int offset, long target, int count) {
    Objects.checkFromIndexSize(offset, count, source.length);
    UNSAFE.copyMemory(source, (long) Unsafe.ARRAY_BYTE_BASE_OFFSET + offset, null, target, count);
  }

  public static void readLongs(long source, long[] target, int offset, int count) {
    for (int i = 0; i < count; i++) {
      target[offset + i] = getLong(source + (long) i * Long.BYTES);
    }
  }

  public static void writeLongs(long[] source, int offset, long target, int count) {
    for (int i = 0; i < count; i++) {
      putLong(target + (long) i * Long.BYTES, source[offset + i]);
    }
  }

  /**
   * Loads the first {@code count} of {@code addresses} into the processor's cache. Java has no
   * prefetch instruction, but the misses of so short a loop overlap. The result must be stored.
   */
  public static int touch(long[] addresses, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += getByte(addresses[i]);
    }
    return sum;
  }

  /** Like {@link #touch}, for the first and the last of {@code length} bytes at each address. */
  public static int touchRanges(long[] addresses, int count, int length) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += getByte(addresses[i]) + getByte(addresses[i] + length - 1);
    }
    return sum;
  }

  private static Unsafe findUnsafe() {
    try {
      Field field = Unsafe.class.getDeclaredField("theUnsafe");
      field.setAccessible(true);
      return (Unsafe) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JVM has no sun.misc.Unsafe", e);
    }
  }
}
