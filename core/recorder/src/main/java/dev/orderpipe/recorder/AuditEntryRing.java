package dev.orderpipe.recorder;

import dev.orderpipe.consensus.store.Entry;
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
 *
 * <p>The ring keeps {@link #HISTORY_BYTES} for subscribers. It takes further pages only while the
 * writer is further behind, and then keeps them.
 */
final class AuditEntryRing {
  static final long NOT_FOUND = -1;

  /** Outlasts a stall of the writer of 250 ms at 5,000,000 requests/s, or 3 s at 400,000. */
  static final int MAX_BYTES = 44 << 20;

  static final int HISTORY_BYTES = 8 << 20;

  /** A standby site asks for an entry up to 0.4 s after its decision, and files are not cached. */
  private static final int STANDBY_HISTORY_BYTES = 32 << 20;

  private static final int PAGE_BYTES = 64 << 10;

  /** The first and the last page are partly used. */
  private static final int MAX_PAGES = MAX_BYTES / PAGE_BYTES + 2;

  private static final int MAX_ENTRIES = 1 << 14;

  private final DecidedEntryHeaderEncoder header =
      new DecidedEntryHeaderEncoder().wrap(new Buffer(DecidedEntry.HEADER_BYTES), 0);

  /** By page number modulo the length. The slot of a reused page keeps its reference. */
  private final byte[][] pages = new byte[MAX_PAGES][];

  private final long[] positions = new long[MAX_ENTRIES];
  private final long[] firstSequences = new long[MAX_ENTRIES];
  private final long[] lastSequences = new long[MAX_ENTRIES];
  private int historyBytes = HISTORY_BYTES;
  private long firstPageNumber;
  private long endPageNumber;
  private volatile long firstNumber;
  private volatile long endNumber;

  void setHasStandby(boolean hasStandby) {
    historyBytes = hasStandby ? STANDBY_HISTORY_BYTES : HISTORY_BYTES;
  }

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
      Buffer decisions,
      int decisionOffset,
      int decisionBytes,
      long firstSequence,
      long retainedNumber) {
    int length = DecidedEntry.HEADER_BYTES + entry.getPayloadLength() + decisionBytes;
    if (!hasRoom(retainedNumber, length, MAX_BYTES)) {
      return false;
    }
    long number = firstNumber;
    while (number < retainedNumber && !hasRoom(number, length, historyBytes)) {
      number++;
    }
    firstNumber = number;
    VarHandle.storeStoreFence();
    addPages(positions[getSlot(endNumber)] + length);

    int recordCount = DecisionCodec.countDecisions(decisions, decisionOffset, decisionBytes);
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
    positions[getSlot(number + 1)] = putBytes(position, decisions, decisionOffset, decisionBytes);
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
   * numbers, until they reach {@code lastSequence} or {@code minBytes}. Thread-safe.
   *
   * @return the number of entries, which is 0 if the first was overwritten
   */
  int copyEntries(long number, long lastSequence, int minBytes, BulkMessage target) {
    long end = endNumber;
    long start = positions[getSlot(number)];
    long next = number + 1;
    while (next < end
        && lastSequences[getSlot(next - 1)] < lastSequence
        && positions[getSlot(next)] - start < minBytes
        && firstSequences[getSlot(next)] == lastSequences[getSlot(next - 1)] + 1) {
      next++;
    }
    int length = (int) (positions[getSlot(next)] - start);
    if (isOverwritten(number)) {
      return 0;
    }
    int targetOffset = target.claim(length);
    for (int copiedBytes = 0, count; copiedBytes < length; copiedBytes += count) {
      int offset = (int) ((start + copiedBytes) % PAGE_BYTES);
      count = Math.min(length - copiedBytes, PAGE_BYTES - offset);
      System.arraycopy(
          getPage(start + copiedBytes),
          offset,
          target.getArray(),
          targetOffset + copiedBytes,
          count);
    }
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
  private boolean hasRoom(long retainedNumber, int length, int maxBytes) {
    return getBytesFrom(retainedNumber) + length <= maxBytes
        && endNumber - retainedNumber < MAX_ENTRIES - 1;
  }

  /** Reuses the pages that precede the entry {@code firstNumber}. */
  private void addPages(long endPosition) {
    long firstUsedPageNumber = positions[getSlot(firstNumber)] / PAGE_BYTES;
    while (endPageNumber * PAGE_BYTES < endPosition) {
      pages[(int) (endPageNumber++ % MAX_PAGES)] =
          firstPageNumber < firstUsedPageNumber
              ? getPage(firstPageNumber++ * PAGE_BYTES)
              : new byte[PAGE_BYTES];
    }
  }

  private long putBytes(long position, Buffer source, int sourceOffset, int length) {
    for (int copiedBytes = 0, count; copiedBytes < length; copiedBytes += count) {
      int offset = (int) ((position + copiedBytes) % PAGE_BYTES);
      count = Math.min(length - copiedBytes, PAGE_BYTES - offset);
      source.getBytes(sourceOffset + copiedBytes, getPage(position + copiedBytes), offset, count);
    }
    return position + length;
  }

  private byte[] getPage(long position) {
    return pages[(int) (position / PAGE_BYTES % MAX_PAGES)];
  }

  private static int getSlot(long number) {
    return (int) (number % MAX_ENTRIES);
  }
}
