package dev.orderpipe.workload.latency;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The latency of decided requests by measured second and partition, to find a slow partition. */
public final class PartitionSeries {
  private static final long SECOND_NS = 1_000_000_000;

  private final int warmUpSeconds;

  /** Indexed by measured second, and then by partition. */
  private final List<List<Totals>> seconds = new ArrayList<>();

  private static final class Totals {
    long decidedCount;
    long sumNs;
    long maxNs;
  }

  PartitionSeries(int warmUpSeconds) {
    this.warmUpSeconds = warmUpSeconds;
  }

  /** Both times count from the start of the run, which includes the warm-up. */
  public void recordDecided(int partition, long sendTimeNs, long decisionTimeNs) {
    int second = (int) (sendTimeNs / SECOND_NS) - warmUpSeconds;
    if (second < 0) {
      return;
    }
    while (seconds.size() <= second) {
      seconds.add(new ArrayList<>());
    }
    List<Totals> partitions = seconds.get(second);
    while (partitions.size() <= partition) {
      partitions.add(new Totals());
    }
    Totals totals = partitions.get(partition);
    totals.decidedCount++;
    totals.sumNs += decisionTimeNs - sendTimeNs;
    totals.maxNs = Math.max(totals.maxNs, decisionTimeNs - sendTimeNs);
  }

  /** Writes one CSV row for each second in which a partition decided a request. */
  public void writeTo(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write("second,partition,decided,mean_us,max_us\n");
      for (int second = 0; second < seconds.size(); second++) {
        List<Totals> partitions = seconds.get(second);
        for (int partition = 0; partition < partitions.size(); partition++) {
          Totals totals = partitions.get(partition);
          if (totals.decidedCount > 0) {
            writer.write(second + "," + partition + "," + totals.decidedCount + ",");
            writer.write(
                totals.sumNs / totals.decidedCount / 1000 + "," + totals.maxNs / 1000 + "\n");
          }
        }
      }
    }
  }
}
