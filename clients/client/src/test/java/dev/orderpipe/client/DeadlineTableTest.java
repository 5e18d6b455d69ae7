package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlineTableTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 250})
  void findsTheEarliestPartition(int partitionCount) {
    SplittableRandom random = new SplittableRandom(1);
    DeadlineTable table = new DeadlineTable(partitionCount);
    long[] deadlinesNs = new long[partitionCount];
    for (int step = 0; step < 5000; step++) {
      int partition = random.nextInt(partitionCount);
      deadlinesNs[partition] = random.nextLong(1000);
      table.setDeadline(partition, deadlinesNs[partition]);

      assertThat(table.getEarliestDeadlineNs())
          .isEqualTo(Arrays.stream(deadlinesNs).min().orElseThrow())
          .isEqualTo(deadlinesNs[table.findEarliestPartition()]);
    }
  }
}
