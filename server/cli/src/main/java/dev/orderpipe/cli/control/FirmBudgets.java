package dev.orderpipe.cli.control;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Divides the firm's exposure limit among the partitions, so that the sum never exceeds it. */
final class FirmBudgets {
  /** One partition's logged budget, which is negative if it has none, and its exposure. */
  record Usage(long budget, long exposure) {}

  private FirmBudgets() {}

  /**
   * Gives each partition its exposure and an equal share of the rest. If there is no rest, the
   * shares follow the exposures.
   *
   * @param partitionCounts includes the splits before the last result of the other two arguments
   * @param budgetWriter takes a partition and its budget, and returns once that has taken effect
   */
  static void divideLimit(
      long limit,
      IntSupplier partitionCounts,
      IntFunction<Usage> usageReader,
      BiConsumer<Integer, Long> budgetWriter) {
    // A child that has forked before its parent's new budget still has a part of the old one.
    for (int partitionCount = 0; partitionCount < partitionCounts.getAsInt(); ) {
      partitionCount = partitionCounts.getAsInt();
      if (partitionCount == 1) {
        budgetWriter.accept(0, limit);
      } else {
        divideAmong(limit, partitionCount, usageReader, budgetWriter);
      }
    }
  }

  private static void divideAmong(
      long limit,
      int partitionCount,
      IntFunction<Usage> usageReader,
      BiConsumer<Integer, Long> budgetWriter) {
    // Only a partition with a control of the firm reports its exposure.
    for (int partition = 0; partition < partitionCount; partition++) {
      if (usageReader.apply(partition).budget() < 0) {
        budgetWriter.accept(partition, limit);
      }
    }
    List<Usage> usages = IntStream.range(0, partitionCount).mapToObj(usageReader).toList();
    long[] budgets = computeBudgets(limit, usages);
    for (int direction : new int[] {-1, 1}) {
      for (int partition = 0; partition < partitionCount; partition++) {
        if (Long.compare(budgets[partition], usages.get(partition).budget()) == direction) {
          budgetWriter.accept(partition, budgets[partition]);
        }
      }
    }
  }

  private static long[] computeBudgets(long limit, List<Usage> usages) {
    BigInteger wholeLimit = BigInteger.valueOf(limit);
    List<BigInteger> exposures =
        usages.stream().map(usage -> BigInteger.valueOf(usage.exposure())).toList();
    BigInteger total = exposures.stream().reduce(BigInteger.ZERO, BigInteger::add);
    long[] budgets =
        exposures.stream()
            .mapToLong(
                exposure ->
                    total.compareTo(wholeLimit) > 0
                        ? exposure.multiply(wholeLimit).divide(total).longValueExact()
                        : exposure.longValue() + (limit - total.longValue()) / usages.size())
            .toArray();
    budgets[0] += limit - Arrays.stream(budgets).sum();
    return budgets;
  }
}
