package dev.orderpipe.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Risk controls, the audit and the log archive. */
class OperatorCommandsTest {
  private ClusterFixture fixture;
  private Path clusterPath;

  @BeforeEach
  void initializeCluster(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    clusterPath = fixture.openCluster().directory().path();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void addsAccountsAndGatewaysWhileRunning() throws Exception {
    runCommand("up --no-restart --warm-up 0", 0);
    runCommand("resize --accounts 99 --cause typo", 2);
    runCommand("resize --accounts 500000 --gateways 70000 --cause typo", 2);
    assertThat(runCommand("submit deposit --account 500000 --amount 1", 0).output())
        .contains("unknown_account");

    assertThat(
            runCommand(
                    "resize --accounts 500000 --gateways 25 --max-open-orders 5000 --cause growth",
                    0)
                .output())
        .contains(
            "This machine's cluster.toml has 500000 accounts and 25 gateways, and at most 5000 open"
                + " orders");
    try (GatewayClient client =
        GatewayClient.connect(
            ClusterAccess.readGateway(clusterPath, 25), GatewaySettings.DEFAULT)) {
      Request deposit = new Request().setDeposit(500_000, "D-1", 70_000);
      assertThat(client.submit(deposit).join().getReason()).isEqualTo(Reason.OK);
    }
    fixture.killNodes(fixture.openCluster().config().getNodes());
    runCommand("up --no-restart --warm-up 0", 0);

    assertThat(runCommand("account 500000", 0).output()).contains("7.0000");
  }

  @Test
  void controlsSurviveARestartAndAppearInTheAudit() throws Exception {
    runCommand("up --no-restart --warm-up 0", 0);
    runCommand("submit deposit --account 5 --amount 1000", 0);
    runCommand("order-limit --firm --max-quantity 10 --max-value 0 --cause policy", 0);
    assertThat(submitOrder("A-1", 11)).contains("quantity_limit");
    runCommand("order-limit --account 5 --max-quantity 50 --max-value 20 --cause exception", 0);
    assertThat(submitOrder("A-2", 21)).contains("value_limit");
    assertThat(submitOrder("=A3", 11)).contains("accepted");
    runCommand("kill-switch engage --account 101 --cause typo", 2);
    runCommand("kill-switch engage --firm --cause runaway --operator alice", 0);
    runCommand("kill-switch engage --client desk-a --cause runaway", 1);
    runCommand("kill-switch engage --client desk-a --cause runaway --unlisted", 0);

    fixture.killNodes(fixture.openCluster().config().getNodes());
    runCommand("up --no-restart --warm-up 0", 0);
    assertThat(submitOrder("A-4", 1)).contains("kill_switch");
    assertThat(runCommand("submit cancel --account 5 --id A-5 --order-id =A3", 0).output())
        .contains("accepted");
    runCommand("kill-switch release --firm --cause resolved", 0);
    assertThat(submitOrder("A-6", 1)).contains("accepted");
    assertThat(runCommand("controls", 0).output().replaceAll(" +", " "))
        .contains("firm - 10 - all", "account 5 - 50 20.0000 all", "client desk-a engaged - - all");
    runCommand("kill-switch release --client desk-a --cause resolved", 0);
    assertThat(fixture.readJson("controls", "--json").findValuesAsText("scope"))
        .containsExactly("firm", "account");
    runCommand("down", 0);

    assertThat(runCommand("audit", 0).output())
        .containsSubsequence(
            "quantity_limit",
            "alice,runaway,firm: engaged",
            ",A-4,X,buy,1,1.0000,,,rejected,kill_switch",
            ",'=A3,");
    assertThat(runCommand("audit --id =A3 --format jsonl", 0).output())
        .hasLineCount(2)
        .contains("\"order_id\":\"=A3\"");
    assertThat(runCommand("audit --account 6", 0).output()).hasLineCount(1);

    String intactRows = runCommand("audit --sequencer sequencer-1", 0).output();
    Path segment = listFiles("data/sequencer-1", "*.segment").getFirst();
    Files.writeString(
        segment, Files.readString(segment, ISO_8859_1).replace("alice", "carol"), ISO_8859_1);
    CommandProcess.Result recorded = runCommand("audit --sequencer sequencer-1", 0);
    assertThat(recorded.errorOutput()).contains("corrupt or missing");
    assertThat(recorded.output()).isEqualTo(intactRows);
    for (Path file : listFiles("data/sequencer-1", "*.record")) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[0]++;
      Files.write(file, bytes);
    }
    CommandProcess.Result damaged = runCommand("audit --sequencer sequencer-1", 1);
    assertThat(damaged.errorOutput())
        .contains("corrupt or missing", "the export is incomplete")
        .doesNotContain("chain is intact");
    assertThat(damaged.output()).doesNotContain("carol");
    assertThat(runCommand("audit", 0).output()).contains("alice");
  }

  @Test
  void warmUpAddsNothingToTheLog() throws Exception {
    runCommand("up --no-restart --warm-up 1", 0);
    assertThat(runCommand("warm-up --seconds 100", 0).output()).contains("No node is warming up");

    Cluster cluster = fixture.openCluster();
    assertThat(cluster.getLogFile("risk-1"))
        .content()
        .doesNotContain("warm-up failed", "risk-2 is");
    assertThat(cluster.queryStatus().nodes())
        .allMatch(node -> node.findStatus().orElseThrow().appliedSequence() < 100);
    runCommand("down", 0);
    assertThat(runCommand("audit", 0).output()).doesNotContain("deposit", "cancel");
  }

  private List<Path> listFiles(String directory, String glob) throws IOException {
    return FileTrees.listFiles(clusterPath.resolve(directory), glob);
  }

  private String submitOrder(String id, int quantity) throws Exception {
    return runCommand(
            "submit order --account 5 --symbol X --side buy --price 1 --id "
                + id
                + " --quantity "
                + quantity,
            0)
        .output();
  }

  private CommandProcess.Result runCommand(String commandLine, int expectedExitCode)
      throws Exception {
    String[] words = commandLine.split(" ", -1);
    return fixture
        .runCommand(words[0], Arrays.copyOfRange(words, 1, words.length))
        .assertExitCode(expectedExitCode);
  }
}
