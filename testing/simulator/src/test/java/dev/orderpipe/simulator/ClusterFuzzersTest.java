package dev.orderpipe.simulator;

import dev.orderpipe.simulatedio.FuzzInput;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the fuzz targets on seeded input. They throw at the first violation. */
class ClusterFuzzersTest {
  private static final int INPUT_BYTES = 3000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nodesTolerateReplayedAndAlteredMessages(long seed) throws IOException {
    NodeMessageFuzzer.fuzzerTestOneInput(FuzzInput.generateBytes(seed, INPUT_BYTES));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void nodesWithCorruptFilesRejoin(long seed) throws IOException {
    DataFileFuzzer.fuzzerTestOneInput(FuzzInput.generateBytes(seed, INPUT_BYTES));
  }
}
