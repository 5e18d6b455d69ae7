package dev.orderpipe.migration.stage;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import java.io.IOException;

/**
 * Applies a batch to a {@link LegacyStage}, and chains the digest of a release after each record.
 */
public final class LegacyBatches {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private LegacyBatches() {}

  /** {@code output} has the batch header. Leaves {@code input} on its last record. */
  public static long applyBatch(
      LegacyStage stage, BatchReader input, BatchWriter output, long previousDigest)
      throws IOException {
    long digest = previousDigest;
    while (input.next()) {
      if (input.isFirstInRun()) {
        output.beginRun(input);
      }
      int position = output.getLength();
      stage.applyRecord(input, output);
      digest = mixWord(digest, stage.getStateHash());
      for (; position < output.getLength(); position += Long.BYTES) {
        int length = Math.min(Long.BYTES, output.getLength() - position);
        digest = mixWord(digest, output.getBuffer().getPartialLong(position, length));
      }
    }
    return digest;
  }

  private static long mixWord(long digest, long word) {
    long product = (digest ^ word) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
