package dev.orderpipe.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Role;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class StageWarmUpTest {
  @Test
  void reachesRunFiles() throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment()) {
      StageWarmUp.applyRequests(environment, () -> false);

      assertThat(environment.getMetrics().getValues().get("index_cached_reads_total")).isPositive();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDER", "RISK", "REPLY"})
  void scratchCheckpointBecomesDurable(Role stage) {
    assertThatNoException().isThrownBy(() -> CheckpointWarmUp.takeScratchCheckpoint(stage));
  }

  @Test
  void endsOnceItIsObsolete() throws IOException {
    assertThat(StageWarmUp.warmUpOrderStage(() -> true)).isZero();
  }
}
