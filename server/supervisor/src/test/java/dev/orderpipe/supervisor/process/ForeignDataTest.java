package dev.orderpipe.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.node.OwnerFile;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForeignDataTest {
  @ParameterizedTest
  @CsvSource({"2, 1, true", "1, 1, false", "2, 0, false"})
  void renamesOnlyAnotherClustersDataInAMovedSlot(
      long ownerId, int generation, boolean isRenamed, @TempDir Path root) throws IOException {
    Cluster cluster = new Cluster(new ClusterDirectory(root), createConfig(1));
    NodeConfig original = cluster.config().getNodes().getFirst();
    NodeConfig node =
        new NodeConfig(original.name(), 0, original.id(), original.address(), generation);
    Path directory = cluster.directory().getDataDirectory(node);
    try (FileDisk disk = new FileDisk(directory)) {
      new OwnerFile(disk, createConfig(ownerId), node).claimDisk();
    }

    ForeignData.renameDirectory(cluster, node);

    Path expected =
        isRenamed ? directory.resolveSibling("cluster-0000000000000002-sequencer-1.g1") : directory;
    assertThat(expected.resolve("owner-info")).exists();
  }

  private static ClusterConfig createConfig(long clusterId) {
    return ClusterConfig.createDefault(
        clusterId, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1));
  }
}
