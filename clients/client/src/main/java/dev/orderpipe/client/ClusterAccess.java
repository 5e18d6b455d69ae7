package dev.orderpipe.client;

import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Where a cluster is, and as whom a client connects to it.
 *
 * @param config the cluster's configuration
 * @param principal the gateway ID, or {@link Principals#OPERATOR}
 * @param key the key of {@code principal}
 */
public record ClusterAccess(ClusterConfig config, int principal, KeySource key) {
  public ClusterAccess {
    Principals.requireValid(principal);
  }

  /**
   * Reads {@code cluster.toml} and the gateway's key. Connecting as a gateway fences any other
   * process that uses {@code gatewayId}.
   */
  public static ClusterAccess readGateway(Path clusterDirectory, int gatewayId) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
    ClusterConfig config = directory.readConfig();
    if (gatewayId < 1 || gatewayId > config.gatewayCount()) {
      throw new IllegalArgumentException(
          "gatewayId must be between 1 and " + config.gatewayCount() + ", but is " + gatewayId);
    }
    return new ClusterAccess(config, gatewayId, directory.getKeyFiles().readClientKey(gatewayId));
  }

  public ClusterAccess withConfig(ClusterConfig newConfig) {
    return new ClusterAccess(newConfig, principal, key);
  }

  /** Reads {@code cluster.toml} and the operator key. Operator sessions never fence each other. */
  public static ClusterAccess readOperator(Path clusterDirectory) throws IOException {
    return readOperator(clusterDirectory, System.getProperty("user.name", ""));
  }

  /** Like {@link #readOperator(Path)}, with the key of the operator {@code name} if that exists. */
  public static ClusterAccess readOperator(Path clusterDirectory, String name) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
    return new ClusterAccess(
        directory.readConfig(), Principals.OPERATOR, directory.getKeyFiles().readOperatorKey(name));
  }

  /** A key that replaces a revoked one cannot share a {@link GatewayConnection}. */
  boolean hasFirstIssue() {
    return key.openKeyring(principal).getKeys().issue() == 0;
  }
}
