package dev.orderpipe.workload.check;

import java.util.SplittableRandom;

/** A bounded, uniform reservoir sample of the refused requests of a history. */
public final class RefusalSample {
  private static final int MAX_SIZE = 50_000;

  private final SplittableRandom random;
  private final long[] numbers;
  private long refusedCount;

  RefusalSample(long seed, long requestCount) {
    random = new SplittableRandom(seed);
    numbers = new long[(int) Math.min(MAX_SIZE, requestCount)];
  }

  void addRefusal(long number) {
    long index = refusedCount < numbers.length ? refusedCount : random.nextLong(refusedCount + 1);
    refusedCount++;
    if (index < numbers.length) {
      numbers[(int) index] = number;
    }
  }

  public int size() {
    return (int) Math.min(refusedCount, numbers.length);
  }

  public long getNumber(int index) {
    return numbers[index];
  }
}
