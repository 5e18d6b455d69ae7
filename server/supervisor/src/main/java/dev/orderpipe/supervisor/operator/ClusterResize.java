package dev.orderpipe.supervisor.operator;

import dev.orderpipe.node.memory.MemoryRequirement;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.ConfigException;
import dev.orderpipe.protocol.config.ConfigParser;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A change of sizes in a cluster directory. It keeps the other lines of {@code cluster.toml}. */
public final class ClusterResize {
  private final ClusterDirectory directory;
  private final ClusterConfig current;
  private final String text;
  private final ClusterConfig config;

  /**
   * Validates the change, and writes nothing. A null value stays as it is.
   *
   * @throws IllegalArgumentException if a value is out of range, or a count would fall
   */
  public ClusterResize(
      ClusterDirectory directory,
      @Nullable Long accountCount,
      @Nullable Integer gatewayCount,
      @Nullable Long maxOpenOrders)
      throws IOException {
    if (accountCount == null && gatewayCount == null && maxOpenOrders == null) {
      throw new IllegalArgumentException("pass --accounts, --gateways or --max-open-orders");
    }
    this.directory = directory;
    current = directory.readConfig();
    String edited = Files.readString(directory.getConfigFile());
    edited = replaceValue(edited, "accounts", accountCount, current.accountCount());
    edited = replaceValue(edited, "gateways", gatewayCount, current.gatewayCount());
    text = replaceValue(edited, "max_open_orders", maxOpenOrders, 1);
    try {
      config = ConfigParser.parseConfig("the new cluster.toml", text);
    } catch (ConfigException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /**
   * Throws an {@link IllegalArgumentException} if a running node could not restart, or could not
   * hold added accounts that are not sparse.
   */
  public void checkRunningNodes(boolean hasSparseAccounts) throws IOException {
    boolean addsGateways = config.gatewayCount() > current.gatewayCount();
    boolean addsAccounts = !hasSparseAccounts && config.accountCount() > current.accountCount();
    if (addsGateways || addsAccounts) {
      for (NodeSummary summary : new Cluster(directory, current).queryStatus().nodes()) {
        if (addsGateways) {
          checkHeap(summary);
        }
        if (addsAccounts && summary.node().id().role() == Role.RISK) {
          checkMachineMemory(summary);
        }
      }
    }
  }

  private void checkMachineMemory(NodeSummary summary) {
    NodeReport report = summary.report();
    long machineBytes = report == null ? 0 : report.getMetric(SummaryMetrics.MACHINE_MEMORY_BYTES);
    if (machineBytes > 0) {
      new MemoryRequirement(config)
          .checkAccountsFit(summary.node().address().getAddress(), machineBytes);
    }
  }

  private void checkHeap(NodeSummary summary) {
    NodeReport report = summary.report();
    long maxCount = report == null ? 0 : report.getMetric(SummaryMetrics.MAX_GATEWAYS);
    if (maxCount > 0 && config.gatewayCount() > maxCount) {
      throw new IllegalArgumentException(
          "%s could not restart with %d gateways, because its heap holds %d; first raise -Xmx in ORDERPIPE_NODE_OPTIONS, and restart it"
              .formatted(summary.node().name(), config.gatewayCount(), maxCount));
    }
  }

  /** Writes the keys of the new gateways, then replaces {@code cluster.toml} atomically. */
  public ClusterConfig writeFiles() throws IOException {
    directory.getKeyFiles().addGatewayKeys(config.gatewayCount());
    directory.replaceConfigText(text);
    return config;
  }

  private static String replaceValue(
      String text, String key, @Nullable Number value, long minimum) {
    if (value == null) {
      return text;
    }
    if (value.longValue() < minimum) {
      throw new IllegalArgumentException(
          "%s must be at least %d, but is %s".formatted(key, minimum, value));
    }
    Matcher line =
        Pattern.compile("(?m)^([ \\t]*" + key + "[ \\t]*=[ \\t]*)[^\\s#]+").matcher(text);
    if (!line.find()) {
      throw new IllegalArgumentException(
          "cluster.toml has no line \"%s = N\"; add it with the current value".formatted(key));
    }
    return line.replaceFirst(Matcher.quoteReplacement(line.group(1) + value));
  }
}
