package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerageBenchTest {
  @Test
  void passesAcrossAnEndOfDayAndLeavesTheClusterReadyForOtherRuns(@TempDir Path directory)
      throws Exception {
    ClusterFixture fixture = new ClusterFixture(directory);
    try {
      fixture.initializeCluster("--test", "--accounts=100");
      fixture.runCommand("up").assertExitCode(0);

      assertThat(runBench(fixture, "--traffic=brokerage", "--end-of-day-at=0")).contains("pending");
      assertThat(runBench(fixture, "--traffic=all-types", "--seed=2")).doesNotContain("pending");
      assertThat(runBench(fixture, "--traffic=brokerage", "--seed=3")).contains("pending");
    } finally {
      fixture.stopProcesses();
    }
  }

  private static String runBench(ClusterFixture fixture, String traffic, String option)
      throws Exception {
    return fixture
        .runCommand("bench", "--rate=3000", "--seconds=1", "--warmup=1", traffic, option)
        .assertExitCode(0)
        .output();
  }
}
