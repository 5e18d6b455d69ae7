package dev.orderpipe.warmup;

import java.io.IOException;
import org.junit.jupiter.api.Test;

import static org.assertj.core.api.Assertions.assertThat;

class SweepWarmUpTest {
  @Test
  void sweepsHalfOfTheScratchOrders() throws IOException {
    assertThat(SweepWarmUp.splitScratchState()).isBetween(2800L, 3400L);
  }
}
