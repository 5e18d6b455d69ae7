package dev.orderpipe.workload.generator;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** Maps random bits to a weighted index with one memory access, by Vose's alias method. */
final class WeightedSampler {
  private static final long LOW_BITS = 0xffff_ffffL;

  private final double[] probabilities;

  /** Per index: the threshold for keeping it in the high half, and its alias in the low half. */
  private final long[] columns;

  WeightedSampler(double[] weights) {
    double totalWeight = Arrays.stream(weights).sum();
    probabilities = Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
    columns = new long[weights.length];
    double[] heights = new double[weights.length];
    IntArrayList underfull = new IntArrayList();
    IntArrayList overfull = new IntArrayList();
    for (int index = 0; index < weights.length; index++) {
      columns[index] = index;
      heights[index] = probabilities[index] * weights.length;
      (heights[index] < 1 ? underfull : overfull).pushInt(index);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int index = underfull.popInt();
      int alias = overfull.popInt();
      columns[index] = ((long) (heights[index] * 0x1p32) << 32) | alias;
      heights[alias] -= 1 - heights[index];
      (heights[alias] < 1 ? underfull : overfull).pushInt(alias);
    }
  }

  int sampleIndex(long randomBits) {
    int index = (int) (((randomBits >>> 32) * columns.length) >>> 32);
    long column = columns[index];
    // Selects without a branch, which would be unpredictable.
    int keepMask = (int) (((randomBits & LOW_BITS) - (column >>> 32)) >> 63);
    return (index & keepMask) | ((int) column & ~keepMask);
  }

  double getProbability(int index) {
    return probabilities[index];
  }
}
