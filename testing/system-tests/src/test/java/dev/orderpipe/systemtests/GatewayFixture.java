package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster with two clients and a TLS key, for which a test starts gateways. */
final class GatewayFixture {
  static final String KEY_STORE_PASSWORD = "test-password";

  record Credentials(String name, String password) {}

  record GatewayProcess(
      CommandProcess process, int fixPort, int httpPort, @Nullable Path keyStore) {
    /** Returns the log, once it contains {@code expected}. */
    String awaitLogText(String expected) throws Exception {
      for (int attempt = 0;
          attempt < 600 && !process.readErrorOutput().contains(expected);
          attempt++) {
        Thread.sleep(50);
      }
      String log = process.readErrorOutput();
      assertThat(log).contains(expected);
      return log;
    }
  }

  private final ClusterFixture cluster;
  private final Path directory;
  private final Credentials treasury;
  private final Credentials trader;

  GatewayFixture(ClusterFixture cluster, Path directory) throws Exception {
    this.cluster = cluster;
    this.directory = directory;
    cluster.initializeCluster("--accounts=100");
    treasury =
        addClient(
            "treasury",
            "--accounts=1-200",
            "--allow-deposits",
            "--allow-withdrawals",
            "--allow-fills",
            "--allow-settlements");
    trader = addClient("trader", "--accounts=1-50");
  }

  void startCluster() throws Exception {
    cluster.runCommand("up", "--no-restart").assertExitCode(0);
  }

  ClusterFixture getCluster() {
    return cluster;
  }

  /** Returns the client that has every privilege on accounts 1 to 200, of which 100 exist. */
  Credentials getTreasury() {
    return treasury;
  }

  /** Returns the client that may only trade, on accounts 1 to 50. */
  Credentials getTrader() {
    return trader;
  }

  Path getClientFile(Credentials client) throws IOException {
    return cluster.openCluster().directory().path().resolve("clients", client.name() + ".json");
  }

  GatewayProcess startGateway(int gatewayId, String... options) throws IOException {
    return startProcess(cluster, gatewayId, PortReservations.reservePorts(2), null, options);
  }

  static GatewayProcess startGateway(ClusterFixture cluster, int gatewayId) throws IOException {
    return startProcess(cluster, gatewayId, PortReservations.reservePorts(2), null);
  }

  void stopGateway(GatewayProcess gateway, boolean isForced) throws Exception {
    ProcessHandle process = gateway.process().getHandle();
    assertThat(isForced ? process.destroyForcibly() : process.destroy()).isTrue();
    gateway.process().awaitResult();
  }

  /** Uses the ports of {@code stopped}. */
  GatewayProcess restartGateway(int gatewayId, GatewayProcess stopped) throws IOException {
    return startProcess(cluster, gatewayId, stopped.fixPort(), null);
  }

  GatewayProcess startTlsGateway(int gatewayId) throws Exception {
    Path keyStore = createKeyStore();
    Path passwordFile = Files.writeString(directory.resolve("password"), KEY_STORE_PASSWORD);
    return startProcess(
        cluster,
        gatewayId,
        PortReservations.reservePorts(2),
        keyStore,
        "--tls-keystore=" + keyStore,
        "--tls-password-file=" + passwordFile);
  }

  Path createKeyStore() throws Exception {
    Path keyStore = directory.resolve("gateway.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=test"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-keystore", keyStore.toString()));
    command.addAll(List.of("-storepass", KEY_STORE_PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    return keyStore;
  }

  private static GatewayProcess startProcess(
      ClusterFixture cluster,
      int gatewayId,
      int fixPort,
      @Nullable Path keyStore,
      String... options)
      throws IOException {
    int httpPort = fixPort + 1;
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of("--id=" + gatewayId, "--fix-port=" + fixPort, "--http-port=" + httpPort));
    CommandProcess process = cluster.startCommand("gateway", arguments.toArray(String[]::new));
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, () -> isListening(httpPort))).isTrue();
    return new GatewayProcess(process, fixPort, httpPort, keyStore);
  }

  Credentials addClient(String... arguments) throws Exception {
    String output = cluster.runCommand("add-client", arguments).assertExitCode(0).output();
    return new Credentials(arguments[0], output.strip());
  }

  private static boolean isListening(int port) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (IOException _) {
      return false;
    }
  }
}
