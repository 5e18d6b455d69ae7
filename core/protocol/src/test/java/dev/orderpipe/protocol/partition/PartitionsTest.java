package dev.orderpipe.protocol.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionsTest {
  /** A change of these values would make stored state unusable. */
  @ParameterizedTest
  @CsvSource({
    "1, 2, 1",
    "2, 2, 0",
    "3, 4, 3",
    "1000, 4, 3",
    "1, 16, 12",
    "2, 16, 3",
    "1000000, 16, 5"
  })
  void keepsStoredAssignment(long account, int partitionCount, int expected) {
    assertThat(Partitions.getPartition(account, partitionCount)).isEqualTo(expected);
  }

  @Property(seed = "1")
  void returnsExistingPartition(
      @ForAll long account, @ForAll @IntRange(min = 1, max = 64) int partitionCount) {
    assertThat(Partitions.getPartition(account, partitionCount)).isBetween(0, partitionCount - 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 4, 1000, 1L << 32})
  void distributesPatternedAccountsEvenly(long stride) {
    int[] accountCounts = new int[4];
    for (int i = 1; i <= 40_000; i++) {
      accountCounts[Partitions.getPartition(i * stride, accountCounts.length)]++;
    }

    assertThat(Arrays.stream(accountCounts))
        .allSatisfy(count -> assertThat(count).isBetween(9500, 10_500));
  }
}
