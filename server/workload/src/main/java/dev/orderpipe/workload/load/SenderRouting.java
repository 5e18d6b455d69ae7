package dev.orderpipe.workload.load;

import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells each sender thread which requests belong to its gateways. The senders alternately evaluate
 * a chunk of requests ahead of time, and publish one bit mask per sender. A sender that finds no
 * mask evaluates the chunk itself, so none waits for another.
 */
final class SenderRouting {
  /** The remaining bits of a mask's word identify the chunk's pass through the ring. */
  private static final int CHUNK_SIZE = 48;

  private static final long MASK_BITS = (1L << CHUNK_SIZE) - 1;
  private static final int RING_CHUNKS = 1 << 14;
  private static final int LOOKAHEAD_CHUNKS = RING_CHUNKS / 16;

  /** The requests of one sender. Belongs to its thread. */
  final class Cursor {
    private final GeneratedRequest request = new GeneratedRequest(workload);
    private final long[] masks = new long[senderCount];
    private final int senderIndex;
    private long chunk = -1;
    private long remainingMask;

    private Cursor(int senderIndex) {
      this.senderIndex = senderIndex;
    }

    int getSenderCount() {
      return senderCount;
    }

    /** Returns the sender's next request number if it is below {@code endNumber}, or else -1. */
    long pollNumber(long endNumber) {
      while (remainingMask == 0) {
        if ((chunk + 1) * CHUNK_SIZE >= endNumber) {
          return -1;
        }
        remainingMask = loadMask(++chunk);
      }
      long number = chunk * CHUNK_SIZE + Long.numberOfTrailingZeros(remainingMask);
      if (number >= endNumber) {
        return -1;
      }
      remainingMask &= remainingMask - 1;
      return number;
    }

    private long loadMask(long dueChunk) {
      if (senderCount == 1) {
        return MASK_BITS;
      }
      if (dueChunk % senderCount == senderIndex) {
        publishChunk(dueChunk + LOOKAHEAD_CHUNKS);
      }
      long word = words.getOpaque(getFirstIndex(dueChunk) + senderIndex);
      if ((word & ~MASK_BITS) == getTag(dueChunk)) {
        return word & MASK_BITS;
      }
      evaluateChunk(dueChunk);
      return masks[senderIndex];
    }

    private void publishChunk(long laterChunk) {
      evaluateChunk(laterChunk);
      for (int index = 0; index < senderCount; index++) {
        words.setOpaque(getFirstIndex(laterChunk) + index, getTag(laterChunk) | masks[index]);
      }
    }

    private void evaluateChunk(long evaluatedChunk) {
      Arrays.fill(masks, 0);
      for (int offset = 0; offset < CHUNK_SIZE; offset++) {
        int gatewayId = request.moveTo(evaluatedChunk * CHUNK_SIZE + offset).getGatewayId();
        masks[senderIndexesByGatewayId[gatewayId]] |= 1L << offset;
      }
    }
  }

  private final Workload workload;
  private final int senderCount;
  private final int[] senderIndexesByGatewayId;
  private final AtomicLongArray words;

  /** {@code gatewayIdsBySender} divides the gateways of {@code workload}. */
  SenderRouting(Workload workload, List<int[]> gatewayIdsBySender) {
    this.workload = workload;
    senderCount = gatewayIdsBySender.size();
    senderIndexesByGatewayId = new int[workload.getGateways().last() + 1];
    for (int index = 0; index < senderCount; index++) {
      for (int gatewayId : gatewayIdsBySender.get(index)) {
        senderIndexesByGatewayId[gatewayId] = index;
      }
    }
    words = new AtomicLongArray(RING_CHUNKS * senderCount);
  }

  /** Returns the cursor of a run with a single sender. */
  static Cursor createOnlyCursor(Workload workload) {
    return new SenderRouting(workload, List.of(new int[0])).createCursor(0);
  }

  Cursor createCursor(int senderIndex) {
    return new Cursor(senderIndex);
  }

  private int getFirstIndex(long chunk) {
    return (int) (chunk % RING_CHUNKS) * senderCount;
  }

  /** The sign bit distinguishes a tag from an unwritten word. */
  private static long getTag(long chunk) {
    return Long.MIN_VALUE | ((chunk / RING_CHUNKS) << CHUNK_SIZE);
  }
}
