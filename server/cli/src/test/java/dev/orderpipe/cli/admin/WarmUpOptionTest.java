package dev.orderpipe.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.supervisor.Cluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpOptionTest {
  @Test
  void aMachineWithoutNodesHasTheLimitOfAServer(@TempDir Path directory) {
    List<String> hosts = List.of("192.0.2.1", "192.0.2.2", "192.0.2.3");
    ClusterConfig config =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(hosts, 9100, 1));
    Cluster cluster = new Cluster(new ClusterDirectory(directory), config);
    WarmUpOption option = new WarmUpOption();

    assertThat(option.selectLimit(cluster, List.of()))
        .isEqualTo(option.selectLimit(cluster, config.getNodes()));
  }
}
