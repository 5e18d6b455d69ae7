package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripesTest {
  private static final long LARGE_SIZE = 2_000_000_000;

  @Test
  void largeTablesWithFewChangesWriteOneStripe() {
    Stripes stripes = Stripes.selectStripes(6, 7, /* changedSize= */ 1000, LARGE_SIZE);

    assertThat(IntStream.range(0, Stripes.COUNT).filter(stripes::containsSegment))
        .containsExactly(7);
  }

  @Test
  void everyStripeIsDueWithinTheLongestChainDespiteSkippedCheckpoints() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      Stripes covered = new Stripes();
      long first = random.nextInt(1000);
      for (long previous = first; previous < first + Stripes.COUNT; ) {
        long number = previous + (random.nextInt(8) == 0 ? 3 : 1);
        long changedSize = LARGE_SIZE >> random.nextInt(6, 20);
        covered.addAll(Stripes.selectStripes(previous, number, changedSize, LARGE_SIZE));
        previous = number;
      }
      assertThat(covered.containsAll()).isTrue();
    }
  }
}
