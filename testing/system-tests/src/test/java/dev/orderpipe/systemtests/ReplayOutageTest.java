package dev.orderpipe.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayOutageTest {
  @Test
  void sendsNoRowIfItCouldNotCheckItsGatewayIds(@TempDir Path directory) throws Exception {
    ClusterFixture fixture = new ClusterFixture(directory);
    fixture.initializeCluster();
    Path requests =
        Files.writeString(
            directory.resolve("requests.csv"),
            "time_us,gateway,type,account,id,amount\n5000000,1,deposit,7,D,1\n");
    Path results = directory.resolve("results.csv");
    try {
      fixture.runCommand("up", "--no-restart", "--warm-up=0").assertExitCode(0);
      CommandProcess replay;
      signalTwoSequencers(fixture.openCluster(), "STOP");
      try {
        fixture.awaitStatus(status -> !status.isAvailable());
        replay = fixture.startCommand("replay", requests.toString(), "--output=" + results);
        assertThat(
                Polling.waitUntil(
                    CommandProcess.TIMEOUT, () -> replay.readErrorOutput().contains("within 5 s")))
            .isTrue();
      } finally {
        signalTwoSequencers(fixture.openCluster(), "CONT");
      }

      replay.awaitResult().assertExitCode(1);
      assertThat(results).content(UTF_8).contains("1,refused,unavailable");
    } finally {
      fixture.stopProcesses();
    }
  }

  private static void signalTwoSequencers(Cluster cluster, String signal) throws Exception {
    for (String name : List.of("sequencer-1", "sequencer-2")) {
      long pid = cluster.getPidFile(cluster.selectNode(name)).findOwner().orElseThrow().pid();
      Process kill = new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, pid)).start();
      assertThat(kill.waitFor()).isZero();
    }
  }
}
