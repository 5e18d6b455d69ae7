package dev.orderpipe.consensus.state;

import java.util.random.RandomGenerator;

/**
 * Creates and compares incarnations. From the highest bits, an incarnation is: handshake count,
 * restart count, tag. A reverted member repeats a restart count, but with another tag.
 */
public final class Incarnations {
  static final int TAG_BITS = 16;

  private static final long TAG_MASK = (1L << TAG_BITS) - 1;
  private static final int HANDSHAKE_SHIFT = 42;

  private Incarnations() {}

  /** The random restart count distinguishes this handshake from an interrupted one. */
  public static long createAfterHandshake(long highestIncarnation, RandomGenerator random) {
    long handshakeCount = (highestIncarnation >>> HANDSHAKE_SHIFT) + 1;
    long restartCount = random.nextLong(1L << (HANDSHAKE_SHIFT - TAG_BITS));
    return (handshakeCount << HANDSHAKE_SHIFT) | (restartCount << TAG_BITS);
  }

  /**
   * Takes the tag from {@code epochMicros}, because a memory snapshot reverts a random generator.
   */
  public static long createAfterRestart(long previousIncarnation, long epochMicros) {
    return (((previousIncarnation >>> TAG_BITS) + 1) << TAG_BITS) | (epochMicros & TAG_MASK);
  }

  /** Returns whether {@code knownIncarnation} is later, or differs only in its tag. */
  public static boolean isSuperseded(long incarnation, long knownIncarnation) {
    return incarnation != knownIncarnation
        && (incarnation >>> TAG_BITS) <= (knownIncarnation >>> TAG_BITS);
  }
}
