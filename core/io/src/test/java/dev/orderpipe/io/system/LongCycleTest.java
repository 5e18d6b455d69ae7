package dev.orderpipe.io.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.LongCycle;
import dev.orderpipe.io.LongCycleLog;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.system.linux.Linux;
import dev.orderpipe.io.system.scheduling.ThreadUsage;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongCycleTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          cpuMs, runQueueMs, faults, reads, sleeps, collections, compilationMs, expected
          10,    0,          0,      0,     0,      0,           0,             COMPUTATION
          10,    0,          0,      0,     0,      0,           3,             COMPILER
          10,    0,          500,    0,     0,      0,           3,             PAGE_FAULTS
          2,     8,          0,      0,     0,      0,           3,             RUN_QUEUE
          1,     0,          0,      0,     1,      1,           0,             COLLECTOR
          1,     0,          0,      8,     1,      0,           0,             DISK
          1,     1,          0,      0,     1,      0,           0,             BLOCKED
          1,     1,          0,      0,     0,      0,           0,             STEAL
          """)
  void attributesADelayToItsLargestPart(
      long cpuMs,
      long runQueueMs,
      long faults,
      long reads,
      long sleeps,
      long collections,
      long compilationMs,
      LongCycle.Cause expected) {
    ThreadUsage end = new ThreadUsage();
    end.timeNs = 10_500_000;
    end.cpuNs = cpuMs * 1_000_000;
    end.runQueueNs = runQueueMs * 1_000_000;
    end.pageFaultCount = faults;
    end.diskReadCount = reads;
    end.sleepCount = sleeps;
    end.collectionCount = collections;
    end.compilationMs = compilationMs;

    assertThat(end.explainDelay(new ThreadUsage(), 10_000_000)).isEqualTo(expected);
  }

  @Test
  void keepsTheLongestDelayOfEachSecondWithinItsCapacity() {
    LongCycleLog log = new LongCycleLog(new Metrics());
    for (long second = 0; second < 5000; second++) {
      log.recordDelay(second * 1_000_000, LongCycle.Cause.DISK, 7_000_000);
      log.recordDelay(second * 1_000_000 + 1, LongCycle.Cause.DISK, 2_000_000);
    }

    assertThat(log.listLongest(0, Integer.MAX_VALUE)).hasSize(4096);
    assertThat(log.listLongest(4_999_000_000L, 10))
        .containsExactly(new LongCycle(4_999_000_000L, LongCycle.Cause.DISK, 7000, 2));
  }

  @Test
  void recordsACycleOfARealThread() throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    Agent sleepingAgent =
        new Agent() {
          @Override
          public int doWork(long nowNs) {
            long endNs = System.nanoTime() + 50_000_000;
            while (System.nanoTime() < endNs) {
              LockSupport.parkNanos(1_000_000);
            }
            return 1;
          }

          @Override
          public long getNextDeadlineNs() {
            return 0;
          }
        };
    try (SystemEnvironment environment = new SystemEnvironment()) {
      environment.recordLongCycles();
      environment.runCycle(sleepingAgent);

      assertThat(environment.getLongCycleLog().listLongest(0, 10))
          .singleElement()
          .matches(cycle -> cycle.durationMicros() >= 50_000);
    }
  }
}
