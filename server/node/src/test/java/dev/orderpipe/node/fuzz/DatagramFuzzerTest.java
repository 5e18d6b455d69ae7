package dev.orderpipe.node.fuzz;

import dev.orderpipe.simulatedio.FuzzInput;
import java.io.IOException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class DatagramFuzzerTest {
  @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
  void randomMessagesStopNoNodeAndNoOtherSession(@ForAll long seed) throws IOException {
    DatagramFuzzer.fuzzerTestOneInput(FuzzInput.generateBytes(seed, 20_000));
  }
}
