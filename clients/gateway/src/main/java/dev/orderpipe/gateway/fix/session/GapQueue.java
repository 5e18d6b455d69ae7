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

  private final NavigableMap<Long, byte[]> messagesByNumber = new TreeMap<>();
  private int byteCount;

  boolean isEmpty() {
    return messagesByNumber.isEmpty();
  }

  /** Copies the message that lies between {@code start} and the position of {@code input}. */
  void addMessage(long number, ByteBuffer input, int start) {
    if (byteCount < MAX_BYTES && !messagesByNumber.containsKey(number)) {
      byte[] message = new byte[input.position() - start];
      input.get(start, message);
      messagesByNumber.put(number, message);
      byteCount += message.length;
    }
  }

  /** Removes all messages up to {@code number}, and returns the one with that number, if any. */
  @Nullable ByteBuffer pollMessage(long number) {
    while (!isEmpty() && messagesByNumber.firstKey() <= number) {
      Map.Entry<Long, byte[]> entry = messagesByNumber.pollFirstEntry();
      byteCount -= entry.getValue().length;
      if (entry.getKey() == number) {
        return ByteBuffer.wrap(entry.getValue());
      }
    }
    return null;
  }

  void clear() {
    messagesByNumber.clear();
    byteCount = 0;
  }
}
