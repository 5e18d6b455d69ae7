package dev.orderpipe.workload.latency;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionSeriesTest {
  private static final long MILLISECOND_NS = 1_000_000;

  @Test
  void writesMeasuredSecondsOfPartitionsWithDecisions(@TempDir Path directory) throws IOException {
    PartitionSeries series = new PartitionSeries(1);
    series.recordDecided(0, 999 * MILLISECOND_NS, 1500 * MILLISECOND_NS);
    series.recordDecided(2, 1000 * MILLISECOND_NS, 1002 * MILLISECOND_NS);
    series.recordDecided(2, 1999 * MILLISECOND_NS, 2005 * MILLISECOND_NS);
    series.recordDecided(0, 3000 * MILLISECOND_NS, 3001 * MILLISECOND_NS);
    Path file = directory.resolve("partitions.csv");

    series.writeTo(file);

    assertThat(Files.readAllLines(file))
        .containsExactly(
            "second,partition,decided,mean_us,max_us", "0,2,2,4000,6000", "2,0,1,1000,1000");
  }
}
