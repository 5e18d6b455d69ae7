package dev.orderpipe.sequencer.stream;

/** The most payload bytes and batches that may be ahead of a stage's second-fastest replica. */
public record WindowSize(long bytes, int batches) {
  public WindowSize {
    if (bytes < 1 || batches < 1) {
      throw new IllegalArgumentException(
          "bytes " + bytes + " and batches " + batches + " must be positive");
    }
  }

  /** Returns a fraction of this size, rounded up. */
  public WindowSize divideBy(int divisor) {
    return new WindowSize(Math.ceilDiv(bytes, divisor), Math.ceilDiv(batches, divisor));
  }
}
