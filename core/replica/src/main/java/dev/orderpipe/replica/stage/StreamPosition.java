package dev.orderpipe.replica.stage;

/**
 * The position of a stage after a batch.
 *
 * @param index the batch's index
 * @param sequence the sequence number of its last record
 * @param inputDigest the digest of the consumed stream through it
 * @param stageDigest the stage's per-request digest after its last record
 * @param outputDigest the digest of the emitted stream through it
 */
public record StreamPosition(
    long index, long sequence, long inputDigest, long stageDigest, long outputDigest) {
  /** The position before the first batch. */
  public static final StreamPosition INITIAL = new StreamPosition(0, 0, 0, 0, 0);
}
