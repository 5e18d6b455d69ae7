package dev.orderpipe.systemtests;

import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.TempDir;

/** Starts the cluster, gateway 1 and two clients once for all gateway tests. */
class GatewayTest {
  private static ClusterFixture cluster;
  private static GatewayFixture sharedFixture;
  private static GatewayProcess process;
  private static HttpTestClient httpClient;
  private static FixTestClient fixClient;

  @BeforeAll
  static void startProcesses(@TempDir Path directory) throws Exception {
    cluster = new ClusterFixture(directory);
    sharedFixture = new GatewayFixture(cluster, directory);
    sharedFixture.startCluster();
    process = sharedFixture.startGateway(1);
    httpClient = new HttpTestClient(process, sharedFixture.getTreasury());
    fixClient = new FixTestClient(process, sharedFixture.getTrader());
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    try (var _ = httpClient;
        var _ = fixClient) {
      cluster.stopProcesses();
    }
  }

  @Nested
  class Api extends GatewayApiCases {
    Api() {
      super(sharedFixture, process, httpClient, fixClient);
    }
  }

  @Nested
  class Sessions extends GatewaySessionCases {
    Sessions() {
      super(sharedFixture, process, httpClient, fixClient);
    }
  }

  @Nested
  class BackOffice extends GatewayBackOfficeCases {
    BackOffice() {
      super(sharedFixture, process, httpClient, fixClient);
    }
  }

  @Nested
  class Resends extends GatewayResendCases {
    Resends() {
      super(sharedFixture, process, httpClient, fixClient);
    }
  }
}
