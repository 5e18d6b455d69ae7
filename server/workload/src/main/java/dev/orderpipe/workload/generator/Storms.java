package dev.orderpipe.workload.generator;

/**
 * Requests of one kind that are deferred to the end of each cycle, where they follow each other
 * without other traffic.
 *
 * @param percent their share of all requests
 * @param cycleLength in requests; a multiple of 100
 */
public record Storms(Kind kind, int percent, int cycleLength) {
  public static final Storms NONE = new Storms(Kind.CANCELS, 0, KeySpace.BLOCK_SIZE);

  /** What a storm consists of. */
  public enum Kind {
    /** Cancels of the previous cycle's orders, oldest first. */
    CANCELS,
    /** All gateways reconnect at once, and then send retries. */
    RECONNECTS
  }

  public Storms {
    if (percent < 0 || cycleLength < 1 || cycleLength % KeySpace.BLOCK_SIZE != 0) {
      throw new IllegalArgumentException(
          "percent=%d must not be negative, and cycleLength=%d must be a positive multiple of 100"
              .formatted(percent, cycleLength));
    }
  }

  /** Returns the first request number after {@code number} that all gateways reconnect before. */
  public long findNextReconnect(long number) {
    return kind == Kind.RECONNECTS
        ? getStartOffset()
            + (Math.floorDiv(number - getStartOffset(), cycleLength) + 1) * cycleLength
        : Long.MAX_VALUE;
  }

  /** Returns the number of a cycle's requests that precede its storm. */
  int getStartOffset() {
    return getBlockCount() * (KeySpace.BLOCK_SIZE - percent);
  }

  int getBlockCount() {
    return cycleLength / KeySpace.BLOCK_SIZE;
  }
}
