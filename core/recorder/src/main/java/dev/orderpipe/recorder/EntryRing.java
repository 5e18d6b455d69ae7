package dev.orderpipe.recorder;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.feed.decisions.DecisionQueue;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.format.DecisionCodec;
import dev.orderpipe.feed.message.DecidedEntryHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import java.lang.invoke.VarHandle;

/**
 * The newest decided entries, numbered from 0 in the order of their arrival. The polling thread
 * appends. Other threads copy without a lock, and then check that nothing was overwritten, so a
 * preempted reader cannot block the polling thread.
 */
final class EntryRing {
  static final long NOT_FOUND = -1;

  private static final int CAPACITY_BYTES = 8 << 20;
  private static final int MAX_ENTRIES = 1 << 14;

  private final DecidedEntryHeaderEncoder header =
      new DecidedEntryHeaderEncoder().wrap(new Buffer(DecidedEntry.HEADER_BYTES), 0);
  private final byte[] bytes = new byte[CAPACITY_BYTES];
  private final long[] positions = new long[MAX_ENTRIES];
  private final long[] firstSequences = new long[MAX_ENTRIES];
  private final long[] lastSequences = new long[MAX_ENTRIES];
  private volatile long firstNumber;
  private volatile long endNumber;

  long getEndNumber() {
    return endNumber;
  }

  /** Returns the length of the entries from {@code number} on. Polling thread only. */
  long getBytesFrom(long number) {
    return positions[getSlot(endNumber)] - positions[getSlot(number)];
  }

  /** Appends an entry, unless that would overwrite the one at {@code retainedNumber}. */
  boolean tryAppend(
      Entry entry,
      int tradingDay,
      DecisionQueue decisions,
      long firstSequence,
      long retainedNumber) {
    int decisionBytes = decisions.getDecisionBytes();
    int length = DecidedEntry.HEADER_BYTES + entry.getPayloadLength() + decisionBytes;
    if (!hasRoom(retainedNumber, length)) {
      return false;
    }
    long number = firstNumber;
    while (!hasRoom(number, length)) {
      number++;
    }
    firstNumber = number;
    VarHandle.storeStoreFence();

    int recordCount =
        DecisionCodec.countDecisions(
            decisions.getBuffer(), decisions.getDecisionOffset(), decisionBytes);
    header
        .index(entry.getIndex())
        .view(entry.getView())
        .digest(entry.getDigest())
        .tradingDay(tradingDay)
        .recordCount(recordCount)
        .payloadBytes(entry.getPayloadLength())
        .decisionBytes(decisionBytes);
    number = endNumber;
    long position =
        putBytes(positions[getSlot(number)], header.buffer(), 0, DecidedEntry.HEADER_BYTES);
    position =
        putBytes(position, entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    positions[getSlot(number + 1)] =
        putBytes(position, decisions.getBuffer(), decisions.getDecisionOffset(), decisionBytes);
    firstSequences[getSlot(number)] = firstSequence;
    lastSequences[getSlot(number)] = firstSequence + recordCount - 1;
    endNumber = number + 1;
    return true;
  }

  /** Returns the sequence number of the newest record, or 0. Thread-safe. */
  long getLastSequence() {
    long end = endNumber;
    return end == 0 ? 0 : lastSequences[getSlot(end - 1)];
  }

  /**
   * Returns the first entry that ends at or after {@code sequence}, or {@link #NOT_FOUND}.
   * Thread-safe.
   */
  long findEntry(long sequence) {
    long low = firstNumber;
    long end = endNumber;
    long high = end;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (lastSequences[getSlot(middle)] < sequence || isOverwritten(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < end ? low : NOT_FOUND;
  }

  /** Thread-safe, but returns that of a later entry if this one was overwritten. */
  long getFirstSequence(long number) {
    return firstSequences[getSlot(number)];
  }

  /**
   * Appends to {@code target} the entries from {@code number} on that have consecutive sequence
   * numbers, until they reach {@code minBytes}. Thread-safe.
   *
   * @return the number of entries, which is 0 if the first was overwritten
   */
  int copyEntries(long number, int minBytes, BulkMessage target) {
    long end = endNumber;
    long start = positions[getSlot(number)];
    long next = number + 1;
    while (next < end
        && positions[getSlot(next)] - start < minBytes
        && firstSequences[getSlot(next)] == lastSequences[getSlot(next - 1)] + 1) {
      next++;
    }
    int length = (int) (positions[getSlot(next)] - start);
    if (isOverwritten(number)) {
      return 0;
    }
    int targetOffset = target.claim(length);
    int offset = (int) (start % CAPACITY_BYTES);
    int headBytes = Math.min(length, CAPACITY_BYTES - offset);
    System.arraycopy(bytes, offset, target.getArray(), targetOffset, headBytes);
    System.arraycopy(bytes, 0, target.getArray(), targetOffset + headBytes, length - headBytes);
    if (isOverwritten(number)) {
      target.trim(0, length);
      return 0;
    }
    return (int) (next - number);
  }

  private boolean isOverwritten(long number) {
    VarHandle.loadLoadFence();
    return number < firstNumber;
  }

  /** One slot stays free for the position of the end. */
  private boolean hasRoom(long retainedNumber, int length) {
    return getBytesFrom(retainedNumber) + length <= CAPACITY_BYTES
        && endNumber - retainedNumber < MAX_ENTRIES - 1;
  }

  private long putBytes(long position, Buffer source, int sourceOffset, int length) {
    int offset = (int) (position % CAPACITY_BYTES);
    int headBytes = Math.min(length, CAPACITY_BYTES - offset);
    source.getBytes(sourceOffset, bytes, offset, headBytes);
    source.getBytes(sourceOffset + headBytes, bytes, 0, length - headBytes);
    return position + length;
  }

  private static int getSlot(long number) {
    return (int) (number % MAX_ENTRIES);
  }
}
