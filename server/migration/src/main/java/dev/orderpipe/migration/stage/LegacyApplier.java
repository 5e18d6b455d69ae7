package dev.orderpipe.migration.stage;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.stage.StreamPosition;
import java.io.IOException;

/** Applies batches to a {@link LegacyStage}, and chains the digests as a release did. */
public final class LegacyApplier {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final BatchWriter legacyOutput = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final BatchReader records = new BatchReader();
  private final LegacyStage stage;

  public LegacyApplier(LegacyStage stage) {
    this.stage = stage;
  }

  /** Implements {@link StateMachine#applyLegacyBatch}. */
  public StreamPosition applyBatch(BatchReader input, BatchWriter output, StreamPosition previous)
      throws IOException {
    legacyOutput.beginBatch(
        input.getFormatVersion(), input.getFirstSequence(), input.getTimestampMicros());
    long digest = previous.stageDigest();
    while (input.next()) {
      if (input.isFirstInRun()) {
        legacyOutput.beginRun(input);
      }
      int offset = legacyOutput.getLength();
      stage.applyRecord(input, legacyOutput);
      digest = mixOutput(mixWord(digest, stage.getStateHash()), offset);
    }
    emitRecords(output);
    long index = previous.index() + 1;
    long inputDigest = input.getStreamDigest();
    long outputDigest =
        BatchDigest.chain(
            previous.outputDigest(),
            index,
            inputDigest,
            digest,
            legacyOutput.getBuffer(),
            0,
            legacyOutput.getLength());
    return new StreamPosition(index, input.getSequence(), inputDigest, digest, outputDigest);
  }

  private void emitRecords(BatchWriter output) {
    records.wrap(legacyOutput.getBuffer(), 0, legacyOutput.getLength());
    while (records.next()) {
      if (records.isFirstInRun()) {
        output.beginRun(records);
      }
      stage.emitRecord(records, output);
    }
  }

  private long mixOutput(long previousDigest, int startOffset) {
    long digest = previousDigest;
    for (int offset = startOffset; offset < legacyOutput.getLength(); offset += Long.BYTES) {
      int length = Math.min(Long.BYTES, legacyOutput.getLength() - offset);
      digest = mixWord(digest, legacyOutput.getBuffer().getPartialLong(offset, length));
    }
    return digest;
  }

  private static long mixWord(long digest, long word) {
    long product = (digest ^ word) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
