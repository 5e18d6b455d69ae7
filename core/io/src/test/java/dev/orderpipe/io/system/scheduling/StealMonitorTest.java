package dev.orderpipe.io.system.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.linux.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StealMonitorTest {
  private static final int BUSY_TICKS_PER_SAMPLE = 200;
  private static final int IDLE_TICKS_PER_SAMPLE = 3000;
  private static final long MIN_SUSPENSION_SAMPLES =
      StealMonitor.MIN_SUSPENSION_NS / StealMonitor.SAMPLE_INTERVAL_NS;

  private final AtomicLong suspendedGauge = new AtomicLong();
  private Path file;
  private StealMonitor monitor;
  private long sampleCount;
  private long totalStealTicks;

  @BeforeEach
  void openMonitor(@TempDir Path directory) throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    file = Files.createFile(directory.resolve("stat"));
    monitor = new StealMonitor(file, suspendedGauge);
  }

  @AfterEach
  void closeMonitor() {
    if (Linux.isAvailable()) {
      monitor.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0 0 0 0 0, true",
    "6 6 6 6 6, true",
    "90 90 0 90 90, true",
    "0 7 7 7, false",
    "20 20 20 0 0, false"
  })
  void suspendsSpinningAfterSustainedStealWhateverTheIdleProcessors(
      String stealTicksPerSample, boolean allowsSpinning) throws IOException {
    takeSamples(stealTicksPerSample);

    assertThat(monitor.allowsSpinning()).isEqualTo(allowsSpinning);
    assertThat(suspendedGauge).hasValue(allowsSpinning ? 0 : 1);
  }

  @Test
  void lengthensTheSuspensionOnlyIfTheStealReturnsSoon() throws IOException {
    assertThat(measureSuspensionSamples()).isEqualTo(MIN_SUSPENSION_SAMPLES);
    long sampleCountOfSecond = measureSuspensionSamples();
    assertThat(sampleCountOfSecond)
        .isEqualTo(StealMonitor.SUSPENSION_GROWTH_FACTOR * MIN_SUSPENSION_SAMPLES);

    takeSamples("0 ".repeat((int) sampleCountOfSecond).strip());
    assertThat(measureSuspensionSamples()).isEqualTo(MIN_SUSPENSION_SAMPLES);
  }

  private long measureSuspensionSamples() throws IOException {
    takeSamples("20 20 20");
    long startCount = sampleCount;
    while (!monitor.allowsSpinning()) {
      takeSamples("0");
    }
    return sampleCount - startCount;
  }

  private void takeSamples(String stealTicksPerSample) throws IOException {
    for (String stealTicks : stealTicksPerSample.split(" ", -1)) {
      sampleCount++;
      totalStealTicks += Long.parseLong(stealTicks);
      Files.writeString(
          file,
          "cpu  %d 0 0 %d 0 0 0 %d 0 0%n"
              .formatted(
                  sampleCount * BUSY_TICKS_PER_SAMPLE - totalStealTicks,
                  sampleCount * IDLE_TICKS_PER_SAMPLE,
                  totalStealTicks));
      monitor.sampleIfDue(sampleCount * StealMonitor.SAMPLE_INTERVAL_NS);
    }
  }
}
