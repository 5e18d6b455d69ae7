package dev.orderpipe.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.storage.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StageWarmUpTest {
  @ParameterizedTest
  @CsvSource({"ORDER, index_merge_steps_total, 0", "RISK, risk_open_orders, 1000"})
  void requestsReachTheScratchState(
      Role role, String metric, long lowerBound, @TempDir Path directory) throws IOException {
    try (FileDisk disk = new FileDisk(directory);
        SystemEnvironment environment = new SystemEnvironment()) {
      new StageWarmUp(environment, () -> false).runStage(role, new FileStore(disk));

      assertThat(environment.getMetrics().getValues().get(metric)).isGreaterThan(lowerBound);
    }
  }

  @Test
  void endsOnceItIsObsolete(@TempDir Path directory) throws IOException {
    assertThat(StageWarmUp.warmUpStage(Role.RISK, directory, () -> true)).isZero();
  }
}
