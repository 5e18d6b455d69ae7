package dev.orderpipe.feed.decisions;

import dev.orderpipe.feed.message.ChunkHeaderDecoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteQueues;
import java.util.Arrays;

/** The unconfirmed decisions of consecutive batches from one reply replica. */
public final class DecisionQueue {
  static final int CAPACITY_BYTES = 256 << 10;

  /** A batch is the length of its decisions, the digest and the decisions. */
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private final Buffer buffer = new Buffer(0);
  private long firstIndex;
  private long nextKey;
  private int startOffset;
  private int endOffset;

  /** The length of the batch at the end whose last chunk has not arrived, or 0. */
  private int incompleteBytes;

  DecisionQueue() {}

  public Buffer getBuffer() {
    return buffer;
  }

  /** Returns where the first batch's decisions start, encoded by {@code DecisionCodec}. */
  public int getDecisionOffset() {
    return startOffset + HEADER_BYTES;
  }

  public int getDecisionBytes() {
    return buffer.getInt(startOffset);
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getNextKey() {
    return nextKey;
  }

  int getFreeBytes() {
    return CAPACITY_BYTES - (endOffset - startOffset);
  }

  /** Empties the queue, which then expects the batch at {@code index}. */
  void restartAt(long index) {
    firstIndex = index;
    nextKey = ChunkKeys.getFirstKey(index);
    startOffset = 0;
    endOffset = 0;
    incompleteBytes = 0;
  }

  /** Moves to the next batch, whether or not the first one has arrived. */
  void skipBatch() {
    if (hasBatch()) {
      startOffset = getBatchEnd();
      firstIndex++;
    } else {
      restartAt(firstIndex + 1);
    }
  }

  /** Appends the chunk with the key {@link #getNextKey}, unless the queue is full. */
  void offerChunk(ChunkHeaderDecoder chunk) {
    int addedBytes = chunk.decisionBytes() + (incompleteBytes == 0 ? HEADER_BYTES : 0);
    if (addedBytes > getFreeBytes()) {
      return;
    }
    if (endOffset + addedBytes > buffer.capacity()) {
      ByteQueues.compactBuffer(buffer, startOffset, endOffset - startOffset, addedBytes);
      endOffset -= startOffset;
      startOffset = 0;
    }
    endOffset += addedBytes;
    incompleteBytes += addedBytes;
    int batchOffset = endOffset - incompleteBytes;
    buffer.putInt(batchOffset, incompleteBytes - HEADER_BYTES);
    buffer.putLong(batchOffset + Integer.BYTES, chunk.digest());
    buffer.putBytes(
        endOffset - chunk.decisionBytes(), chunk.buffer(), chunk.limit(), chunk.decisionBytes());
    nextKey = ChunkKeys.getNextKey(nextKey, chunk);
    if (chunk.endsBatch() != 0) {
      incompleteBytes = 0;
    }
  }

  /** Returns whether both queues start with a batch, with equal digests and decisions. */
  boolean hasSameBatch(DecisionQueue other) {
    return hasBatch()
        && other.hasBatch()
        && Arrays.equals(
            buffer.byteArray(),
            startOffset,
            getBatchEnd(),
            other.buffer.byteArray(),
            other.startOffset,
            other.getBatchEnd());
  }

  private boolean hasBatch() {
    return ChunkKeys.getIndex(nextKey) > firstIndex;
  }

  private int getBatchEnd() {
    return getDecisionOffset() + getDecisionBytes();
  }
}
