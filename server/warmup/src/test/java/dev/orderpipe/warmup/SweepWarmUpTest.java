package dev.orderpipe.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SweepWarmUpTest {
  @Test
  void sweepsHalfOfTheScratchOrders() throws IOException {
    assertThat(SweepWarmUp.splitScratchState()).isBetween(2800L, 3400L);
  }
}
