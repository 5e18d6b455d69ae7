package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker's day on two partitions, with the commands of the docs. */
class WholeDayTest {
  private static final int ACCOUNT_COUNT = 8;
  private static final int PARTITION_COUNT = 2;
  private static final int FIRST_ROUTER_GATEWAY = 2;

  @TempDir private Path directory;
  private ClusterFixture fixture;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void reconcilesADayBeforeAndAfterARestore() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster(PARTITION_COUNT, "--accounts=" + ACCOUNT_COUNT);
    Path clusterPath = fixture.openCluster().directory().path();
    fixture.runCommand("up", "--no-restart").assertExitCode(0);

    replayForEachAccount("deposit,D-1,,,,,1000,");
    List<CSVRecord> trades =
        replayForEachAccount(
            "order,B-1,IBM,buy,3,100,,",
            "order,B-1,IBM,buy,3,100,,",
            "order,S-1,IBM,sell,1,100,,",
            "order,S-2,IBM,sell,2,100,,",
            "cancel,C-1,,,,,,S-1");
    routeOrders(clusterPath, trades);
    replayForEachAccount("settlement,T-1,,,,,50,", "withdrawal,W-1,,,,,550,");
    fixture.runCommand("end-of-day").assertExitCode(0);
    // Both commands wait for the same checkpoint.
    Path backup = directory.resolve("backup");
    CommandProcess backupCommand = fixture.startCommand("backup", backup.toString());
    String audit = reconcileAccounts();
    backupCommand.awaitResult().assertExitCode(0);

    fixture.stopProcesses();
    FileTrees.deleteTree(clusterPath);
    try (CommandProcess restore =
        new CommandProcess(
            directory,
            List.of("restore", backup.toString(), clusterPath.toString(), "--accept-data-loss"))) {
      restore.awaitResult().assertExitCode(0);
    }
    fixture.runCommand("up", "--no-restart").assertExitCode(0);

    Map<Boolean, List<String>> restoredRows =
        reconcileAccounts()
            .lines()
            .collect(Collectors.partitioningBy(row -> row.contains(",timeline_started,")));
    assertThat(restoredRows.get(false)).isEqualTo(audit.lines().toList());
    assertThat(restoredRows.get(true)).hasSize(2).allMatch(row -> row.contains("data_loss=true"));
    assertThat(replayForEachAccount("withdrawal,W-1,,,,,550,"))
        .allMatch(result -> result.get("duplicate").equals("true"));
    checkWithdrawalBlock();
  }

  private void checkWithdrawalBlock() throws Exception {
    String withdrawal = "withdrawal,W-2,,,,,1,";
    replayForEachAccount("deposit,D-2,,,,,10,", "order,B-2,IBM,buy,1,1,,");
    assertThat(fixture.runCommand("status").output()).contains("withdrawals are refused");
    fixture.runCommand("reconcile", "--operators-only").assertExitCode(0);
    replayForEachAccount("order,B-3,IBM,buy,1,1,,");
    fixture.runCommand(
        "replay", writeRequests(withdrawal), "--output=" + directory.resolve("refused.csv"));
    assertThat(parseRows(Files.readString(directory.resolve("refused.csv"))))
        .hasSize(ACCOUNT_COUNT)
        .allMatch(result -> result.get("reason").equals("reconciling"));
    fixture.runCommand("reconcile").assertExitCode(0);
    replayForEachAccount(withdrawal);
  }

  private String writeRequests(String... requests) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("time_us,gateway,account,type,id,symbol,side,quantity,price,amount,order_id");
    for (int account = 1; account <= ACCOUNT_COUNT; account++) {
      for (String request : requests) {
        lines.add("0,1," + account + "," + request);
      }
    }
    return Files.write(directory.resolve("requests.csv"), lines).toString();
  }

  /** Sends the requests and expects all to be accepted. */
  private List<CSVRecord> replayForEachAccount(String... requests) throws Exception {
    Path resultFile = directory.resolve("results.csv");
    fixture
        .runCommand("replay", writeRequests(requests), "--output=" + resultFile)
        .assertExitCode(0);
    List<CSVRecord> results = parseRows(Files.readString(resultFile));
    assertThat(results).allMatch(result -> result.get("outcome").equals("accepted"));
    return results;
  }

  private void routeOrders(Path clusterPath, List<CSVRecord> results) throws IOException {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      String name = String.valueOf(partition);
      long lastSequence =
          results.stream()
              .filter(result -> result.get("partition").equals(name))
              .mapToLong(result -> Long.parseLong(result.get("sequence")))
              .max()
              .orElseThrow();
      try (RouterProcess router =
          new RouterProcess(
              clusterPath,
              directory.resolve("router-" + name),
              FIRST_ROUTER_GATEWAY + partition,
              partition)) {
        router.awaitRouted(lastSequence);
      }
    }
  }

  /** Checks each account's state and its audit rows, and returns the audit. */
  private String reconcileAccounts() throws Exception {
    Path file = directory.resolve("accounts.csv");
    fixture.runCommand("accounts", "--output=" + file).assertExitCode(0);
    String audit = fixture.runCommand("audit").assertExitCode(0).output();
    List<CSVRecord> accounts = parseRows(Files.readString(file));
    assertThat(accounts)
        .map(row -> row.get("account"))
        .hasSize(ACCOUNT_COUNT)
        .doesNotHaveDuplicates();
    for (CSVRecord account : accounts) {
      assertThat(account.toMap())
          .containsEntry("balance", "450.0000")
          .containsEntry("exposure", "250.0000")
          .containsEntry("open_orders", "0");
      assertThat(parseRows(audit))
          .filteredOn(row -> row.get("account").equals(account.get("account")))
          .filteredOn(row -> row.get("duplicate_of").isEmpty())
          .map(row -> row.get("type"))
          .containsExactly(
              "deposit", "order", "order", "order", "cancel", "fill", "settlement", "withdrawal");
    }
    return audit;
  }

  private static List<CSVRecord> parseRows(String text) throws IOException {
    return CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get()).getRecords();
  }
}
