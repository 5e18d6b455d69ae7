package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/operating/outages.md and docs/operating/audit.md for erased disks and full audit
 * records.
 */
class DiskProcedureTest {
  @TempDir private Path directory;
  private ClusterFixture fixture;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void raisesTheAuditLimitAndThenErasesEachDiskInTurn() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--test", "--accounts=100");
    Cluster cluster = fixture.openCluster();
    fixture.setLimit("audit_record_mib", 1);
    fixture.setLimit("checkpoint_interval_requests", 2000);
    fixture.runCommand("up").assertExitCode(0);
    submitDeposit("FIRST").assertExitCode(0);
    for (int run = 0;
        run < 20 && cluster.queryStatus().getState() != ServiceState.LOW_DISK;
        run++) {
      fixture.runCommand(
          "bench", "--rate=10000", "--seconds=3", "--warmup=0", "--traffic=long-ids");
    }
    assertThat(submitDeposit("LAST").assertExitCode(1).output()).contains("low_disk");

    fixture.setLimit("audit_record_mib", 64);
    for (NodeId id : NodeId.getGroup(Role.SEQUENCER)) {
      fixture.killNodes(List.of(cluster.config().getNode(0, id)));
      fixture.awaitStatus(
          status ->
              status.getSummary(cluster.config().getNode(0, id)).getState() == NodeState.ACTIVE);
    }
    fixture.awaitStatus(ClusterStatus::isHealthy);
    submitDeposit("LAST").assertExitCode(0);

    NodeConfig replica = cluster.selectNode("risk-1");
    ProcessHandle process =
        ProcessHandle.of(cluster.getPidFile(replica).findOwner().orElseThrow().pid()).orElseThrow();
    removeDataDirectory(cluster, replica);
    assertThat(process.onExit()).succeedsWithin(CommandProcess.TIMEOUT);
    fixture.awaitStatus(ClusterStatus::isHealthy);

    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      List<NodeConfig> machine = new ArrayList<>();
      for (Role role : Role.ALL) {
        NodeConfig node = cluster.config().getNode(0, NodeId.of(role, replicaIndex));
        // The supervisor would restart a killed node before its disk is erased.
        Signals.sendSignal("STOP", cluster.getPidFile(node).findOwner().orElseThrow().pid());
        removeDataDirectory(cluster, node);
        machine.add(node);
      }
      fixture.killNodes(machine);
      fixture.awaitStatus(ClusterStatus::isHealthy);
    }

    assertThat(fixture.runCommand("audit", "--from=1", "--account=7").assertExitCode(0).output())
        .containsSubsequence(",FIRST,", ",LAST,");
    assertThat(submitDeposit("FIRST").assertExitCode(0).output()).contains("accepted", "duplicate");
  }

  private void removeDataDirectory(Cluster cluster, NodeConfig node) throws IOException {
    Files.move(
        cluster.directory().getDataDirectory(node),
        Files.createTempDirectory(directory, "removed").resolve("data"));
  }

  private CommandProcess.Result submitDeposit(String id) throws Exception {
    return fixture.runCommand("submit", "deposit", "--account=7", "--amount=1", "--id=" + id);
  }
}
