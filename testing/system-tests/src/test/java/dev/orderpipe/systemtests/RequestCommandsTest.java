package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests sent by the commands to one cluster. Each test has its own account. */
class RequestCommandsTest {
  private record ResultRow(String outcome, String reason, String sequence, boolean duplicate) {
    static ResultRow parse(String line) {
      String[] fields = line.split(",", -1);
      return new ResultRow(fields[1], fields[2], fields[4], Boolean.parseBoolean(fields[5]));
    }

    ResultRow toDuplicate() {
      return new ResultRow(outcome, reason, sequence, true);
    }
  }

  @TempDir private static Path directory;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster();
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void submitPrintsEachDecisionAndSendsNothingMalformed() throws Exception {
    String order = "order --account 5 --id A-1 --symbol X --side sell --quantity 3 --price ";
    assertThat(submitRequest("deposit --account 5 --amount 100", 0).output()).contains("accepted");
    assertThat(submitRequest(order + "8.5000001", 2).errorOutput())
        .contains("8.5000001", "more than 6 decimals");
    assertThat(submitRequest(order + "8.5", 0).output()).contains("accepted");
    assertThat(submitRequest(order + "9", 0).output()).contains("rejected", "id_conflict");
    assertAccount(5, "100.0000", "25.5000");
    assertThat(submitRequest("cancel --account 5 --order-id A-1", 0).output()).contains("accepted");
    assertAccount(5, "100.0000", "0.0000");
  }

  @Test
  void replaySendsNothingFromAFileWithAMalformedRow() throws Exception {
    Path requests = writeRequests(6, 2, 0);
    Files.writeString(requests, Files.readString(requests) + "0,1,order,6,A-3,X,hold,1,1,,\n");
    CommandProcess.Result result =
        fixture.runCommand(
            "replay", requests.toString(), "--output", directory.resolve("unused.csv").toString());
    assertThat(result.assertExitCode(2).errorOutput()).contains("line 5", "side");
    assertAccount(6, "0.0000", "0.0000");
  }

  @Test
  void endOfDayExpiresOpenOrdersAndChangesNoKey() throws Exception {
    Path requests = writeRequests(1, 10, 0);
    List<ResultRow> original = replayFile(requests);
    assertAccount(1, "5.0000", "5.0000");

    fixture.runCommand("end-of-day").assertExitCode(0);
    assertAccount(1, "5.0000", "0.0000");
    assertThat(replayFile(requests))
        .isEqualTo(original.stream().map(ResultRow::toDuplicate).toList());
    assertThat(submitRequest("deposit --account 1 --id D-1 --amount 5 --trading-day 0", 0).output())
        .contains("duplicate=true", "trading_day=0");
    assertAccount(1, "5.0000", "0.0000");

    int today = readTradingDay();
    assertThat(replayFile(addTradingDay(requests, today))).noneMatch(ResultRow::duplicate);
    assertThat(replayFile(addTradingDay(requests, today))).allMatch(ResultRow::duplicate);
    assertAccount(1, "10.0000", "10.0000");
  }

  @Test
  void submitExecutesNothingForADayNumberOrAFutureDateOrAMissingOrderDay() throws Exception {
    String deposit = "deposit --account 10 --id D --amount 5 --trading-day=";
    for (String day : List.of("1", "-1")) {
      assertThat(submitRequest(deposit + day, 2).errorOutput()).contains("must be a date");
    }
    assertThat(submitRequest(deposit + "21000101", 1).output()).contains("day_not_started");
    assertAccount(10, "0.0000", "0.0000");

    int today = readTradingDay();
    submitRequest(deposit + today, 0);
    submitRequest(
        "order --account 10 --id A --symbol x/y --side buy --quantity 2 --price 2 --trading-day "
            + today,
        0);
    String fill = "fill --account 10 --id A --order-id A --quantity 1 --price 1";
    assertThat(submitRequest(fill, 0).output()).contains("order_day_required");
    assertThat(submitRequest(fill + " --order-day " + today, 0).output()).contains("reason=ok");
    assertAccount(10, "5.0000", "3.0000");
  }

  @Test
  void submitFillsSettlesAndWithdraws() throws Exception {
    submitRequest("deposit --account 7 --amount 100", 0);
    submitRequest("order --account 7 --id A --symbol X --side buy --quantity 5 --price 10", 0);
    assertThat(submitRequest("cancel --account 7 --order-id A --side sell", 0).output())
        .contains("order_mismatch");
    assertThat(submitRequest("fill --account 7 --order-id A --price 9", 2).errorOutput())
        .contains("fill needs --quantity");
    submitRequest("fill --account 7 --order-id A --quantity 2 --price 9", 0);
    submitRequest("mass-cancel --account 7", 0);
    submitRequest("settlement --account 7 --amount 15", 0);
    submitRequest("withdrawal --account 7 --amount 97", 0);

    assertAccount(7, "3.0000", "3.0000");
  }

  @Test
  void returnsEveryOriginalDecisionAfterAllNodesWereKilled() throws Exception {
    Path requests = writeRequests(2, 2000, 100);
    List<ResultRow> original = replayFile(requests);
    assertDecidedInFileOrder(original, 2000);

    fixture.killNodes(fixture.openCluster().config().getNodes());
    fixture.runCommand("up", "--no-restart").assertExitCode(0);

    assertThat(replayFile(requests))
        .isEqualTo(original.stream().map(ResultRow::toDuplicate).toList());
    assertAccount(2, "1000.0000", "1000.0000");
  }

  @Test
  void appliesEachRequestOnceWhenAGatewayCrashesAndResends() throws Exception {
    startSlowReplay(3).close();
    resendAllRequests(3);
  }

  @Test
  void fencesTheOlderOfTwoProcessesWithOneGatewayId() throws Exception {
    CommandProcess older = startSlowReplay(4);
    Signals.sendSignal("STOP", older.getHandle().pid());
    CommandProcess.Result refusal =
        fixture.runCommand(
            "replay",
            writeRequests(4, 2, 0).toString(),
            "--output=" + directory.resolve("refused.csv"));
    assertThat(refusal.assertExitCode(2).errorOutput()).contains("gateway 1 is in use");
    assertThat(directory.resolve("refused.csv")).doesNotExist();
    resendAllRequests(4, "--take-over");
    Signals.sendSignal("CONT", older.getHandle().pid());
    older.awaitResult().assertExitCode(3);
    assertThat(readResults(getSlowResultFile(4)).getLast().reason()).isIn("fenced", "session_lost");
  }

  @Test
  void replayFencesARunningGatewayOnlyWithTakeOver() throws Exception {
    String requests = writeRequests(8, 2, 0).toString();
    Path results = Files.writeString(directory.resolve("kept.csv"), "earlier results");
    try (GatewayClient live = GatewayClient.connect(fixture.openCluster().directory().path(), 1)) {
      CommandProcess.Result refusal = fixture.runCommand("replay", requests, "--output=" + results);

      assertThat(refusal.assertExitCode(2).errorOutput())
          .contains("gateway 1 is in use", "--take-over");
      assertThat(results).hasContent("earlier results");
      String invalidPath = directory.resolve("missing/results.csv").toString();
      fixture
          .runCommand("replay", requests, "--output", invalidPath, "--take-over")
          .assertExitCode(2);
      assertThat(live.submit(new Request().setAccountQuery(8)).join().getReason())
          .isEqualTo(Reason.OK);

      fixture
          .runCommand("replay", requests, "--output=" + results, "--take-over")
          .assertExitCode(0);

      assertThat(results).content().startsWith("row,outcome");
      assertThat(live.submit(new Request().setAccountQuery(8)).join().getReason())
          .isIn(Reason.FENCED, Reason.SESSION_LOST);
    }
  }

  @Test
  void benchSendsNothingUnlessTheLogRecordsATestCluster() throws Exception {
    Path config = fixture.openCluster().directory().getConfigFile();
    Files.writeString(config, "test = true\n" + Files.readString(config));

    CommandProcess.Result result =
        fixture.runCommand("bench", "--rate=10", "--seconds=1", "--take-over");

    assertThat(result.assertExitCode(2).errorOutput()).contains("init --test");
    assertAccount(60_000, "0.0000", "0.0000");
  }

  /** Connecting would fail in this cluster, so another error proves an earlier check. */
  @ParameterizedTest
  @CsvSource({
    "--series=%s/missing/series.csv, cannot open",
    "--share=1/1 --start-at=1 --report=%s/report, the start time"
  })
  void benchChecksItsOptionsBeforeItTakesOver(String options, String expectedError)
      throws Exception {
    String arguments = "--rate=10 --seconds=1 --take-over " + options.formatted(directory);

    assertThat(fixture.runCommand("bench", arguments.split(" ")).errorOutput())
        .contains(expectedError);
  }

  @Test
  void replayRefusesNoRowAsOverloadedWhileOthersTimeOut() throws Exception {
    Path results = directory.resolve("timeouts.csv");

    fixture
        .runCommand(
            "replay",
            writeRequests(9, 500, 50).toString(),
            "--output=" + results,
            "--timeout=0.0002")
        .assertExitCode(1);

    assertThat(readResults(results))
        .map(ResultRow::reason)
        .contains("timeout")
        .doesNotContain("overloaded");
  }

  /** Returns once some requests of a replay that lasts 10 s have been applied. */
  private static CommandProcess startSlowReplay(int account) throws Exception {
    Path results = getSlowResultFile(account);
    CommandProcess replay =
        fixture.startCommand(
            "replay",
            writeRequests(account, 2000, 5000).toString(),
            "--output",
            results.toString(),
            "--timeout=" + CommandProcess.TIMEOUT.toSeconds());
    Polling.Condition hasResults =
        () -> Files.exists(results) && Files.readAllLines(results).size() > 20;
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, hasResults)).isTrue();
    return replay;
  }

  private static Path getSlowResultFile(int account) {
    return directory.resolve("slow-results-" + account + ".csv");
  }

  private static void resendAllRequests(int account, String... options) throws Exception {
    List<ResultRow> results = replayFile(writeRequests(account, 2000, 0), options);
    assertThat(results.getFirst().duplicate()).isTrue();
    assertThat(results.getLast().duplicate()).isFalse();
    assertDecidedInFileOrder(results, 2000);
    assertAccount(account, "1000.0000", "1000.0000");
  }

  /** Writes a deposit and {@code orderCount} orders, of which the deposit covers the first half. */
  private static Path writeRequests(int account, int orderCount, int intervalUs)
      throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("time_us,gateway,type,account,id,symbol,side,quantity,price,amount,order_id");
    lines.add("0,1,deposit,%d,D-1,,,,,%d,".formatted(account, orderCount / 2));
    for (int i = 1; i <= orderCount; i++) {
      lines.add("%d,1,order,%d,A-%d,BRK.B,buy,1,1,,".formatted(i * intervalUs, account, i));
    }
    return Files.write(Files.createTempFile(directory, "requests", ".csv"), lines);
  }

  private static Path addTradingDay(Path requests, int day) throws IOException {
    String text =
        Files.readString(requests)
            .replace("\n", "," + day + "\n")
            .replace("order_id," + day, "order_id,trading_day");
    return Files.writeString(directory.resolve("dated.csv"), text);
  }

  private static List<ResultRow> replayFile(Path requests, String... options) throws Exception {
    Path results = directory.resolve("results.csv");
    List<String> arguments =
        new ArrayList<>(List.of(requests.toString(), "--output", results.toString()));
    arguments.addAll(List.of(options));
    fixture.runCommand("replay", arguments.toArray(String[]::new)).assertExitCode(0);
    return readResults(results);
  }

  private static List<ResultRow> readResults(Path file) throws IOException {
    return Files.readAllLines(file).stream().skip(1).map(ResultRow::parse).toList();
  }

  private static CommandProcess.Result submitRequest(String arguments, int expectedExitCode)
      throws Exception {
    return fixture.runCommand("submit", arguments.split(" ")).assertExitCode(expectedExitCode);
  }

  private static int readTradingDay() throws Exception {
    return fixture.readJson("status", "--json").get("partitions").get(0).get("trading_day").asInt();
  }

  private static JsonNode readAccount(int account) throws Exception {
    return fixture.readJson("account", Integer.toString(account), "--json");
  }

  private static void assertDecidedInFileOrder(List<ResultRow> results, int orderCount) {
    int acceptedCount = 1 + orderCount / 2;
    assertThat(results).hasSize(1 + orderCount);
    assertThat(results)
        .map(row -> Long.parseLong(row.sequence()))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(results.subList(0, acceptedCount)).map(ResultRow::outcome).containsOnly("accepted");
    assertThat(results.subList(acceptedCount, results.size()))
        .map(ResultRow::reason)
        .containsOnly("insufficient_funds");
  }

  private static void assertAccount(int account, String balance, String exposure) throws Exception {
    JsonNode state = readAccount(account);
    assertThat(state.get("balance").asText()).isEqualTo(balance);
    assertThat(state.get("exposure").asText()).isEqualTo(exposure);
  }
}
