package dev.orderpipe.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Bounds-checked little-endian access to a byte array. Code that makes many accesses keeps the
 * array in a local variable, because each access through a {@link Buffer} loads it again.
 */
public final class ByteArrays {
  private static final VarHandle SHORTS = createView(short[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);

  private ByteArrays() {}

  public static short getShort(byte[] bytes, int index) {
    return (short) SHORTS.get(bytes, index);
  }

  public static void putShort(byte[] bytes, int index, short value) {
    SHORTS.set(bytes, index, value);
  }

  public static int getInt(byte[] bytes, int index) {
    return (int) INTS.get(bytes, index);
  }

  public static void putInt(byte[] bytes, int index, int value) {
    INTS.set(bytes, index, value);
  }

  public static long getLong(byte[] bytes, int index) {
    return (long) LONGS.get(bytes, index);
  }

  public static void putLong(byte[] bytes, int index, long value) {
    LONGS.set(bytes, index, value);
  }

  /** Returns the 0 to 8 bytes before {@code endIndex}, which must be at least 8. */
  public static long getLongBefore(byte[] bytes, int endIndex, int length) {
    // Two shifts, because a shift by 64 would change nothing.
    int halfShift = Integer.SIZE - length * (Byte.SIZE / 2);
    return (long) LONGS.get(bytes, endIndex - Long.BYTES) >>> halfShift >>> halfShift;
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
