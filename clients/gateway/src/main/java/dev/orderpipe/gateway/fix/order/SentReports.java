package dev.orderpipe.gateway.fix.order;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.store.SessionStore;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.LongHashSet;

/**
 * The decisions that a session has reported, and that an event or a resent request may bring again.
 * The session's stored messages hold the same ExecIDs, so it is rebuilt after a kill.
 */
final class SentReports {
  private static final Pattern EXEC_ID =
      Pattern.compile("\00117=([0-9]{1,4})-([0-9]{1,14})-([0-9a-f]{16})(?:-([0-9]{1,14}))?\001");

  // The values of an entry.
  private static final int MESSAGE_NUMBER = 0;
  private static final int POSITION = 1;
  private static final int KEY = 2;
  private static final int ENTRY_LENGTH = 3;

  private final LongHashSet keys = new LongHashSet();

  /** The entries from {@link #start} to {@link #end}, oldest first. */
  private long[] entries = new long[8 * ENTRY_LENGTH];

  private int start;
  private int end;

  boolean containsKey(long key) {
    return keys.contains(key);
  }

  /** Returns the oldest entry's MsgSeqNum(34), or {@link Long#MAX_VALUE} without one. */
  long getFirstNumber() {
    return start == end ? Long.MAX_VALUE : entries[start + MESSAGE_NUMBER];
  }

  void addReport(long messageNumber, long position, long key) {
    if (!keys.add(key)) {
      return;
    }
    if (end == entries.length) {
      long[] target = 2 * start < end ? new long[2 * end] : entries;
      System.arraycopy(entries, start, target, 0, end - start);
      entries = target;
      end -= start;
      start = 0;
    }
    entries[end + MESSAGE_NUMBER] = messageNumber;
    entries[end + POSITION] = position;
    entries[end + KEY] = key;
    end += ENTRY_LENGTH;
  }

  /** Adds the stored messages from {@code firstNumber} on. */
  void loadReports(SessionStore store, long firstNumber) {
    SessionStore.Cursor cursor = new SessionStore.Cursor();
    ByteBuffer message = ByteBuffer.allocate(MessageWriter.MAX_ENCODED_BYTES);
    for (store.seekFirst(cursor); store.hasMessage(cursor); ) {
      long number = cursor.getNumber();
      if (number < firstNumber) {
        store.skipMessage(cursor);
        continue;
      }
      Matcher execId = EXEC_ID.matcher(ISO_8859_1.decode(store.readMessage(cursor, message)));
      if (execId.find()) {
        long position =
            ExecIds.packPosition(
                Integer.parseInt(execId.group(1)), Long.parseLong(execId.group(2)));
        long orderSequence = execId.group(4) == null ? 0 : Long.parseLong(execId.group(4));
        long historyId = Long.parseUnsignedLong(execId.group(3), 16);
        addReport(number, position, ExecIds.computeKey(position, historyId, orderSequence));
      }
    }
  }

  /** Removes the oldest entries while {@code isPassed} holds, but keeps {@code minCount}. */
  void removeReports(LongPredicate isPassed, int minCount) {
    while (end - start > minCount * ENTRY_LENGTH && isPassed.test(entries[start + POSITION])) {
      keys.remove(entries[start + KEY]);
      start += ENTRY_LENGTH;
    }
  }

  void clear() {
    keys.clear();
    start = end;
  }
}
