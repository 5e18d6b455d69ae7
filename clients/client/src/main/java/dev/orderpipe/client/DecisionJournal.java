package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/** One session's received decisions that the standby site may lack, with their requests. */
final class DecisionJournal {
  static final long NO_STANDBY = -1;

  private static final int CHUNK_BYTES = 8 << 10;

  /** Over all partitions of a gateway: about 1,400,000 decisions of the standard traffic. */
  private static final int MAX_BYTES = 64 << 20;

  private static final int MIN_CHUNK_COUNT = 16;
  private static final int HEADER_BYTES = Long.BYTES + 1;

  /** Each entry is a sequence number, a reason's code, and a record. */
  private static final class Chunk {
    final Buffer entries = new Buffer(CHUNK_BYTES);
    int length;
    long maxSequence;
  }

  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();

  private final LongSupplier standbySequence;
  private final int maxChunkCount;

  /** The highest sequence number of a received decision that no chunk holds. */
  private long omittedSequence;

  /**
   * {@code standbySequence} is {@link #NO_STANDBY}, or a sequence number through which the standby
   * has the log.
   */
  DecisionJournal(LongSupplier standbySequence, int partitionCount) {
    this.standbySequence = standbySequence;
    maxChunkCount = Math.max(MIN_CHUNK_COUNT, MAX_BYTES / CHUNK_BYTES / partitionCount);
  }

  void addDecision(long sequence, Reason reason, Buffer records, int offset) {
    if (standbySequence.getAsLong() == NO_STANDBY) {
      omittedSequence = Math.max(omittedSequence, sequence);
      return;
    }
    int length = BatchLayout.getRecordLength(records, offset);
    Chunk chunk = chunks.peekLast();
    if (chunk == null || chunk.length + HEADER_BYTES + length > CHUNK_BYTES) {
      chunk = appendChunk();
    }
    chunk.entries.putLong(chunk.length, sequence);
    chunk.entries.putByte(chunk.length + Long.BYTES, reason.code());
    chunk.entries.putBytes(chunk.length + HEADER_BYTES, records, offset, length);
    chunk.length += HEADER_BYTES + length;
    chunk.maxSequence = Math.max(chunk.maxSequence, sequence);
  }

  /** Empties this journal, and returns what the timeline with {@code timelineId} lacks of it. */
  DataLoss takeLoss(int partition, long timelineId, long forkSequence) {
    List<LostDecision> decisions = new ArrayList<>();
    for (Chunk chunk : chunks) {
      for (int offset = 0, length; offset < chunk.length; offset += HEADER_BYTES + length) {
        length = BatchLayout.getRecordLength(chunk.entries, offset + HEADER_BYTES);
        long sequence = chunk.entries.getLong(offset);
        if (sequence > forkSequence && isRecorded(chunk.entries, offset + HEADER_BYTES)) {

          Reason reason =
              Objects.requireNonNull(Reason.fromCode(chunk.entries.getByte(offset + Long.BYTES)));
          decisions.add(new LostDecision(sequence, reason, chunk.entries, offset + HEADER_BYTES));
        }
      }
    }
    boolean isComplete = omittedSequence <= forkSequence;
    chunks.clear();
    omittedSequence = 0;
    return new DataLoss(partition, timelineId, forkSequence, decisions, isComplete);
  }

  private static boolean isRecorded(Buffer records, int offset) {
    RecordType type = RecordType.fromCode(BatchLayout.getRecordType(records, offset));
    return type.hasRequestId()
        && type != RecordType.DECISION_QUERY
        && type != RecordType.ORDER_STATUS_QUERY;
  }

  /** Reuses the oldest chunk if the standby has its decisions, or if the journal is full. */
  private Chunk appendChunk() {
    Chunk chunk = chunks.peekFirst();
    if (chunk != null
        && (chunk.maxSequence <= standbySequence.getAsLong() || chunks.size() == maxChunkCount)) {
      omittedSequence = Math.max(omittedSequence, chunks.removeFirst().maxSequence);
      chunk.length = 0;
      chunk.maxSequence = 0;
    } else {
      chunk = new Chunk();
    }
    chunks.addLast(chunk);
    return chunk;
  }
}
