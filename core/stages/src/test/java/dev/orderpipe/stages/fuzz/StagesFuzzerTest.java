package dev.orderpipe.stages.fuzz;

import dev.orderpipe.simulatedio.FuzzInput;
import java.io.IOException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class StagesFuzzerTest {
  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void randomRecordsGiveEqualDigestsAndStopNoStage(@ForAll long seed) throws IOException {
    StagesFuzzer.fuzzerTestOneInput(FuzzInput.generateBytes(seed, 6000));
  }
}
