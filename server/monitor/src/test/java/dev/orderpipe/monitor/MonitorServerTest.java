package dev.orderpipe.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Two polls of two partitions. In the second, p1-order-1 is down and p1-risk-2 has diverged. */
class MonitorServerTest {
  private static final String BROWSER_VARIABLE = "ORDERPIPE_TEST_BROWSER";
  private static final String LATENCY = "replica_send_latency_microseconds";
  private static final List<NodeConfig> NODES =
      ClusterConfig.createDefault(1, 10, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 2))
          .getNodes();

  @AutoClose private MonitorServer server;

  @BeforeEach
  void publishTwoPolls() throws IOException {
    server =
        new MonitorServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            InstantSource.fixed(Instant.ofEpochSecond(15)),
            createStatus(0),
            Instant.ofEpochSecond(10));
    server.publishStatus(createStatus(3000), Instant.ofEpochSecond(12));
  }

  @Test
  void exportsNodeMetricsAndDerivedOnes() throws Exception {
    String labels = "{partition=\"1\",role=\"risk\",node=\"p1-risk-2\"";

    assertThat(sendRequest("GET", "metrics").body().lines())
        .containsOnlyOnce(
            "# TYPE orderpipe_" + LATENCY + " histogram",
            "# TYPE orderpipe_reply_decisions_total counter",
            "orderpipe_" + LATENCY + "_bucket" + labels + ",le=\"800\"} 3000",
            "orderpipe_node_digest_differs" + labels + "} 1",
            "orderpipe_node_digest_differs" + labels.replace("-2", "-3") + "} 0",
            "orderpipe_node_lag_records" + labels + "} 70",
            "orderpipe_node_state{partition=\"1\",role=\"order\",node=\"p1-order-1\",state=\"down\"}"
                + " 1",
            "orderpipe_partition_available{partition=\"1\"} 1");
  }

  @Test
  void derivesTrafficAndEventsFromConsecutivePolls() throws Exception {
    JsonNode view = new ObjectMapper().readTree(sendRequest("GET", "status.json").body());

    assertThat(view.at("/partitions/0/traffic"))
        .hasToString(
            "{\"rate\":1500,\"acceptedRate\":1000,\"rejectedRate\":500,\"p99Micros\":800}");
    assertThat(view.at("/partitions/0/trading").toString())
        .contains("\"stalePrices\":3", "{\"ok\":2000,\"kill_switch\":1000}");
    assertThat(view.get("events").findValuesAsText("text"))
        .containsExactly("the digest of p1-risk-2 differs from its group's", "p1-order-1 is down");
  }

  @Test
  void addsThePartitionOfASplit() {
    ClusterHistory history = new ClusterHistory();
    history.addStatus(
        ClusterStatus.combineReports(NODES.subList(0, NODES.size() / 2), Map.of()), Instant.EPOCH);

    ClusterHistory.ClusterView view = history.addStatus(createStatus(0), Instant.ofEpochSecond(2));

    assertThat(view.partitions()).hasSize(2);
    assertThat(view.events())
        .extracting(ClusterHistory.Event::text)
        .contains("a split has added partition 1");
  }

  @Test
  void reportsTheAgeOfItsData() throws Exception {
    assertThat(sendRequest("GET", "metrics").body())
        .contains("orderpipe_monitor_data_age_seconds 3.0");
    assertThat(sendRequest("GET", "status.json").body()).contains("\"ageMs\":3000");
  }

  @Test
  void claimsNoOutageWhenItReachesNoNode() throws Exception {
    server.publishStatus(ClusterStatus.combineReports(NODES, Map.of()), Instant.ofEpochSecond(14));

    assertThat(sendRequest("GET", "metrics").body())
        .contains("orderpipe_partition_state{partition=\"0\",state=\"unknown\"} 1")
        .doesNotContain("orderpipe_partition_available");
    assertThat(sendRequest("GET", "status.json").body())
        .contains("The cluster is in an unknown state (no node answers")
        .doesNotContain("refuses", "does not accept", "p0-risk-1 is down");
  }

  @Test
  void servesOnlyReadsOfKnownPaths() throws Exception {
    assertThat(sendRequest("POST", "metrics").statusCode()).isEqualTo(405);
    assertThat(sendRequest("GET", "jvm/node.options").statusCode()).isEqualTo(404);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = BROWSER_VARIABLE, matches = ".+")
  void drawsTheUnhealthyPartitionInABrowser(@TempDir Path directory) throws Exception {
    assertThat(renderPage(directory))
        .contains(
            "The cluster accepts requests",
            "23 of 24 nodes active",
            "Data is 3 s old",
            ">2,000<",
            ">1,000<",
            "within the 3 ms target",
            "≤ 0.8 ms",
            "Pipeline of partition 1",
            "<li class=\"degraded\">Stale prices <strong>3<",
            "kill_switch <strong>1,000<",
            "<strong>p1-sequencer-1</strong><span>leader</span>",
            "<strong>p1-order-1</strong><span>down</span>",
            "lag 70, digest differs",
            "p1-order-1 is down",
            "&lt;b&gt;detail");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = BROWSER_VARIABLE, matches = ".+")
  void showsTheFirmsKillSwitchAsAFailureInABrowser(@TempDir Path directory) throws Exception {
    server.publishStatus(createStatus(0, /* firmKillSwitch= */ true), Instant.ofEpochSecond(14));

    assertThat(renderPage(directory))
        .containsPattern(
            "id=\"summary\"[^>]* class=\"failed\"[^>]*>[^<]*the firm's kill switch is engaged")
        .contains("24 of 24 nodes active")
        .doesNotContain("accepts requests");
  }

  private static ClusterStatus createStatus(long answerCount) {
    return createStatus(answerCount, /* firmKillSwitch= */ false);
  }

  private static ClusterStatus createStatus(long answerCount, boolean firmKillSwitch) {
    Map<NodeConfig, NodeReport> reports = new HashMap<>();
    for (NodeConfig node : NODES) {
      boolean diverged = answerCount > 0 && node.name().equals("p1-risk-2");
      NodeStatus status =
          new NodeStatus(
              true,
              node.id().index() == 0,
              true,
              1,
              1,
              diverged ? 30 : 100,
              new TreeMap<>(Map.of(20L, diverged ? 1L : 2L)),
              List.of(),
              "<b>detail");
      Map<String, Long> metrics =
          Map.of(
              SummaryMetrics.FIRM_KILL_SWITCH,
              firmKillSwitch ? 1L : 0L,
              "risk_stale_prices",
              3L,
              "reply_decisions_total{reason=\"ok\"}",
              answerCount / 3 * 2,
              "reply_decisions_total{reason=\"kill_switch\"}",
              answerCount / 3,
              LATENCY + "_bucket{le=\"500\"}",
              answerCount / 2,
              LATENCY + "_bucket{le=\"800\"}",
              answerCount,
              LATENCY + "_bucket{le=\"1000\"}",
              answerCount,
              LATENCY + "_count",
              answerCount);
      if (answerCount == 0 || !node.name().equals("p1-order-1")) {
        reports.put(node, new NodeReport(1, status, new TreeMap<>(metrics)));
      }
    }
    return ClusterStatus.combineReports(NODES, reports);
  }

  private String getUrl() {
    return "http://127.0.0.1:" + server.getPort() + "/";
  }

  private HttpResponse<String> sendRequest(String method, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getUrl() + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  private String renderPage(Path directory) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv(BROWSER_VARIABLE),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=500",
                "--dump-dom",
                getUrl()));
    if (System.getProperty("user.name").equals("root")) {
      // Chromium does not start as root with its sandbox.
      command.add(1, "--no-sandbox");
    }
    Path page = directory.resolve("page.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(page.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor(Duration.ofMinutes(2))).as("the browser exited").isTrue();
      return Files.readString(page);
    } finally {
      browser.destroyForcibly();
    }
  }
}
