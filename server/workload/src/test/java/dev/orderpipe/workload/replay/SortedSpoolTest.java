package dev.orderpipe.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedSpoolTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "100000, 1", "100000, 500"})
  void sortsStablyAcrossChunks(int recordCount, int keyCount) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    int[] keys = random.ints(recordCount, 0, keyCount).toArray();
    List<Integer> indexes = new ArrayList<>();
    try (SortedSpool spool = new SortedSpool()) {
      for (int index = 0; index < recordCount; index++) {
        int length = random.nextInt(Integer.BYTES, SortedSpool.MAX_RECORD_BYTES + 1);
        spool.appendRecord(keys[index], ByteBuffer.allocate(length).putInt(0, index));
      }
      SpoolReader reader = spool.openReader();
      while (reader.hasNext()) {
        indexes.add(reader.readNext().getInt());
      }
    }

    assertThat(indexes)
        .isEqualTo(
            IntStream.range(0, recordCount)
                .boxed()
                .sorted(Comparator.comparingInt(index -> keys[index]))
                .toList());
  }
}
