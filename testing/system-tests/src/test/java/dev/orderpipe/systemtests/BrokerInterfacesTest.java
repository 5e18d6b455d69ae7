package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.TransactTime;

/** The broker's rules through HTTP, FIX, the router and the exports, under venue confirmation. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BrokerInterfacesTest {
  private static ClusterFixture cluster;
  private static GatewayFixture gateways;
  private static GatewayProcess gateway;
  private static HttpTestClient http;

  @TempDir private Path directory;

  private String account;
  private int requestCount;

  @BeforeAll
  static void startProcesses(@TempDir Path directory) throws Exception {
    cluster = new ClusterFixture(directory);
    gateways = new GatewayFixture(cluster, directory);
    gateways.startCluster();
    var office =
        gateways.addClient(
            "office",
            "--accounts=*",
            "--allow-fills",
            "--allow-venue-events",
            "--allow-account-changes",
            "--allow-loads",
            "--allow-reference-prices");
    gateway = gateways.startGateway(1);
    http = new HttpTestClient(gateway, office);
    Path instruments =
        Files.writeString(
            directory.resolve("instruments.csv"),
            "symbol,reference_price,shortable\nIBM,190,true\nBRK/B,400,true\n");
    cluster.runCommand("instruments", instruments.toString(), "--cause=test").assertExitCode(0);
    cluster.runCommand("venue-confirmation", "enable", "--cause=test").assertExitCode(0);
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    try (var _ = http) {
      cluster.stopProcesses();
    }
  }

  @ParameterizedTest
  @CsvSource({"FIX.4.4, ACME:44, 528=A", "FIX.4.2, ACME:42, 47=A"})
  void aFixEngineReplacesAndCancelsAnOrder(String version, String name, String capacity)
      throws Exception {
    openCashAccount(name);
    var credentials = gateways.addClient(version, "--accounts=ACME:*");
    try (FixTestClient fix =
        new FixTestClient(gateway, credentials, version, "ResetOnLogon=Y\nSenderSubID=ann\n")) {
      Message accepted =
          fix.requestReport(
              createMessage("D", "11=A", "38=500", "40=2", "44=190", "59=1", capacity));
      assertFields(accepted, "150=0", "59=1");
      String orderId = "37=" + accepted.getString(37);
      String order = "'order_id':'A','order_day':" + accepted.getString(37).split("/", -1)[0];
      postRequest("fills", order + ",'quantity':200,'price':190", "ok");

      assertFields(
          fix.requestReport(createMessage("G", "11=R", "41=A", "38=400", "40=2", "44=191")),
          "150=E",
          "39=E",
          orderId,
          "38=500",
          "44=190.0000",
          "151=300",
          "14=200",
          "6=190");
      assertAccount("62000.0000", "57000.0000");
      assertFields(
          fix.requestReport(createMessage("G", "11=R2", "41=A", "38=400", "40=2", "44=192")),
          "35=9",
          "434=2",
          "39=E",
          "102=3");
      postRequest("venue-replaces", order.replace("'A'", "'R'"), "ok");
      assertAccount("62000.0000", "38200.0000");
      assertFields(
          fix.requestReport(createMessage("H", "11=R", orderId)),
          "39=1",
          orderId,
          "38=400",
          "44=191.0000",
          "151=200",
          "59=1");

      assertFields(
          fix.requestReport(createMessage("F", "11=C", "41=R")),
          "150=6",
          "39=6",
          "38=400",
          "151=200",
          "14=200");
      postRequest("fills", order + ",'quantity':200,'price':191", "ok");
      assertFields(
          fix.requestReport(createMessage("F", "11=C2", "41=R", orderId)),
          "35=9",
          "434=1",
          "39=2",
          "102=0",
          orderId);
      assertFields(fix.requestReport(createMessage("H", "11=R")), "39=2", "14=400", "6=190.5");
      assertAccount("23800.0000", "0.0000");

      assertFields(
          fix.requestReport(createMessage("D", "11=S", "38=1", "40=3", capacity)), "150=8");
      assertThat(fix.getSentRejects()).isEmpty();
    }
    assertThat(awaitAuditRows("gateway_rejection"))
        .filteredOn(row -> List.of("A", "S").contains(row.get("id")))
        .allMatch(row -> !row.get("transact_time").isEmpty())
        .map(row -> CsvRows.getValues(row, "type", "reason", "client", "trader", "capacity"))
        .containsExactly(
            List.of("order", "ok", version, "ann", "agency"),
            List.of("gateway_rejection", "gateway_rejected", version, "ann", "agency"));
  }

  @Test
  void anInstrumentFileKeepsTheValuesOfItsMissingColumns() throws Exception {
    assertThat(loadOption(",status,multiplier,shortable", "2,halted,100,true"))
        .containsExactly("2.0000", "halted", "100", "true");
    assertThat(loadOption("", "3")).containsExactly("3.0000", "halted", "100", "true");
    assertThat(loadOption(",status", ",")).containsExactly("3.0000", "active", "100", "true");
    assertThat(cluster.runCommand("audit", "--format=jsonl").assertExitCode(0).output())
        .contains("\"setting\":\"status=active\"");
  }

  @Test
  void aLimitForAnUnopenedAccountNamesTheCause() throws Exception {
    var result =
        cluster.runCommand("order-limit", "--account=UNOPENED", "--max-quantity=1", "--cause=test");
    assertThat(result.assertExitCode(1).errorOutput()).contains("must be opened first");
  }

  /** It is the last, because it stops the cluster. */
  @Test
  @Order(Integer.MAX_VALUE)
  void theRouterHandlesEveryStepOfAnOrderAndItsOwnRestart() throws Exception {
    openCashAccount("5DB-10042-1");
    postRequest("positions", "'symbol':'BRK/B','quantity':20000", "ok");
    Path clusterPath = cluster.openCluster().directory().path();
    String earlierPosition;
    try (RouterProcess router = new RouterProcess(clusterPath, directory, 2, 0)) {
      router.awaitRouted(
          submitOrder("RACE", "'symbol':'IBM','side':'buy','quantity':150.5,'price':191"));
      earlierPosition = Files.readString(router.getPositionFile());
      postRequest("cancels", "'order_id':'RACE'", "pending");
      submitOrder(
          "IOC", "'symbol':'BRK/B','side':'sell','quantity':130,'price':399,'time_in_force':'ioc'");
      submitOrder("LARGE", "'symbol':'BRK/B','side':'sell','quantity':10001,'price':500");
      submitOrder(
          "GTC", "'symbol':'BRK/B','side':'sell','quantity':10,'price':500,'time_in_force':'gtc'");
      submitOrder("DAY", "'symbol':'IBM','side':'sell_short','quantity':10,'price':200");
      router.awaitRouted(
          submitOrder("CHANGED", "'symbol':'IBM','side':'buy','quantity':50,'price':180"));
      router.awaitRouted(
          postRequest("replaces", "'order_id':'GTC','quantity':10001,'price':500", "pending"));
      assertThat(
              router.awaitRouted(
                  postRequest(
                      "replaces", "'order_id':'CHANGED','quantity':250,'price':185", "pending")))
          .map(line -> line.replace(" account=5DB-10042-1 id=", " "))
          .containsExactly(
              "partially-filled RACE",
              "filled RACE",
              "cancel-rejected RACE",
              "partially-filled IOC",
              "cancelled IOC",
              "rejected LARGE",
              "resting GTC",
              "resting DAY",
              "resting CHANGED",
              "replace-rejected GTC",
              "replaced CHANGED");
    }
    // 100,000 - 150.5 * 190 + 100 * 400, and 250 * 185 + 10 * 200.
    assertAccount("111405.0000", "48250.0000");
    assertThat(
            http.getJson("/v1/accounts/" + account + "/orders", 200)
                .findValuesAsText("open_quantity"))
        .containsExactlyInAnyOrder("10", "10", "250");
    assertThat(
            http.getJson("/v1/accounts/" + account + "/orders?cursor=0&ids=true", 200)
                .findValuesAsText("id"))
        .containsExactlyInAnyOrder("GTC", "DAY", "CHANGED");

    http.postJson("/v1/reference-prices", "{'prices':{'IBM':'184.000125'}}", 200);
    cluster.runCommand("end-of-day").assertExitCode(0);
    assertAccount("111405.0000", "48250.0000");
    Files.writeString(directory.resolve("position"), earlierPosition);
    try (RouterProcess router = new RouterProcess(clusterPath, directory, 2, 0)) {
      router.awaitRouted(submitOrder("MASS", "'symbol':'IBM','side':'buy','quantity':1,'price':1"));
      assertAccount("93004.9875", "1.0000");
      router.awaitRouted(postRequest("mass-cancels", "'trader':'ann'", "pending"));
      submitOrder("KILLED", "'symbol':'IBM','side':'buy','quantity':1,'price':1");
      cluster
          .runCommand(
              "kill-switch", "engage", "--account=" + account, "--cancel-orders", "--cause=test")
          .assertExitCode(0);
      assertThat(
              router.awaitRouted(
                  postRequest("account-statuses", "'account_status':'closing_only'", "ok")))
          .map(line -> line.replace(" account=5DB-10042-1 id=", " "))
          .containsExactly(
              "partially-filled CHANGED",
              "expired DAY",
              "expired CHANGED",
              "resting MASS",
              "cancelled GTC",
              "cancelled MASS",
              "resting KILLED",
              "cancelled KILLED");
    }
    assertThat(directory.resolve("errors")).isEmptyFile();
    assertThat(http.getJson("/v1/instruments/IBM", 200).get("reference_price").asText())
        .isEqualTo("184.000125");
    assertThat(
            http.getJson("/v1/accounts/" + account + "/positions", 200)
                .findValuesAsText("quantity"))
        .containsExactlyInAnyOrder("19900", "250.5");
    assertExports(cluster);
    assertExportsAfterRestore();
  }

  private void assertExportsAfterRestore() throws Exception {
    Path backup = directory.resolve("backup");
    cluster.runCommand("backup", backup.toString()).assertExitCode(0);
    cluster.stopProcesses();
    Path target = directory.resolve("restored");
    try (var restore =
        new CommandProcess(
            directory,
            List.of("restore", backup.toString(), target.toString(), "--accept-data-loss"))) {
      restore.awaitResult().assertExitCode(0);
    }
    ClusterFixture restored = new ClusterFixture(directory, new ClusterDirectory(target));
    try {
      restored.runCommand("up", "--no-restart").assertExitCode(0);
      assertExports(restored);
    } finally {
      restored.stopProcesses();
    }
  }

  private void assertExports(ClusterFixture source) throws Exception {
    Path accounts = directory.resolve("accounts.csv");
    Path positions = directory.resolve("positions.csv");
    source
        .runCommand("accounts", "--output=" + accounts, "--positions=" + positions)
        .assertExitCode(0);
    assertThat(Files.readString(accounts))
        .containsPattern("\n5DB-10042-1,93004.9875,0.0000,0,0.0000,0,\\d+,cash,closing_only\n");
    assertThat(Files.readString(positions))
        .contains(
            "\n5DB-10042-1,BRK/B,buy,19900,0.0000,0,", "\n5DB-10042-1,IBM,buy,250.5,0.0000,0,");
  }

  /** Loads one row for the symbol OPTION, and returns the properties that it then has. */
  private List<String> loadOption(String optionalColumns, String cells) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("option.csv"),
            "symbol,reference_price" + optionalColumns + "\nOPTION," + cells);
    cluster.runCommand("instruments", file.toString(), "--cause=test").assertExitCode(0);
    JsonNode instrument = http.getJson("/v1/instruments/OPTION", 200);
    return Stream.of("reference_price", "status", "multiplier", "shortable")
        .map(name -> instrument.get(name).asText())
        .toList();
  }

  private void openCashAccount(String name) throws Exception {
    account = name;
    postRequest("accounts", "'account_type':'cash'", "ok");
    postRequest("balances", "'amount':100000", "ok");
  }

  private long submitOrder(String id, String fields) throws Exception {
    return postRequest("orders", id, fields, "ok");
  }

  private long postRequest(String resource, String fields, String expectedReason) throws Exception {
    return postRequest(resource, "H-" + ++requestCount, fields, expectedReason);
  }

  /** Returns the sequence number of the decision. */
  private long postRequest(String resource, String id, String fields, String expectedReason)
      throws Exception {
    JsonNode decision =
        http.postJson(
            "/v1/" + resource, "{'account':'%s','id':'%s',%s}".formatted(account, id, fields), 200);
    assertThat(decision.get("reason").asText())
        .as("%s %s", resource, fields)
        .isEqualTo(expectedReason);
    return decision.get("sequence").asLong();
  }

  private void assertAccount(String expectedBalance, String expectedExposure) throws Exception {
    JsonNode state = http.getJson("/v1/accounts/" + account, 200);
    assertThat(List.of(state.get("balance").asText(), state.get("exposure").asText()))
        .containsExactly(expectedBalance, expectedExposure);
  }

  /** Returns the account's rows once one has {@code type}. */
  private List<CSVRecord> awaitAuditRows(String type) throws Exception {
    Path file = directory.resolve("audit.csv");
    long deadlineNs = System.nanoTime() + CommandProcess.TIMEOUT.toNanos();
    do {
      cluster.runCommand("audit", "--account=" + account, "--output=" + file).assertExitCode(0);
    } while (!Files.readString(file).contains(type) && System.nanoTime() < deadlineNs);
    return CsvRows.readRows(file);
  }

  /**
   * Returns a message about a buy of IBM. Each of {@code fields} has the form {@code tag=value}.
   */
  private Message createMessage(String type, String... fields) {
    Message message = new Message();
    message.getHeader().setString(MsgType.FIELD, type);
    for (String field :
        Stream.concat(Stream.of("1=" + account, "55=IBM", "54=1"), Stream.of(fields)).toList()) {
      message.setString(Integer.parseInt(field.split("=", 2)[0]), field.split("=", 2)[1]);
    }
    if (!type.equals(MsgType.ORDER_STATUS_REQUEST)) {
      message.setField(new TransactTime());
    }
    return message;
  }
}
