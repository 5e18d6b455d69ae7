package dev.orderpipe.gateway.fix.store;

import dev.orderpipe.gateway.events.Allocator;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One client's sequence numbers and latest outbound messages, as a ring in a mapped file. It is
 * consistent after every single write, so it survives a kill of the process without system calls.
 *
 * <p>A record is a length and a message. The records from {@code headOffset} to {@code tailOffset}
 * have the numbers from {@code firstNumber} to {@code nextNumber - 1}. A length of {@link #WRAP}
 * means that the next record is at {@link #DATA_OFFSET}. See journal/fix-session-store.md.
 */
public final class SessionStore {

  /** The position of a message. It is valid while {@link SessionStore#hasMessage} holds. */
  public static final class Cursor {
    private long number;
    private int offset;

    public long getNumber() {
      return number;
    }
  }

  /** The initial size, and the step by which a store grows. */
  public static final int CHUNK_BYTES = 32 << 10;

  /** Identifies the format, version 1. */
  private static final long MAGIC = 0x3153_5849_4650_524fL;

  private static final int WRAP = -1;
  private static final int LENGTH_BYTES = Integer.BYTES;

  // The header. Of the two slots for the ring's state, ACTIVE_SLOT holds the valid one's offset.
  private static final int ACTIVE_SLOT = 0;
  private static final int CAPACITY = 4;
  private static final int NEXT_INBOUND_NUMBER = 8;
  private static final int FIRST_SLOT = 16;
  private static final int SECOND_SLOT = 40;
  private static final int MAGIC_OFFSET = 64;
  private static final int CRASH_COUNT = 72;
  private static final int FIX_VERSION = 76;
  private static final int EVENT_OFFSET = 80;
  private static final int FIRST_UNCONFIRMED_NUMBER = 88;
  private static final int DATA_OFFSET = 128;

  // Within a slot.
  private static final int FIRST_NUMBER = 0;
  private static final int NEXT_NUMBER = 8;
  private static final int HEAD_OFFSET = 16;
  private static final int TAIL_OFFSET = 20;

  /** More than a session can send before the kernel writes the header back, about 35 s. */
  private static final long NUMBERS_SKIPPED_AFTER_CRASH = 1 << 24;

  private final ByteBuffer bytes;
  private final Allocator allocator;

  /** Differs between stores, so that sessions with equal traffic reach new pages at other times. */
  private final int initialOffset;

  private int activeSlot = FIRST_SLOT;
  private int capacity = CHUNK_BYTES;
  private long firstNumber;
  private long nextNumber;
  private int headOffset;
  private int tailOffset;

  /**
   * Loads the store in {@code bytes}, or creates one if they hold none.
   *
   * @param bytes of the maximum size, of which the first {@link #CHUNK_BYTES} are allocated
   * @param crashCount how often the machine has lost unwritten pages
   */
  public SessionStore(ByteBuffer bytes, Allocator allocator, int crashCount, int nameHash) {
    this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
    this.allocator = allocator;
    initialOffset =
        DATA_OFFSET + Math.floorMod(nameHash * 7_919, CHUNK_BYTES - DATA_OFFSET - LENGTH_BYTES);
    if (!tryLoadState()) {
      capacity = CHUNK_BYTES;
      activeSlot = FIRST_SLOT;
      bytes.putInt(CAPACITY, capacity).putLong(EVENT_OFFSET, 0);
      reset(0);
    } else if (bytes.getInt(CRASH_COUNT) != crashCount) {
      // Any page may be older than the header, and the header older than the sent messages.
      capacity = CHUNK_BYTES;
      bytes.putInt(CAPACITY, capacity);
      discardMessages(nextNumber + NUMBERS_SKIPPED_AFTER_CRASH);
    }
    bytes.putInt(CRASH_COUNT, crashCount).putLong(MAGIC_OFFSET, MAGIC);
  }

  /** Restarts both sequences at 1. {@code fixVersion} identifies the dialect of later messages. */
  public void reset(int fixVersion) {
    discardMessages(1);
    bytes.putInt(FIX_VERSION, fixVersion);
    setFirstUnconfirmedNumber(1);
    setNextInboundNumber(1);
  }

  /** Returns the argument of the last {@link #reset}, or 0 for a new store. */
  public int getFixVersion() {
    return bytes.getInt(FIX_VERSION);
  }

  public int getMaxBytes() {
    return bytes.capacity();
  }

  /** Returns the lowest number of a client's message that has not been answered in full. */
  public long getNextInboundNumber() {
    return bytes.getLong(NEXT_INBOUND_NUMBER);
  }

  public void setNextInboundNumber(long number) {
    VarHandle.storeStoreFence();
    bytes.putLong(NEXT_INBOUND_NUMBER, number);
  }

  /** Returns the offset before which every order event has its report, or 0. */
  public long getEventOffset() {
    return bytes.getLong(EVENT_OFFSET);
  }

  public void setEventOffset(long offset) {
    VarHandle.storeStoreFence();
    bytes.putLong(EVENT_OFFSET, offset);
  }

  /** Returns a number before which no report repeats in a later event, or in a resent request. */
  public long getFirstUnconfirmedNumber() {
    return bytes.getLong(FIRST_UNCONFIRMED_NUMBER);
  }

  public void setFirstUnconfirmedNumber(long number) {
    VarHandle.storeStoreFence();
    bytes.putLong(FIRST_UNCONFIRMED_NUMBER, number);
  }

  public long getFirstNumber() {
    return firstNumber;
  }

  public long getNextNumber() {
    return nextNumber;
  }

  /** Stores {@code message} under the next number, in place of the oldest ones if necessary. */
  public void appendMessage(ByteBuffer message) {
    int length = message.remaining();
    // A record is always followed by room for WRAP.
    int requiredBytes = length + 2 * LENGTH_BYTES;
    if (!tryReserve(tailOffset + requiredBytes)) {
      if (!tryReserve(DATA_OFFSET + requiredBytes)) {
        discardMessages(nextNumber + 1);
        return;
      }
      evictMessages(capacity);
      bytes.putInt(tailOffset, WRAP);
      tailOffset = DATA_OFFSET;
    }
    evictMessages(tailOffset + requiredBytes);
    bytes.putInt(tailOffset, length);
    bytes.put(tailOffset + LENGTH_BYTES, message, message.position(), length);
    headOffset = firstNumber == nextNumber ? tailOffset : headOffset;
    tailOffset += LENGTH_BYTES + length;
    nextNumber++;
    commitState();
  }

  public void seekFirst(Cursor cursor) {
    cursor.number = firstNumber;
    cursor.offset = headOffset;
  }

  /** Moves {@code cursor} to the message that will be appended next. */
  public void seekEnd(Cursor cursor) {
    cursor.number = nextNumber;
    cursor.offset = tailOffset;
  }

  public boolean hasMessage(Cursor cursor) {
    return cursor.number >= firstNumber && cursor.number < nextNumber;
  }

  /** Copies the message at {@code cursor} into {@code target}, and advances the cursor. */
  public ByteBuffer readMessage(Cursor cursor, ByteBuffer target) {
    int offset = findRecord(cursor);
    int length = bytes.getInt(offset);
    cursor.offset = offset + LENGTH_BYTES + length;
    cursor.number++;
    return target.clear().put(0, bytes, offset + LENGTH_BYTES, length).limit(length);
  }

  public void skipMessage(Cursor cursor) {
    int offset = findRecord(cursor);
    cursor.offset = offset + LENGTH_BYTES + bytes.getInt(offset);
    cursor.number++;
  }

  /** The first record is found by the head, because a newer record may have replaced its WRAP. */
  private int findRecord(Cursor cursor) {
    return cursor.number == firstNumber ? headOffset : skipWrap(cursor.offset);
  }

  private int skipWrap(int offset) {
    return bytes.getInt(offset) == WRAP ? DATA_OFFSET : offset;
  }

  /** Returns whether the bytes up to {@code endOffset} are allocated, after growing if possible. */
  private boolean tryReserve(int endOffset) {
    while (capacity < endOffset
        && capacity + CHUNK_BYTES <= bytes.capacity()
        && allocator.tryAllocate(capacity, CHUNK_BYTES)) {
      capacity += CHUNK_BYTES;
      bytes.putInt(CAPACITY, capacity);
    }
    return capacity >= endOffset;
  }

  /** Removes the records that begin between {@code tailOffset} and {@code endOffset}. */
  private void evictMessages(int endOffset) {
    long oldFirstNumber = firstNumber;
    while (firstNumber < nextNumber && headOffset >= tailOffset && headOffset < endOffset) {
      int nextOffset = headOffset + LENGTH_BYTES + bytes.getInt(headOffset);
      headOffset = ++firstNumber == nextNumber ? tailOffset : skipWrap(nextOffset);
    }
    if (firstNumber != oldFirstNumber) {
      commitState();
    }
  }

  private void discardMessages(long newNextNumber) {
    firstNumber = newNextNumber;
    nextNumber = newNextNumber;
    headOffset = initialOffset;
    tailOffset = initialOffset;
    commitState();
  }

  /** One aligned write switches the slots, so a kill leaves either the old or the new state. */
  private void commitState() {
    activeSlot = activeSlot == FIRST_SLOT ? SECOND_SLOT : FIRST_SLOT;
    bytes.putLong(activeSlot + FIRST_NUMBER, firstNumber);
    bytes.putLong(activeSlot + NEXT_NUMBER, nextNumber);
    bytes.putInt(activeSlot + HEAD_OFFSET, headOffset);
    bytes.putInt(activeSlot + TAIL_OFFSET, tailOffset);
    VarHandle.storeStoreFence();
    bytes.putInt(ACTIVE_SLOT, activeSlot);
    VarHandle.storeStoreFence();
  }

  private boolean tryLoadState() {
    activeSlot = bytes.getInt(ACTIVE_SLOT);
    if (bytes.getLong(MAGIC_OFFSET) != MAGIC
        || (activeSlot != FIRST_SLOT && activeSlot != SECOND_SLOT)) {
      return false;
    }
    capacity = bytes.getInt(CAPACITY);
    firstNumber = bytes.getLong(activeSlot + FIRST_NUMBER);
    nextNumber = bytes.getLong(activeSlot + NEXT_NUMBER);
    headOffset = bytes.getInt(activeSlot + HEAD_OFFSET);
    tailOffset = bytes.getInt(activeSlot + TAIL_OFFSET);
    return capacity <= bytes.capacity()
        && firstNumber >= 1
        && firstNumber <= nextNumber
        && Math.min(headOffset, tailOffset) >= DATA_OFFSET
        && Math.max(headOffset, tailOffset) < capacity;
  }
}
