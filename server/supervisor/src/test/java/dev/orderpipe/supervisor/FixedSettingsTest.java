package dev.orderpipe.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.node.OwnerFile;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FixedSettingsTest {
  private static final List<String> ONE_HOST = List.of("127.0.0.1");

  @TempDir Path root;

  @Test
  void refusesAnotherPartitionCountAlthoughItRenamesTheNodes() throws IOException {
    recordStart(createConfig(1, ONE_HOST, 1));

    assertThatThrownBy(() -> openCluster(createConfig(1, ONE_HOST, 2)))
        .hasMessageContainingAll("has partitions = 2", "was written with partitions = 1");
  }

  @Test
  void refusesAnotherDatagramSize() throws IOException {
    recordStart(createConfig(1, ONE_HOST, 1));

    assertThatThrownBy(() -> openCluster(createConfig(1, ONE_HOST, 1).withDatagramBytes(1472)))
        .hasMessageContainingAll("datagram_bytes = 1472", "datagram_bytes = 65000");
  }

  @Test
  void ignoresOtherClustersAndSettingsThatMayChange() throws IOException {
    recordStart(createConfig(2, ONE_HOST, 2));
    recordStart(createConfig(1, ONE_HOST, 1));

    assertThat(openCluster(createConfig(1, ONE_HOST, 1).withCounts(7, 7)).config().accountCount())
        .isEqualTo(7);
  }

  @Test
  void formatsNothingAfterTheHostsWereExchanged() throws IOException {
    // No packet is sent: an address of the documentation range merely cannot be bound.
    ClusterConfig config = createConfig(1, List.of("192.0.2.1", "192.0.2.2", "192.0.2.3"), 1);
    recordStart(config);
    NodeConfig otherSequencer = config.getNodes().get(1);
    Cluster cluster = new Cluster(new ClusterDirectory(root), config);

    assertThatThrownBy(() -> cluster.formatNodes(List.of(otherSequencer)))
        .hasMessageContainingAll("sequencer-1", "nothing was formatted");
    assertThat(cluster.directory().getDataDirectory(otherSequencer)).doesNotExist();
  }

  private Cluster openCluster(ClusterConfig config) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.writeConfig(config);
    return Cluster.open(directory);
  }

  private void recordStart(ClusterConfig config) throws IOException {
    NodeConfig node = config.getNodes().getFirst();
    try (FileDisk disk = new FileDisk(new ClusterDirectory(root).getDataDirectory(node))) {
      new OwnerFile(disk, config, node).claimDisk();
    }
  }

  private static ClusterConfig createConfig(long clusterId, List<String> hosts, int partitions) {
    return ClusterConfig.createDefault(
        clusterId, 1, 1, Placement.placeNodes(hosts, 9100, partitions));
  }
}
