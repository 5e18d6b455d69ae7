package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backup, restore, and the rebuild of a stage that has lost all disks. */
class BackupTest {
  @TempDir private Path directory;
  private ClusterFixture fixture;
  private Path backup;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void rebuildsALostStageAndRestoresALostCluster() throws Exception {
    backup = directory.resolve("backup");
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    startCluster();
    fixture.runCommand("backup", directory.toString()).assertExitCode(2);
    submitDeposit("D-1");
    updateBackup(0);
    assertThat(
            fixture
                .runCommand("rebuild", "risk-1", backup.toString())
                .assertExitCode(2)
                .errorOutput())
        .contains("needs no rebuild");
    Path data = fixture.openCluster().directory().getDataRoot();
    Path copy = directory.resolve("copy");
    fixture.runCommand("down").assertExitCode(0);
    Path copiedData = Files.createDirectories(copy.resolve("data"));
    for (Path replica : FileTrees.listFiles(data, "{order,risk}-*")) {
      FileTrees.copyTree(replica, copiedData.resolve(replica.getFileName()));
    }
    startCluster();
    submitDeposit("D-2");
    // The second backup ends only when a later checkpoint is stable.
    fixture.runCommand("backup", directory.resolve("second").toString()).assertExitCode(0);
    submitDeposit("D-3");

    fixture.killNodes(fixture.openCluster().config().getNodes());
    // Without replicas these two never deliver D-3, so their position must not count.
    try (CommandProcess _ = fixture.startCommand("node", "sequencer-1");
        CommandProcess _ = fixture.startCommand("node", "sequencer-2")) {
      assertThat(updateBackup(1)).contains("two sequencers of partition 0 must be running");
    }
    Path restorePoint = backup.resolve("partition-0/sequencer/restore-point");
    byte[] savedState = Files.readAllBytes(restorePoint);
    rebuildRiskStage("risk-2", backup.toString());
    assertThat(restorePoint).hasBinaryContent(savedState);
    assertBalance("300.0000");
    assertThat(
            fixture
                .runCommand("rebuild", "reply-1", copy.toString(), "--from-copy")
                .assertExitCode(2)
                .errorOutput())
        .contains("has no checkpoint");
    fixture.killNodes(fixture.openCluster().config().getNodes());
    rebuildRiskStage("risk-1", copy.toString(), "--from-copy");
    assertBalance("300.0000");

    corruptFiles("sequencer", "*.record");
    updateBackup(0);
    long clusterId = fixture.openCluster().config().clusterId();
    fixture.stopProcesses();
    Path restored = directory.resolve("restored");
    restoreCluster(restored, 2);
    assertThat(restoreCluster(restored, 0, "--accept-data-loss").output())
        .contains("audit record from sequence number 1.");
    fixture = new ClusterFixture(directory, new ClusterDirectory(restored));
    assertThat(fixture.openCluster().config().clusterId()).isNotEqualTo(clusterId);
    startCluster();
    fixture.awaitStatus(ClusterStatus::isHealthy);
    submitDeposit("D-3");
    submitDeposit("D-4");
    assertBalance("400.0000");
    assertThat(fixture.runCommand("audit").assertExitCode(0).output())
        .containsSubsequence("D-1", "D-2", "D-3", "D-4");

    corruptFiles("risk", "*.data");
    Path failed = directory.resolve("failed");
    assertThat(restoreCluster(failed, 1, "--accept-data-loss").errorOutput()).contains("corrupt");
    assertThat(failed).doesNotExist();
  }

  /** A file in place of each archive directory makes the sequencers retain all days. */
  @Test
  void restoresTheUnarchivedRowsAndTheRequestIdentitiesOfEarlierDays() throws Exception {
    backup = directory.resolve("backup");
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    fixture.setLimit("log_retention_mib", 0);
    Path archive =
        Files.createDirectory(fixture.openCluster().directory().path().resolve("archive"));
    for (int number = 1; number <= 3; number++) {
      Files.createFile(archive.resolve("sequencer-" + number));
    }
    startCluster();
    submitDeposit("D-1");
    // Each backup starts a new record file.
    updateBackup(0);
    int firstDate = fixture.awaitDate().tradingDay();
    for (int count = 0; count < 3; count++) {
      fixture.advanceDate();
    }
    updateBackup(0);
    fixture.stopProcesses();

    Path restored = directory.resolve("restored");
    restoreCluster(restored, 0, "--accept-data-loss");
    fixture = new ClusterFixture(directory, new ClusterDirectory(restored));
    Files.createDirectory(restored.resolve("archive"));
    startCluster();

    assertThat(
            fixture
                .runCommand("submit", "deposit", "--account=5", "--amount=100", "--id=D-1")
                .output())
        .contains("reason=ok", "duplicate=true");
    assertBalance("100.0000");
    assertThat(fixture.runCommand("audit", "--trading-day=" + firstDate).assertExitCode(0).output())
        .contains("D-1");
  }

  private void rebuildRiskStage(String... arguments) throws Exception {
    for (Path replica :
        FileTrees.listFiles(fixture.openCluster().directory().getDataRoot(), "risk-*")) {
      FileTrees.deleteTree(replica);
    }
    fixture.runCommand("up", "--no-restart", "--host=127.0.0.1").assertExitCode(0);
    fixture.runCommand("rebuild", arguments).assertExitCode(0);
    startCluster();
  }

  private void startCluster() throws Exception {
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
  }

  private String updateBackup(int expectedExitCode) throws Exception {
    return fixture
        .runCommand("backup", backup.toString())
        .assertExitCode(expectedExitCode)
        .errorOutput();
  }

  private CommandProcess.Result restoreCluster(Path target, int expectedExitCode, String... options)
      throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("restore", backup.toString(), target.toString()));
    arguments.addAll(List.of(options));
    try (CommandProcess process = new CommandProcess(directory, arguments)) {
      return process.awaitResult().assertExitCode(expectedExitCode);
    }
  }

  private void submitDeposit(String id) throws Exception {
    fixture
        .runCommand("submit", "deposit", "--account=5", "--amount=100", "--id=" + id)
        .assertExitCode(0);
  }

  private void assertBalance(String expected) throws Exception {
    assertThat(fixture.readJson("account", "5", "--json").get("balance").asText())
        .isEqualTo(expected);
  }

  private void corruptFiles(String role, String glob) throws IOException {
    List<Path> files = FileTrees.listFiles(backup.resolve("partition-0").resolve(role), glob);
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
  }
}
