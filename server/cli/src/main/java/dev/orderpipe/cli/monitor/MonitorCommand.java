package dev.orderpipe.cli.monitor;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.monitor.MonitorServer;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.net.BindException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code monitor} command. */
@Command(
    name = "monitor",
    description = "Serve a read-only status page and Prometheus metrics, until interrupted.",
    showDefaultValues = true)
public final class MonitorCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--address",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "The address to listen on. The server has no authentication.")
  private InetAddress address;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "9080",
      description = "0 selects a free port.")
  private int port;

  @Option(
      names = "--interval",
      paramLabel = "SECONDS",
      defaultValue = "2",
      description = "The time between two polls of the nodes.")
  private int intervalSeconds;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkPortOrZero("--port", port);
    OptionRanges.checkPositive("--interval", intervalSeconds);
    Cluster cluster = Cluster.open(directory.getDirectory()).withCurrentSplits();
    try (MonitorServer server =
        new MonitorServer(
            new InetSocketAddress(address, port),
            InstantSource.system(),
            pollNodes(cluster),
            Instant.now())) {
      String url = formatUrl(server.getPort());
      spec.commandLine().getOut().printf("Status page: %s%nMetrics:     %smetrics%n", url, url);
      while (true) {
        Polling.sleep(Duration.ofSeconds(intervalSeconds));
        cluster = cluster.withCurrentSplits();
        // Live nodes answer at once; the query then waits for the others.
        Instant time = Instant.now();
        server.publishStatus(pollNodes(cluster), time);
      }
    } catch (BindException e) {
      throw CommandException.forFailure("cannot serve " + formatUrl(port) + ": " + e.getMessage());
    }
  }

  private static ClusterStatus pollNodes(Cluster cluster) throws IOException {
    return cluster.queryStatus(cluster.config().getNodes(), /* includeMetrics= */ true);
  }

  private String formatUrl(int boundPort) {
    String host = address.getHostAddress();
    return "http://"
        + (address instanceof Inet6Address ? "[" + host + "]" : host)
        + ":"
        + boundPort
        + "/";
  }
}
