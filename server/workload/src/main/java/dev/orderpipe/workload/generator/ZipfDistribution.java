package dev.orderpipe.workload.generator;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A Zipf distribution whose ranks are scattered over a range. Ranks within 3% of each other share a
 * bucket and a probability, so that the tables fit the first-level cache for a range of any size.
 */
final class ZipfDistribution {
  private static final int BUCKET_GROWTH_DIVISOR = 32;

  private final Range range;

  /** The first rank of each bucket, counted from 0, and finally the number of ranks. */
  private final int[] firstRanks;

  private final WeightedSampler buckets;

  // A rank's position in the range is (rank * stride + offset) modulo its size.
  private final long stride;
  private final long inverseStride;
  private final int offset;

  /** The first rank gets {@code hotShare} of the probability, and its Zipf share of the rest. */
  ZipfDistribution(Range range, double exponent, double hotShare, RandomGenerator random) {
    this.range = range;
    int count = range.getCount();
    IntStream starts =
        IntStream.iterate(0, rank -> rank < count, rank -> rank + 1 + rank / BUCKET_GROWTH_DIVISOR);
    firstRanks = IntStream.concat(starts, IntStream.of(count)).toArray();
    buckets = new WeightedSampler(computeWeights(firstRanks, exponent, hotShare));
    BigInteger prime = BigInteger.valueOf(random.nextLong(count, 1L << 31)).nextProbablePrime();
    stride = prime.longValue() % count;
    inverseStride = prime.modInverse(BigInteger.valueOf(count)).longValue();
    offset = random.nextInt(count);
  }

  int sampleValue(long randomBits) {
    int bucket = buckets.sampleIndex(randomBits);
    int rank = firstRanks[bucket] + new SeededHash(randomBits).getInt(0, getBucketSize(bucket));
    return range.first() + (int) ((rank * stride + offset) % range.getCount());
  }

  double getProbability(int value) {
    int rank = Math.floorMod((value - range.first() - offset) * inverseStride, range.getCount());
    int index = Arrays.binarySearch(firstRanks, rank);
    int bucket = index >= 0 ? index : -index - 2;
    return buckets.getProbability(bucket) / getBucketSize(bucket);
  }

  private int getBucketSize(int bucket) {
    return firstRanks[bucket + 1] - firstRanks[bucket];
  }

  private static double[] computeWeights(int[] firstRanks, double exponent, double hotShare) {
    double[] weights = new double[firstRanks.length - 1];
    for (int bucket = 0; bucket < weights.length; bucket++) {
      int size = firstRanks[bucket + 1] - firstRanks[bucket];
      weights[bucket] = size * StrictMath.pow(firstRanks[bucket] + (size + 1) / 2.0, -exponent);
    }
    double scale = (1 - hotShare) / Arrays.stream(weights).sum();
    Arrays.setAll(weights, bucket -> weights[bucket] * scale + (bucket == 0 ? hotShare : 0));
    return weights;
  }
}
