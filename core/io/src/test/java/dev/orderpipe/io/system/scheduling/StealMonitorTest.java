package dev.orderpipe.io.system.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.linux.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StealMonitorTest {
  private static final int TICKS_PER_SAMPLE = 200;

  @ParameterizedTest
  @CsvSource({
    "0 0 0 0 0, true",
    "4 4 4 4 4, true",
    "90 90 0 90 90, true",
    "0 5 5 5, false",
    "20 20 20 0 0, false"
  })
  void suspendsSpinningForAWhileAfterSustainedSteal(
      String stealTicksPerSample, boolean allowsSpinning, @TempDir Path directory)
      throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    Path file = Files.createFile(directory.resolve("stat"));
    AtomicLong suspendedGauge = new AtomicLong();
    try (StealMonitor monitor = new StealMonitor(file, suspendedGauge)) {
      long nowNs = 0;
      long totalTicks = 0;
      long stealTicks = 0;
      for (String sample : stealTicksPerSample.split(" ", -1)) {
        nowNs += StealMonitor.SAMPLE_INTERVAL_NS;
        totalTicks += TICKS_PER_SAMPLE;
        stealTicks += Long.parseLong(sample);
        Files.writeString(
            file, "cpu  %d 0 0 0 0 0 0 %d 0 0%n".formatted(totalTicks - stealTicks, stealTicks));
        monitor.allowsSpinning(nowNs);
      }

      assertThat(monitor.allowsSpinning(nowNs)).isEqualTo(allowsSpinning);
      assertThat(suspendedGauge).hasValue(allowsSpinning ? 0 : 1);
      assertThat(monitor.allowsSpinning(nowNs + StealMonitor.SUSPENSION_NS)).isTrue();
    }
  }
}
