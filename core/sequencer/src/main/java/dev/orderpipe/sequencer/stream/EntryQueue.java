package dev.orderpipe.sequencer.stream;

import dev.orderpipe.protocol.Buffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Copies of log entries in ascending order. Only a replay uses it, so it may allocate. */
final class EntryQueue {
  record Entry(long index, long view, long digest, Buffer payload) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long payloadBytes;

  void addEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    Buffer copy = new Buffer(length);
    copy.putBytes(0, payload, offset, length);
    entries.addLast(new Entry(index, view, digest, copy));
    payloadBytes += length;
  }

  /** Removes the entries before {@code index}, and returns the first one that remains. */
  @Nullable Entry skipToIndex(long index) {
    while (!entries.isEmpty() && entries.getFirst().index() < index) {
      removeFirst();
    }
    return entries.peekFirst();
  }

  /** Removes the oldest entries until at most {@code maxBytes} remain. */
  void trimToBytes(long maxBytes) {
    while (payloadBytes > maxBytes) {
      removeFirst();
    }
  }

  /** Returns the index of the newest entry, or 0 if the queue is empty. */
  long getLastIndex() {
    return entries.isEmpty() ? 0 : entries.getLast().index();
  }

  long getPayloadBytes() {
    return payloadBytes;
  }

  private void removeFirst() {
    payloadBytes -= entries.removeFirst().payload().capacity();
  }
}
