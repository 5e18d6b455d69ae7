package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code status} says about real nodes, and who can read their files. */
class StatusAndFilesTest {
  @TempDir private Path directory;
  private ClusterFixture fixture;
  private Cluster cluster;

  @BeforeEach
  void initializeCluster() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    cluster = fixture.openCluster();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void reportsLowDisks() throws Exception {
    Path config = cluster.directory().getConfigFile();
    Files.writeString(
        config,
        Files.readString(config)
            .replaceFirst("min_free_disk_mib = .*", "min_free_disk_mib = 1000000000"));
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    fixture.awaitStatus(status -> status.getState() == ServiceState.LOW_DISK);

    assertThat(fixture.runCommand("status").assertExitCode(1).output())
        .contains("refuses new orders and transfers", "has the fullest disk")
        .containsPattern("Trading day \\d{8}\\.")
        .doesNotContain("accepts requests");
  }

  @Test
  void reportsTheKillSwitchAndWritesOnlyPrivateFiles() throws Exception {
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    fixture.runCommand("kill-switch", "engage", "--firm", "--cause=test").assertExitCode(0);
    assertThat(fixture.runCommand("status").assertExitCode(0).output())
        .contains("the firm's kill switch is engaged")
        .doesNotContain("accepts requests");
    assertThat(fixture.readJson("status", "--json").get("state").asText()).isEqualTo("halted");

    fixture.runCommand("down").assertExitCode(0);
    Path export = cluster.directory().path().resolve("audit.csv");
    fixture.runCommand("audit", "--output=" + export).assertExitCode(0);
    assertThat(FileTrees.listTree(cluster.directory().path()))
        .contains(export)
        .allSatisfy(
            path ->
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                    .endsWith("------"));
  }

  @Test
  void refusesALinkAsTheProofDirectory() throws Exception {
    Path target = Files.createDirectory(directory.resolve("target"));
    Files.createSymbolicLink(
        Path.of("/dev/shm/orderpipe-%016x-sequencer-1".formatted(cluster.config().clusterId())),
        target);

    assertThat(fixture.runCommand("node", "sequencer-1").assertExitCode(1).errorOutput())
        .contains("symbolic link");
    assertThat(target).isEmptyDirectory();
  }
}
