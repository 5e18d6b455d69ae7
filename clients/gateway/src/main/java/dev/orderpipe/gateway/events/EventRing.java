package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * Records in a ring, usually a mapped file, which survives a kill of the process. A record's offset
 * never repeats. The records from {@code head} to {@code tail} are committed.
 *
 * <p>One thread at a time writes. Others read without a lock, and then check with {@link #isStored}
 * that nothing was overwritten.
 */
public final class EventRing {
  public static final int MIN_BYTES = 1 << 20;

  /** The position of a partition that starts at its first own record. */
  static final long NO_POSITION = 0;

  /** The position of a partition that starts at its newest record. */
  static final long END_POSITION = -1;

  static final int MAX_PARTITION_COUNT = PartitionMap.MAX_PARTITION_COUNT;

  // The kinds of records.
  static final int PADDING = 0;
  static final int SUBSCRIPTION = 1;
  static final int EVENT = 2;

  // Flags that are added to EVENT.
  static final int HAS_OTHER_REQUESTER = 1;
  static final int HAS_FORMER_NAME = 4;

  /** Identifies the format, version 1. */
  private static final long MAGIC = 0x3354_5645_5050_524fL;

  private static final int ALLOCATION_BYTES = 256 << 10;

  // The file's header.
  private static final int MAGIC_OFFSET = 0;
  private static final int GENERATION = 8;
  private static final int ALLOCATED_BYTES = 12;
  private static final int HEAD = 16;
  private static final int TAIL = 24;
  private static final int SECRET = 32;
  private static final int CAPACITY = 40;
  private static final int POSITIONS = 64;
  private static final int POSITION_BYTES = 32;
  private static final int DATA_OFFSET = POSITIONS + MAX_PARTITION_COUNT * POSITION_BYTES;

  // A record's header. Padding has only the first two fields.
  private static final int LENGTH_AND_KIND = 0;
  private static final int OFFSET_CHECK = 4;
  private static final int SUCCESSOR = 8;
  private static final int ACCOUNT = 16;
  private static final int CLIENT_HASH = 24;
  private static final int HEADER_BYTES = 32;
  private static final int KIND_MASK = Long.BYTES - 1;

  private final ByteBuffer bytes;
  private final Allocator allocator;
  private final int capacity;
  private final long secret;
  private volatile long head;
  private volatile long tail;

  /** The end of the appended records, which {@link #commitRecords} makes the tail. */
  private long end;

  /**
   * Loads the ring in {@code bytes}, whose first {@link #MIN_BYTES} are allocated, or creates one
   * if they hold none, or if {@code generation} has changed.
   */
  public EventRing(ByteBuffer bytes, Allocator allocator, int generation, long epochMicros) {
    this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
    this.allocator = allocator;
    capacity = (bytes.capacity() - DATA_OFFSET) & ~KIND_MASK;
    if (bytes.getLong(MAGIC_OFFSET) != MAGIC
        || bytes.getInt(GENERATION) != generation
        || bytes.getInt(CAPACITY) != capacity) {
      // No ring is written at 256 bytes per microsecond, so these exceed all earlier offsets.
      long firstOffset = Math.ceilDiv(epochMicros * 256 + 1, capacity) * capacity;
      bytes.putLong(MAGIC_OFFSET, 0).put(POSITIONS, new byte[DATA_OFFSET - POSITIONS]);
      bytes.putLong(HEAD, firstOffset).putLong(TAIL, firstOffset).putInt(CAPACITY, capacity);
      bytes.putLong(SECRET, new SecureRandom().nextLong()).putInt(ALLOCATED_BYTES, MIN_BYTES);
      VarHandle.storeStoreFence();
      bytes.putInt(GENERATION, generation).putLong(MAGIC_OFFSET, MAGIC);
    }
    secret = bytes.getLong(SECRET);
    head = bytes.getLong(HEAD);
    tail = Math.max(head, bytes.getLong(TAIL));
    end = tail;
  }

  /** Creates an empty ring on the heap. */
  public static EventRing createInMemory(int byteCount, long epochMicros) {
    return new EventRing(ByteBuffer.allocate(byteCount), (_, _) -> true, 0, epochMicros);
  }

  long getHead() {
    return head;
  }

  long getTail() {
    return tail;
  }

  int getCapacity() {
    return capacity;
  }

  long getSecret() {
    return secret;
  }

  long getFreeBytes() {
    return capacity - (end - head);
  }

  /** Returns whether what this thread has read at {@code offset} was valid. */
  boolean isStored(long offset) {
    VarHandle.loadLoadFence();
    return offset >= head;
  }

  /** Returns whether a record starts at {@code offset}, which may be any number. */
  boolean isRecordStart(long offset) {
    long endOffset = tail;
    return offset == endOffset
        || (offset < endOffset
            && (offset & KIND_MASK) == 0
            && bytes.getInt(getIndex(offset) + OFFSET_CHECK) == computeCheck(offset)
            && isStored(offset));
  }

  int getLength(long offset) {
    return bytes.getInt(getIndex(offset) + LENGTH_AND_KIND) & ~KIND_MASK;
  }

  int getKind(long offset) {
    return bytes.getInt(getIndex(offset) + LENGTH_AND_KIND) & KIND_MASK;
  }

  /** Returns the offset of the record that has superseded this one, or 0. */
  long getSuccessor(long offset) {
    return bytes.getLong(getIndex(offset + SUCCESSOR));
  }

  void setSuccessor(long offset, long successorOffset) {
    bytes.putLong(getIndex(offset + SUCCESSOR), successorOffset);
  }

  long getAccount(long offset) {
    return bytes.getLong(getIndex(offset + ACCOUNT));
  }

  long getClientHash(long offset) {
    return bytes.getLong(getIndex(offset + CLIENT_HASH));
  }

  /** Copies a record's fields to {@code input}. Returns false if it is no longer stored. */
  boolean tryReadFields(long offset, FieldCodec input) {
    int length = getLength(offset) - HEADER_BYTES;
    if (!isStored(offset)) {
      return false;
    }
    bytes.get(getIndex(offset) + HEADER_BYTES, input.rewind(length), 0, length);
    return isStored(offset);
  }

  /** Like {@link #tryReadFields}. */
  boolean tryReadEvent(long offset, FieldCodec input, OrderEvent event) {
    event.account = getAccount(offset);
    event.clientHash = getClientHash(offset);
    if (!tryReadFields(offset, input)) {
      return false;
    }
    event.decodeFields(input);
    return true;
  }

  /** Appends the fields that {@code output} has, and returns the record's offset. */
  long appendRecord(int kind, long account, long clientHash, FieldCodec output) throws IOException {
    int length = (HEADER_BYTES + output.getPosition() + KIND_MASK) & ~KIND_MASK;
    int remainingBytes = DATA_OFFSET + capacity - getIndex(end);
    if (length > remainingBytes) {
      claimRecord(remainingBytes, PADDING);
    }
    long offset = claimRecord(length, kind);
    int index = getIndex(offset);
    bytes.putLong(index + SUCCESSOR, 0).putLong(index + ACCOUNT, account);
    bytes.putLong(index + CLIENT_HASH, clientHash);
    bytes.put(index + HEADER_BYTES, output.getArray(), 0, output.getPosition());
    return offset;
  }

  /** Makes the next {@code byteCount} bytes writable, so that appending them cannot fail. */
  void allocateBytes(long byteCount) throws IOException {
    long endIndex = Math.min(getIndex(end) + byteCount, bytes.capacity());
    for (int start; (start = bytes.getInt(ALLOCATED_BYTES)) < endIndex; ) {
      int count = Math.min(ALLOCATION_BYTES, bytes.capacity() - start);
      if (!allocator.tryAllocate(start, count)) {
        throw new IOException("the file of order events cannot grow beyond " + start + " bytes");
      }
      bytes.putInt(ALLOCATED_BYTES, start + count);
    }
  }

  /** Shows the appended records to the readers, and to the next process. */
  void commitRecords() {
    VarHandle.storeStoreFence();
    bytes.putLong(TAIL, end);
    tail = end;
  }

  void removeFirstRecord() {
    moveHead(head + getLength(head));
  }

  /** Removes all records and positions. Every reader has then lost its offset. */
  void clear() {
    bytes.put(POSITIONS, new byte[DATA_OFFSET - POSITIONS]);
    end += Long.BYTES;
    moveHead(end);
    commitRecords();
  }

  /** Returns the first sequence number that was not applied, or one of the two constants. */
  long getNextSequence(int partition) {
    return bytes.getLong(POSITIONS + partition * POSITION_BYTES);
  }

  /** Returns {@link FeedReader#UNKNOWN_DIGEST} if a kill has interrupted {@link #setPosition}. */
  long getPreviousDigest(int partition) {
    int index = POSITIONS + partition * POSITION_BYTES;
    return bytes.getLong(index) == bytes.getLong(index + 2 * Long.BYTES)
        ? bytes.getLong(index + Long.BYTES)
        : FeedReader.UNKNOWN_DIGEST;
  }

  void setPosition(int partition, long nextSequence, long previousDigest) {
    int index = POSITIONS + partition * POSITION_BYTES;
    VarHandle.storeStoreFence();
    bytes.putLong(index, nextSequence);
    VarHandle.storeStoreFence();
    bytes.putLong(index + Long.BYTES, previousDigest);
    VarHandle.storeStoreFence();
    bytes.putLong(index + 2 * Long.BYTES, nextSequence);
  }

  private void moveHead(long offset) {
    bytes.putLong(HEAD, offset);
    head = offset;
    VarHandle.storeStoreFence();
  }

  private long claimRecord(int length, int kind) throws IOException {
    Invariants.check(length <= getFreeBytes(), "a record fits the ring", length, getFreeBytes());
    allocateBytes(length);
    long offset = end;
    bytes.putInt(getIndex(offset) + LENGTH_AND_KIND, length | kind);
    bytes.putInt(getIndex(offset) + OFFSET_CHECK, computeCheck(offset));
    end += length;
    return offset;
  }

  private int computeCheck(long offset) {
    return (int) OrderFilter.hashKey(offset ^ secret);
  }

  private int getIndex(long offset) {
    return DATA_OFFSET + Math.floorMod(offset, capacity);
  }
}
