package dev.orderpipe.workload.generator;

import java.util.random.RandomGenerator;

/** A SplitMix64 sequence with random access, so that no generated value has to be stored. */
record SeededHash(long seed) {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  SeededHash(RandomGenerator seeds) {
    this(seeds.nextLong());
  }

  /** Returns 64 random bits. Different indexes give different results. */
  long getBits(long index) {
    long bits = seed + index * GOLDEN_GAMMA;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Returns a uniform value in [0, {@code bound}). */
  int getInt(long index, int bound) {
    return (int) Math.unsignedMultiplyHigh(getBits(index), bound);
  }

  /** Returns a uniform value in [0, 1). */
  double getFraction(long index) {
    return (getBits(index) >>> 11) * 0x1p-53;
  }
}
