package dev.orderpipe.chaos;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.load.LoadScope;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A session of the last gateway on the last account, which the generated load leaves unused. */
final class SpareGateway implements AutoCloseable {
  private final GatewayClient client;
  private final long account;

  SpareGateway(Cluster cluster) throws IOException {
    ClusterAccess access =
        ClusterAccess.readGateway(cluster.directory().path(), cluster.config().gatewayCount());
    client =
        GatewayClient.connect(
            access,
            GatewaySettings.DEFAULT.withMaxQueueDelay(GatewaySettings.DEFAULT.requestTimeout()));
    account = cluster.config().accountCount();
  }

  /** Returns the gateways and accounts that remain for the generated load. */
  static LoadScope createLoadScope(ClusterConfig config, LoadPlan plan) {
    Range gateways = new Range(1, config.gatewayCount() - 1);
    Range accounts = new Range(1, Math.toIntExact(config.accountCount() - 1));
    return new LoadScope(gateways, accounts, LoadScope.selectThreadCount(config, gateways, plan));
  }

  /** Deposits one unit of money. */
  CompletableFuture<Result> submitDeposit(String id) {
    return client.submit(new Request().setDeposit(account, id, 1));
  }

  Result queryAccount() {
    return client.submit(new Request().setAccountQuery(account)).join();
  }

  @Override
  public void close() {
    client.close();
  }
}
