package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.CsvRows.getValues;
import static dev.orderpipe.systemtests.CsvRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.orderpipe.backup.Restore;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the cluster directories that {@code record-release} recorded from released commits. */
class UpgradeTest {
  private static final Pattern RECORDED_PORT = Pattern.compile("\\b156(\\d\\d)\\b");

  private final Map<String, CSVRecord> openOrders = new LinkedHashMap<>();
  private final List<List<String>> expectedAuditRows = new ArrayList<>();
  @TempDir private Path directory;
  private ClusterFixture fixture;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void keepsEverythingThatTheFirstReleaseStored() throws Exception {
    unpackRelease("4346c72");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    retryRequests("A");
    openOrders.clear(); // Day 1 was closed.
    retryRequests("B");
    retryRequests("C");
    BigDecimal openQuantity =
        openOrders.values().stream()
            .filter(order -> order.get("account").equals("5"))
            .map(order -> new BigDecimal(order.get("quantity")))
            .reduce(BigDecimal::add)
            .orElseThrow();
    assertExposureOfAccount5(openQuantity.multiply(new BigDecimal("10.5")));
    assertThat(fixture.runCommand("orders", "5").assertExitCode(0).output())
        .contains("status=open")
        .doesNotContain("null", "open_quantity=0");

    fixture.killNodes(fixture.openCluster().config().getNodes());
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    cancelOpenOrders();
    assertExposureOfAccount5(BigDecimal.ZERO);
    assertThat(submitOrder(3, 1)).contains("kill_switch");
    assertThat(submitOrder(5, 13)).contains("quantity_limit");
    assertThat(submitOrder(5, 12)).contains("accepted");

    Path backup = directory.resolve("backup");
    fixture.runCommand("backup", backup.toString()).assertExitCode(0);
    fixture.stopProcesses();
    assertAuditHasAllDecisions();

    Path restored = directory.resolve("restored");
    Restore.restoreCluster(backup, restored);
    fixture = new ClusterFixture(directory, new ClusterDirectory(restored));
    assertAuditHasAllDecisions();
  }

  /** The fixture's date is in the past or the future of the test's clock, or is its current one. */
  @ParameterizedTest
  @ValueSource(strings = {"4346c72-uneven-logs", "5851d0f4", "202164c2"})
  void keepsTheAuditRowsAndExecutesNoFixResend(String release) throws Exception {
    unpackRelease(release);
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    GatewayFixture.Credentials desk =
        new GatewayFixture.Credentials(
            "desk", fixture.runCommand("add-client", "desk", "--accounts=21").output().strip());

    try (RawFixClient client =
        RawFixClient.logOn(GatewayFixture.startGateway(fixture, /* gatewayId= */ 1), desk)) {
      for (String line : Files.readAllLines(directory.resolve("fix-requests.txt"))) {
        String fields = line.substring(2);
        for (String resend :
            List.of(fields, fields.replaceFirst("60=.*", "60=" + RawFixClient.formatNow()))) {
          client.sendText(client.formatMessage(line.charAt(0), "97=Y|" + resend));
          assertThat(client.readMessage()).doesNotContain("|150=8|");
        }
      }
    }

    JsonNode account = fixture.readJson("account", "21", "--json");
    assertThat(account.get("exposure").asText()).isEqualTo("20.0000");
    assertThat(
            fixture
                .runCommand("audit", "--from=1", "--id=FIX-2")
                .assertExitCode(0)
                .output()
                .lines())
        .filteredOn(row -> row.contains(",accepted,ok,,"))
        .hasSize(2);
    expectRecordedRows(_ -> true);
    assertAuditHasAllDecisions();
    if (!release.startsWith("4346c72")) {
      assertRouterFillsOldOrders();
    }
  }

  @Test
  void servesOldRowsAndRebuildsAStageFromAnOldBackup() throws Exception {
    int openDay = 6;
    unpackRelease("202164c2");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    submitRequest("cancel --account=21 --id=X-1 --order-id=FIX-1");
    fixture.runCommand("backup", directory.resolve("new-backup").toString()).assertExitCode(0);

    assertThat(fixture.runCommand("follow", "--from=1", "--to=3000").assertExitCode(0).output())
        .contains("\"id\":\"FIX-1\"", "\"trading_day\":" + openDay)
        .isEqualTo(fixture.runCommand("audit", "--from=1", "--to=3000", "--format=jsonl").output());
    assertThat(fixture.runCommand("audit", "--trading-day=" + openDay).assertExitCode(0).output())
        .contains(",B1199,", ",C0,")
        .doesNotContain(",A1199,", ",X-1,");

    fixture.runCommand("down").assertExitCode(0);
    deleteDataFiles("order-.");
    fixture.runCommand("up", "--no-restart", "--host=127.0.0.1").assertExitCode(0);
    fixture
        .runCommand("rebuild", "order-1", directory.resolve("backup").toString())
        .assertExitCode(0);
    fixture.runCommand("up", "--no-restart").assertExitCode(0);

    assertThat(submitRequest("deposit --account=21 --id=FIX-0 --amount=100"))
        .contains("duplicate=true");
  }

  @Test
  void restoresAnOldBackup() throws Exception {
    unpackRelease("202164c2");
    Path restored = directory.resolve("restored");
    Files.copy(
        directory.resolve("cluster/cluster.toml"),
        directory.resolve("backup/cluster.toml"),
        StandardCopyOption.REPLACE_EXISTING);

    Restore.restoreCluster(directory.resolve("backup"), restored);
    fixture = new ClusterFixture(directory, new ClusterDirectory(restored));
    fixture.runCommand("up", "--no-restart").assertExitCode(0);

    assertThat(submitRequest("deposit --account=21 --id=FIX-0 --amount=100"))
        .contains("duplicate=true");
    assertThat(submitRequest("cancel --account=21 --id=X-1 --order-id=FIX-1")).contains("accepted");
    expectRecordedRows(row -> !row.getId().startsWith("C"));
    assertAuditHasAllDecisions();
  }

  @Test
  void backupFailsIfTheOldLogEndsBeforeTheAuditRecord() throws Exception {
    unpackRelease("4346c72");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    Map<Path, byte[]> intactSegments = new LinkedHashMap<>();
    for (Path file : FileTrees.listTree(directory.resolve("cluster/data"))) {
      if (file.getParent().endsWith("pre-upgrade") && file.toString().endsWith(".segment")) {
        byte[] bytes = Files.readAllBytes(file);
        intactSegments.put(file, bytes.clone());
        Arrays.fill(bytes, 32 << 10, bytes.length, (byte) 0);
        Files.write(file, bytes);
      }
    }
    Path backup = directory.resolve("backup");

    assertThat(fixture.runCommand("backup", backup.toString()).assertExitCode(1).errorOutput())
        .contains("has the current state", "is incomplete");
    assertThatThrownBy(() -> Restore.restoreCluster(backup, directory.resolve("restored")))
        .hasMessageContaining("--accept-audit-gap");

    for (Map.Entry<Path, byte[]> segment : intactSegments.entrySet()) {
      Files.write(segment.getKey(), segment.getValue());
    }
    fixture.runCommand("backup", backup.toString()).assertExitCode(0);
  }

  /** The other sample's log stands for one whose entries an accepted data loss has removed. */
  @Test
  void auditFailsForPreUpgradeRowsOfAnotherHistory() throws Exception {
    unpackRelease("4346c72-warm-up");
    Path otherCluster = Files.move(directory.resolve("cluster"), directory.resolve("other"));
    unpackRelease("4346c72");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    fixture.runCommand("audit", "--to=100").assertExitCode(0);

    Path otherSegment =
        FileTrees.listFiles(otherCluster.resolve("data/sequencer-1"), "*.segment").getFirst();
    Path preUpgrade = directory.resolve("cluster/data/sequencer-1/pre-upgrade");
    FileTrees.deleteTree(preUpgrade);
    Files.copy(otherSegment, Files.createDirectory(preUpgrade).resolve(otherSegment.getFileName()));

    assertThat(
            fixture
                .runCommand("audit", "--sequencer=sequencer-1", "--to=100")
                .assertExitCode(1)
                .errorOutput())
        .contains("1 to 100 may be of a lost history");
  }

  /** After a failed copy and a restart, this release renamed the archive and began another. */
  @Test
  void auditsAnArchiveThatTheFirstReleaseRenamed() throws Exception {
    unpackRelease("4346c72");
    // The nodes were killed under load, and no log records the commit of the last request.
    CommandProcess.Result crashed = fixture.runCommand("audit", "--sequencer=sequencer-1");
    assertThat(crashed.assertExitCode(1).errorOutput()).contains("numbers 4379 to 4379)");
    String expected = crashed.output();
    Path archive =
        Files.createDirectories(directory.resolve("cluster/archive/sequencer-1-until-1"));
    String segment = "log-000000000001.segment";
    Files.move(
        directory.resolve("cluster/data/sequencer-1").resolve(segment), archive.resolve(segment));

    assertThat(
            fixture
                .runCommand("audit", "--sequencer=sequencer-1", "--to=4378")
                .assertExitCode(0)
                .output())
        .contains(",deposit,")
        .isEqualTo(expected);
  }

  @Test
  void auditsALogWithWarmUpTrafficAsTheReleaseDid() throws Exception {
    unpackRelease("4346c72-warm-up");
    Path audit = directory.resolve("new-audit.csv");
    // The sample has only one sequencer's log, which cannot prove where the history ends.
    fixture.runCommand("audit", "--to=57744", "--output=" + audit).assertExitCode(0);

    assertThat(readRows(audit))
        .hasSize(4)
        .zipSatisfy(
            readRows(directory.resolve("audit.csv")),
            (row, expected) -> assertThat(row.toMap()).containsAllEntriesOf(expected.toMap()));
  }

  /** A fill closes the order in a replay from the first entry, but not in the migrated state. */
  @Test
  void auditsAMigratedOrderCorrectlyOrFails() throws Exception {
    unpackRelease("4346c72");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    submitRequest("fill --account=5 --id=F-1 --order-id=B44 --quantity=6 --price=1");
    assertThat(submitRequest("cancel --account=5 --id=X-1 --order-id=B44")).contains("accepted");
    fixture.runCommand("account", "5").assertExitCode(0); // Makes the log record the commit.
    fixture.runCommand("down").assertExitCode(0);

    deleteDataFiles("audit-.*");
    assertThat(fixture.runCommand("audit", "--id=X-1").assertExitCode(0).output())
        .contains(",accepted,");

    for (String pattern : List.of("risk-.*", "pre-upgrade")) {
      deleteDataFiles(pattern);
      CommandProcess.Result result = fixture.runCommand("audit", "--id=X-1").assertExitCode(1);
      assertThat(result.output()).doesNotContain("X-1");
      assertThat(result.errorOutput()).contains("lacks the stages' snapshots");
    }
  }

  /**
   * The stages' snapshots have the requests of account 1, and only the log has those of account 2.
   */
  @Test
  void keepsTheDecisionsOfTheFirstRules() throws Exception {
    unpackRelease("5851d0f4-first-rules");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    assertFirstRulesEnded(2);
    fixture.runCommand("down").assertExitCode(0);
    assertAuditStartsWith("audit.csv");
    deleteDataFiles("audit-.*");
    assertAuditStartsWith("audit.csv");

    ClusterDirectory backup = new ClusterDirectory(directory.resolve("backup"));
    Files.writeString(
        backup.getConfigFile(), Files.readString(directory.resolve("cluster/cluster.toml")));
    backup.getKeyFiles().generateKeys(4);
    Restore.restoreCluster(backup.path(), directory.resolve("restored"));
    fixture.stopProcesses(); // Also deletes the proofs, which would outlast the sample's copy.
    fixture = new ClusterFixture(directory, new ClusterDirectory(directory.resolve("restored")));
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    assertFirstRulesEnded(1);
    assertAuditStartsWith("backup-audit.csv");
  }

  /** The demo exchange fills every buy. The first release's orders are not in the feed. */
  private void assertRouterFillsOldOrders() throws Exception {
    long sequence = fixture.readJson("account", "21", "--json").get("sequence").asLong();
    Path routerDirectory = directory.resolve("router");
    try (RouterProcess router =
        new RouterProcess(fixture.openCluster().directory().path(), routerDirectory, 2, 0)) {
      assertThat(router.awaitRouted(sequence))
          .hasSizeGreaterThan(50)
          .contains("filled account=21 id=FIX-1");
    }
    assertThat(Files.readString(routerDirectory.resolve("errors"))).doesNotContain("reconcile");
    assertThat(fixture.readJson("account", "21", "--json").get("open_orders").asLong()).isZero();
  }

  private void assertFirstRulesEnded(int account) throws Exception {
    for (int closeCount = 0; closeCount < 2; closeCount++) {
      JsonNode state = fixture.readJson("account", "" + account, "--json");
      assertThat(state.get("balance").asText()).isEqualTo("2000.0000");
      assertThat(state.get("exposure").asText()).isEqualTo("500.0000");
      fixture.runCommand("end-of-day", "--force").assertExitCode(0);
    }
    assertThat(submitRequest("deposit --id=D --amount=1000 --account=" + account))
        .contains("reason=day_expired");
  }

  private void assertAuditStartsWith(String recordedFile) throws Exception {
    Path audit = directory.resolve("new-audit.csv");
    Files.deleteIfExists(audit);
    fixture.runCommand("audit", "--output=" + audit).assertExitCode(0);
    List<CSVRecord> expectedRows = readRows(directory.resolve(recordedFile));
    assertThat(readRows(audit).subList(0, expectedRows.size()))
        .zipSatisfy(
            expectedRows,
            (row, expected) -> assertThat(row.toMap()).containsAllEntriesOf(expected.toMap()));
  }

  private void expectRecordedRows(Predicate<RecordedRelease.Row> filter) throws IOException {
    for (RecordedRelease.Row row : new RecordedRelease(directory).readRequests()) {
      if (row.sequence() != 0 && filter.test(row)) {
        expectedAuditRows.add(List.of(row.getId(), row.reason(), Long.toString(row.sequence())));
      }
    }
  }

  private void assertAuditHasAllDecisions() throws Exception {
    Path audit = directory.resolve("audit.csv");
    fixture.runCommand("audit", "--output=" + audit).assertExitCode(0);
    Set<List<String>> missingRows = new HashSet<>(expectedAuditRows);
    readRows(audit).forEach(row -> missingRows.remove(getValues(row, "id", "reason", "sequence")));
    assertThat(missingRows).as("decisions without an audit row").isEmpty();
  }

  private void deleteDataFiles(String namePattern) throws IOException {
    for (Path path : FileTrees.listTree(directory.resolve("cluster/data"))) {
      if (path.getFileName().toString().matches(namePattern)) {
        FileTrees.deleteTree(path);
      }
    }
  }

  private String submitRequest(String options) throws Exception {
    return fixture.runCommand("submit", options.split(" ")).output();
  }

  private void unpackRelease(String release) throws Exception {
    ClusterDirectory cluster = RecordedRelease.unpack(release, directory).getCluster();
    fixture = new ClusterFixture(directory, cluster);
    int basePort = PortReservations.reservePorts(ClusterFixture.PORT_COUNT);
    Files.writeString(
        cluster.getConfigFile(),
        RECORDED_PORT
            .matcher(Files.readString(cluster.getConfigFile()))
            .replaceAll(port -> String.valueOf(basePort + Integer.parseInt(port.group(1)))));
    cluster.getKeyFiles().generateKeys(4);
  }

  private void retryRequests(String prefix) throws Exception {
    Path requestFile = directory.resolve("requests-" + prefix + ".csv");
    List<CSVRecord> requests = readRows(requestFile);
    List<CSVRecord> recorded = readRows(directory.resolve("results-" + prefix + ".csv"));
    assertThat(
            fixture
                .runCommand(
                    "replay",
                    requestFile.toString(),
                    "--output=" + directory.resolve("results.csv"))
                .assertExitCode(2)
                .errorOutput())
        .contains("trading_day");
    List<CSVRecord> results = replayFile(removeDayNumbers(requestFile));
    assertThat(results).hasSameSizeAs(requests).hasSameSizeAs(recorded);
    for (int index = 0; index < requests.size(); index++) {
      CSVRecord request = requests.get(index);
      CSVRecord result = results.get(index);
      if (!recorded.get(index).get("sequence").isEmpty()) {
        assertThat(getValues(result, "row", "outcome", "reason", "sequence"))
            .isEqualTo(getValues(recorded.get(index), "row", "outcome", "reason", "sequence"));
        assertThat(result.get("duplicate")).isEqualTo("true");
      }
      expectedAuditRows.add(
          List.of(request.get("id"), result.get("reason"), result.get("sequence")));
      if (result.get("outcome").equals("accepted")) {
        openOrders.remove(request.get("order_id"));
        if (request.get("type").equals("order")) {
          openOrders.put(request.get("id"), request);
        }
      }
    }
  }

  private Path removeDayNumbers(Path requestFile) throws IOException {
    String undated = Files.readString(requestFile).replaceAll("(?m)^(\\d+,\\d+),\\d+,", "$1,,");
    return Files.writeString(directory.resolve("undated.csv"), undated);
  }

  private void cancelOpenOrders() throws Exception {
    List<String> lines = new ArrayList<>(List.of("time_us,gateway,type,account,id,order_id"));
    openOrders.forEach(
        (id, order) -> lines.add("0,1,cancel,%s,X%s,%s".formatted(order.get("account"), id, id)));
    assertThat(replayFile(Files.write(directory.resolve("cancels.csv"), lines)))
        .hasSizeGreaterThan(100)
        .allMatch(result -> result.get("outcome").equals("accepted"));
  }

  private List<CSVRecord> replayFile(Path requests) throws Exception {
    Path results = directory.resolve("results.csv");
    fixture.runCommand("replay", requests.toString(), "--output=" + results).assertExitCode(0);
    return readRows(results);
  }

  private void assertExposureOfAccount5(BigDecimal expected) throws Exception {
    JsonNode account = fixture.readJson("account", "5", "--json");
    assertThat(account.get("balance").asText()).isEqualTo("6000.0000");
    assertThat(new BigDecimal(account.get("exposure").asText())).isEqualByComparingTo(expected);
  }

  private String submitOrder(int account, int quantity) throws Exception {
    String options =
        "order --account=%d --quantity=%d --id=N%<d --symbol=X --side=buy --price=1"
            .formatted(account, quantity);
    return submitRequest(options);
  }
}
