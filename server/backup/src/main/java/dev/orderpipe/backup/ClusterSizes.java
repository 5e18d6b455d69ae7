package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.operator.ClusterResize;
import java.io.IOException;
import java.util.function.Consumer;

/** The sizes that a cluster's log proves. A machine's {@code cluster.toml} can lack a resize. */
final class ClusterSizes {
  private long accountCount;
  private int gatewayCount;

  void addPartition(RestorePoint point, AuditChain chain) {
    accountCount = Math.max(accountCount, point.getAccountCount());
    gatewayCount =
        Math.max(gatewayCount, Math.max(point.getHighestGatewayId(), chain.getGatewayCount()));
  }

  /** Raises the sizes in {@code directory}, and adds gateway keys if it has the node key. */
  void raiseSizes(ClusterDirectory directory, Consumer<String> report) throws IOException {
    ClusterConfig config = directory.readConfig();
    Long accounts = accountCount > config.accountCount() ? accountCount : null;
    Integer gateways = gatewayCount > config.gatewayCount() ? gatewayCount : null;
    if (accounts == null && gateways == null) {
      return;
    }
    try {
      ClusterConfig raised =
          new ClusterResize(directory, accounts, gateways, /* maxOpenOrders= */ null).writeFiles();
      report.accept(
          "cluster.toml lacked a resize; its copy now has %d accounts and %d gateways."
              .formatted(raised.accountCount(), raised.gatewayCount()));
    } catch (IllegalArgumentException e) {
      directory.getKeyFiles().addGatewayKeys(gatewayCount);
      report.accept(
          "The cluster has at least %d accounts and %d gateways, but %s."
              .formatted(accountCount, gatewayCount, e.getMessage()));
    }
  }
}
