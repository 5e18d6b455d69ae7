package dev.orderpipe.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.SystemEnvironment;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class StageWarmUpTest {
  @Test
  void reachesRunFiles() throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment()) {
      StageWarmUp.applyRequests(environment, () -> false);

      assertThat(environment.getMetrics().getValues().get("index_cached_reads_total")).isPositive();
    }
  }

  @Test
  void endsOnceItIsObsolete() throws IOException {
    assertThat(StageWarmUp.warmUpOrderStage(() -> true)).isZero();
  }
}
