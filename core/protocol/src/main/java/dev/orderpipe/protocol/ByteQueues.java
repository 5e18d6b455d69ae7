package dev.orderpipe.protocol;

/** The memory management of FIFO queues that keep their bytes contiguous in one {@link Buffer}. */
public final class ByteQueues {
  private ByteQueues() {}

  /**
   * Moves the {@code queuedBytes} at {@code startOffset} to offset 0. Grows {@code buffer} so that
   * half of it is free even after {@code additionalBytes}, which makes compaction take amortized
   * constant time per byte.
   */
  public static void compactBuffer(
      Buffer buffer, int startOffset, int queuedBytes, int additionalBytes) {
    int minCapacity = 2 * (queuedBytes + additionalBytes);
    byte[] target =
        minCapacity <= buffer.capacity()
            ? buffer.byteArray()
            : new byte[2 * Integer.highestOneBit(minCapacity - 1)];
    buffer.getBytes(startOffset, target, 0, queuedBytes);
    buffer.wrap(target);
  }
}
