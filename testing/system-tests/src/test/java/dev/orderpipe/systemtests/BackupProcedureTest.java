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

/**
 * Follows docs/operating/backup.md for clients, for a gap in the audit record, and for several
 * machines.
 */
class BackupProcedureTest {
  private static final List<String> NEW_HOSTS = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");

  @TempDir private Path directory;
  private ClusterFixture fixture;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void restoresOnOtherMachinesWithoutARevokedClient() throws Exception {
    fixture = new ClusterFixture(directory);
    GatewayFixture gateways = new GatewayFixture(fixture, directory);
    Path outdated = directory.resolve("outdated");
    FileTrees.copyTree(fixture.openCluster().directory().path(), outdated);
    gateways.startCluster();
    gateways.startGateway(2);
    submitDeposit();
    Files.delete(gateways.getClientFile(gateways.getTrader()));

    fixture.runCommand("backup", directory.resolve("confirmed").toString()).assertExitCode(0);
    new ClusterFixture(directory, new ClusterDirectory(outdated))
        .runCommand("backup", directory.resolve("unconfirmed").toString())
        .assertExitCode(0);
    fixture.stopProcesses();

    assertThat(restoreCluster("unconfirmed").assertExitCode(0).output())
        .contains("trader.json.unconfirmed", "treasury.json.unconfirmed");
    assertThat(directory.resolve("restored-unconfirmed/clients")).doesNotExist();

    for (Path file :
        FileTrees.listFiles(directory.resolve("confirmed/partition-0/sequencer"), "*.record")) {
      Files.delete(file);
    }
    restoreCluster("confirmed").assertExitCode(1);
    restoreCluster("confirmed", "--accept-audit-gap").assertExitCode(0);
    ClusterDirectory restored = new ClusterDirectory(directory.resolve("restored-confirmed"));
    assertThat(FileTrees.listFiles(restored.path().resolve("clients"), "*"))
        .singleElement()
        .satisfies(
            file ->
                assertThat(file)
                    .hasFileName("treasury.json")
                    .hasSameBinaryContentAs(
                        directory.resolve("unconfirmed/clients/treasury.json.unconfirmed")));

    fixture = new ClusterFixture(directory, restored);
    moveToNewHosts(restored.getConfigFile());
    for (String host : NEW_HOSTS) {
      fixture.runCommand("up", "--host", host, "--no-restart").assertExitCode(0);
    }
    fixture.awaitStatus(ClusterStatus::isAvailable);
    assertThat(submitDeposit()).contains("accepted", "duplicate");
    fixture.awaitStatus(ClusterStatus::isHealthy);
  }

  private static void moveToNewHosts(Path configFile) throws IOException {
    String config = Files.readString(configFile);
    for (int index = 0; config.contains("127.0.0.1:"); index++) {
      config =
          config.replaceFirst("127\\.0\\.0\\.1:", NEW_HOSTS.get(index % NEW_HOSTS.size()) + ":");
    }
    Files.writeString(configFile, config);
  }

  private CommandProcess.Result restoreCluster(String backupName, String... options)
      throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(directory.resolve("restored-" + backupName).toString(), "--accept-data-loss"));
    arguments.addAll(List.of(options));
    return new ClusterFixture(directory, new ClusterDirectory(directory.resolve(backupName)))
        .runCommand("restore", arguments.toArray(String[]::new));
  }

  private String submitDeposit() throws Exception {
    return fixture
        .runCommand("submit", "deposit", "--account=5", "--amount=100", "--id=D")
        .assertExitCode(0)
        .output();
  }
}
