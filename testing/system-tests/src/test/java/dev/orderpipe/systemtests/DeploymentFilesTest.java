package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.storage.AuditArchive;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files in {@code deploy/} agree with the product. */
class DeploymentFilesTest {
  private static final Path DEPLOY_DIRECTORY = Path.of("../../deploy");
  private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(30);

  @Test
  void theMonitorOrAGatewayExportsEveryMetricThatAnAlertNames(@TempDir Path directory)
      throws Exception {
    String rules = Files.readString(DEPLOY_DIRECTORY.resolve("prometheus-alerts.yml"));
    Set<String> missingNames = new TreeSet<>(findMatches("(orderpipe_\\w+)", rules));
    assertThat(missingNames).isNotEmpty();
    missingNames.addAll(
        List.of(
            "orderpipe_sequencer_ejections_total",
            "orderpipe_sequencer_rewinds_total",
            "orderpipe_sequencer_replacements_total",
            "orderpipe_poller_spinning_suspended"));
    ClusterFixture fixture = new ClusterFixture(directory);
    GatewayFixture gateways = new GatewayFixture(fixture, directory);
    int port = PortReservations.reservePorts(2);

    try {
      fixture.startCommand("monitor", "--interval=1", "--port=" + port);
      fixture.runCommand("up", "--no-restart").assertExitCode(0);
      fixture.runCommand("submit", "deposit", "--account=1", "--amount=1").assertExitCode(0);
      RawFixClient.logOn(
              gateways.startGateway(2, "--metrics-port=" + (port + 1)), gateways.getTrader())
          .close();
      Polling.waitUntil(
          METRICS_TIMEOUT,
          () -> {
            findMatches("(?m)^(\\w+)", readMetrics(port) + readMetrics(port + 1))
                .forEach(missingNames::remove);
            return missingNames.isEmpty();
          });
    } finally {
      fixture.stopProcesses();
    }

    assertThat(missingNames).isEmpty();
  }

  /** systemd resolves each listed path, so an archive that links to another disk needs its own. */
  @Test
  void systemdUnitMayWriteTheClusterDirectoryAndAnOptionalArchive() throws IOException {
    String unit = Files.readString(DEPLOY_DIRECTORY.resolve("orderpipe.service"));
    Path directory = Path.of(findMatches("(?m)^ExecStart=\\S+ supervise (\\S+)", unit).getFirst());
    NodeConfig node =
        new NodeConfig("sequencer-1", 0, NodeId.ALL.getFirst(), new InetSocketAddress(0));

    assertThat(findMatches("(?m)^ReadWritePaths=(.*)", unit))
        .containsExactly(
            directory.toString(),
            "-" + AuditArchive.of(new ClusterDirectory(directory), node).root());
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }

  /** Returns an empty text until the monitor listens. */
  private static String readMetrics(int port) throws IOException {
    try (InputStream body =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    } catch (ConnectException _) {
      return "";
    }
  }
}
