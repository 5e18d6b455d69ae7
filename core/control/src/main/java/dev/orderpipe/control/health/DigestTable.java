package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The recent digest samples of one epoch, in a direct-mapped table in which the higher index wins.
 * Digests are chained, so a divergence that an evicted row would have shown appears in later rows.
 */
final class DigestTable {
  /** A prime, because replicas sample at multiples of powers of two. */
  private static final int ROW_COUNT = 1021;

  /** Consumes a result on the state that {@code node} had under {@code stateNonce}. */
  interface ResultHandler {
    void onResult(NodeId node, int stateNonce, long index, DigestResult result);
  }

  private final @Nullable DigestRow[] rows = new DigestRow[ROW_COUNT];
  private final ResultHandler handler;

  DigestTable(ResultHandler handler) {
    this.handler = handler;
  }

  void addSample(NodeId node, int stateNonce, long index, long inputDigest, long outputDigest) {
    int position = Math.floorMod(index, ROW_COUNT);
    DigestRow row = rows[position];
    if (row == null) {
      row = new DigestRow();
      rows[position] = row;
    }
    if (row.getIndex() < index) {
      row.reset(index);
    }
    if (row.getIndex() == index && row.putSample(node, stateNonce, inputDigest, outputDigest)) {
      row.compareSamples(handler);
    }
  }

  void clear() {
    Arrays.fill(rows, null);
  }
}
