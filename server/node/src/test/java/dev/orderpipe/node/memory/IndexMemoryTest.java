package dev.orderpipe.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Measures the native memory of a real request index against the sizes that the budget assumes. */
class IndexMemoryTest {
  private static final int BATCH_SIZE = 4000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("order");
  private final SplittableRandom random = new SplittableRandom(1);
  private final LookupBatch batch = new LookupBatch();

  @Test
  void eachFurtherLargeTableTakesWhatTheBudgetAssumes() throws IOException {
    try (RequestIndex index =
        RequestIndex.load(
            process,
            new FileStore(simulation.createDisk()),
            StorageSettings.createDefault(/* indexMemoryCapBytes= */ 0),
            List.of())) {
      long firstTableBytes = fillTable(index, 1);
      long secondTableBytes = fillTable(index, 2) - firstTableBytes;

      assertThat(secondTableBytes)
          .isBetween(MemoryBudget.INDEX_TABLE_BYTES * 3 / 4, MemoryBudget.INDEX_TABLE_BYTES);
      // The permanent table has its address space from the start.
      assertThat(firstTableBytes + secondTableBytes)
          .isLessThanOrEqualTo(MemoryBudget.DATED_INDEX_BYTES + MemoryBudget.INDEX_TABLE_BYTES);
    }
  }

  /** Returns the bytes that the index has allocated afterwards. */
  private long fillTable(RequestIndex index, int tableId) throws IOException {
    for (int count = 0; count < 2_200_000; count += BATCH_SIZE) {
      while (!index.resolve(batch)) {
        simulation.runFor(Duration.ofMillis(10));
      }
      for (int i = 0; i < BATCH_SIZE; i++) {
        index.insertEntry(tableId, random.nextLong(), random.nextInt(), 1L + count + i, 0, 0);
      }
    }
    simulation.runFor(Duration.ofMinutes(1));
    return process.getMetrics().register("index_allocated_bytes").get();
  }
}
