package dev.orderpipe.gateway.fix.session;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The encoded messages that arrived behind a gap in the sequence numbers. */
final class GapQueue {
  /** Further messages are dropped. A ResendRequest has no upper end, so they arrive again. */
  private static final int MAX_BYTES = 4 << 20;

  private static final int MAX_TOTAL_BYTES = 32 << 20;

  private final NavigableMap<Long, byte[]> messagesByNumber = new TreeMap<>();
  private final Budget budget;
  private int byteCount;

  /** What the queues of all sessions hold together. */
  static final class Budget {
    private int byteCount;
  }

  GapQueue(Budget budget) {
    this.budget = budget;
  }

  /** Copies the message that lies between {@code start} and the position of {@code input}. */
  void addMessage(long number, ByteBuffer input, int start) {
    if (byteCount < MAX_BYTES
        && budget.byteCount < MAX_TOTAL_BYTES
        && !messagesByNumber.containsKey(number)) {
      byte[] message = new byte[input.position() - start];
      input.get(start, message);
      messagesByNumber.put(number, message);
      addBytes(message.length);
    }
  }

  /** Removes all messages up to {@code number}, and returns the one with that number, if any. */
  @Nullable ByteBuffer pollMessage(long number) {
    while (byteCount > 0 && messagesByNumber.firstKey() <= number) {
      Map.Entry<Long, byte[]> entry = messagesByNumber.pollFirstEntry();
      addBytes(-entry.getValue().length);
      if (entry.getKey() == number) {
        return ByteBuffer.wrap(entry.getValue());
      }
    }
    return null;
  }

  void clear() {
    messagesByNumber.clear();
    addBytes(-byteCount);
  }

  private void addBytes(int delta) {
    byteCount += delta;
    budget.byteCount += delta;
  }
}
