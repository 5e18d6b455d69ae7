package dev.orderpipe.feed.decisions;

import dev.orderpipe.feed.message.ChunkHeaderDecoder;
import dev.orderpipe.feed.message.DecisionRequestEncoder;
import dev.orderpipe.feed.message.DecisionsDecoder;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import java.util.concurrent.TimeUnit;

/** A sequencer's stream of decisions from one reply replica, with its flow control and repair. */
final class DecisionSource {
  /** Bounds a burst, which shares the socket buffer with the sequencer's requests. */
  static final int MAX_CREDIT_BYTES = 48 << 10;

  private static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long BUSY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long IDLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(700);
  private static final int CHUNK_HEADER_BYTES = ChunkHeaderDecoder.BLOCK_LENGTH;

  private final DecisionRequestEncoder request = new DecisionRequestEncoder();
  private final ChunkHeaderDecoder chunk = new ChunkHeaderDecoder();
  private final DecisionQueue queue = new DecisionQueue();

  private final Outbox outbox;

  private long stateNonce;
  private long firstIndex;
  private long releasedIndex;
  private long silenceDeadlineNs;
  private long requestNs = -IDLE_INTERVAL_NS;
  private int creditBytes;
  private boolean hasGap;
  private boolean isHalfFull;
  private int requestedDeferralMs = DecisionSender.MAX_DEFERRAL_MS;

  DecisionSource(Outbox outbox) {
    this.outbox = outbox;
  }

  DecisionQueue getQueue() {
    return queue;
  }

  boolean isResponsive(long nowNs) {
    return nowNs < silenceDeadlineNs;
  }

  /** Returns the oldest batch that the replica can still send. */
  long getFirstIndex() {
    return firstIndex;
  }

  long getReleasedIndex() {
    return releasedIndex;
  }

  boolean isHalfFull(long nowNs) {
    return isHalfFull && isResponsive(nowNs);
  }

  /** Takes a message whose chunks end at {@code endOffset}. */
  void onDecisions(DecisionsDecoder message, int endOffset, long nowNs) {
    if (message.stateNonce() != stateNonce) {
      // The earlier state may have been discarded because its decisions were wrong.
      stateNonce = message.stateNonce();

      queue.restartAt(queue.getFirstIndex());
    }
    firstIndex = message.firstIndex();
    releasedIndex = message.releasedIndex();
    isHalfFull = message.halfFull() != 0;
    silenceDeadlineNs = nowNs + SILENCE_TIMEOUT_NS;
    creditBytes -= endOffset - message.limit();

    long key = message.chunkKey();
    for (int offset = message.limit(); offset + CHUNK_HEADER_BYTES <= endOffset; ) {
      chunk.wrap(message.buffer(), offset, CHUNK_HEADER_BYTES, ChunkHeaderDecoder.SCHEMA_VERSION);
      offset = chunk.limit() + chunk.decisionBytes();
      if (key == queue.getNextKey() && offset <= endOffset) {
        queue.offerChunk(chunk);
      }
      key = ChunkKeys.getNextKey(key, chunk);
    }
    hasGap = key > queue.getNextKey();
  }

  /** {@code isBusy} tells whether the sequencer has committed batches that lack decisions. */
  long getRequestDeadlineNs(boolean isBusy, int deferralMs) {
    if (deferralMs != requestedDeferralMs) {
      return requestNs;
    } else if (computeCredit() == MAX_CREDIT_BYTES && hasGap) {
      return requestNs + RESEND_INTERVAL_NS;
    } else if (computeCredit() == MAX_CREDIT_BYTES && creditBytes < MAX_CREDIT_BYTES / 2) {
      return requestNs;
    }
    return requestNs + (isBusy ? BUSY_INTERVAL_NS : IDLE_INTERVAL_NS);
  }

  void sendRequest(int deferralMs, long durableIndex, long nowNs) {
    creditBytes = computeCredit();
    int offset = outbox.claim(MessageType.DECISION_REQUEST, DecisionRequestEncoder.BLOCK_LENGTH);
    request
        .wrap(outbox.getBuffer(), offset)
        .chunkKey(queue.getNextKey())
        .creditBytes(creditBytes)
        .durableIndex(durableIndex)
        .resend(Flags.encode(hasGap))
        .deferralMs((byte) deferralMs);
    requestNs = nowNs;
    requestedDeferralMs = deferralMs;
    hasGap = false;
  }

  /** Leaves room for the chunks that are in flight under the previous credit. */
  private int computeCredit() {
    boolean canContinue = firstIndex <= ChunkKeys.getIndex(queue.getNextKey());
    return canContinue && queue.getFreeBytes() >= 2 * MAX_CREDIT_BYTES ? MAX_CREDIT_BYTES : 0;
  }
}
