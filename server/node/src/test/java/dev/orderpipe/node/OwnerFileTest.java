package dev.orderpipe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.simulatedio.ReadFailingDisk;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnerFileTest {
  private static final ClusterConfig CONFIG = createConfig(1);
  private static final NodeConfig NODE = CONFIG.getNodes().getFirst();

  private final SimulatedDisk disk = new Simulation(1).createDisk();
  private final OwnerFile owner = new OwnerFile(disk, CONFIG, NODE);

  @BeforeEach
  void claimDisk() throws IOException {
    owner.claimDisk();
  }

  @Test
  void rejectsAnotherClusterOrNode() {
    assertThatThrownBy(new OwnerFile(disk, createConfig(2), NODE)::claimDisk)
        .hasMessageContaining("cannot be used with cluster_id = 0000000000000002");
    assertThatThrownBy(new OwnerFile(disk, CONFIG, CONFIG.getNodes().getLast())::claimDisk)
        .hasMessageContaining("was written with node = sequencer-1");
  }

  @Test
  void rejectsAChangedDatagramSize() {
    assertThatThrownBy(new OwnerFile(disk, CONFIG.withDatagramBytes(1472), NODE)::claimDisk)
        .hasMessageContaining("was written with datagram_bytes = 65000");
  }

  @Test
  void replacesACorruptFile() throws IOException {
    try (DiskFile file = disk.open(OwnerFile.NAME, Disk.Mode.WRITE)) {
      file.write(20, new byte[] {'7'}, 0, 1);
    }
    owner.claimDisk();
    assertThatThrownBy(new OwnerFile(disk, createConfig(2), NODE)::checkOwner)
        .hasMessageContaining("was written with cluster_id = 0000000000000001");
  }

  @Test
  void replacesAnUnreadableFile() throws IOException {
    ReadFailingDisk device = new ReadFailingDisk(disk);
    device.addBadSector(OwnerFile.NAME, 0);

    new OwnerFile(device, CONFIG, NODE).claimDisk();

    assertThat(device.hasBadSector()).isFalse();
  }

  private static ClusterConfig createConfig(long clusterId) {
    return ClusterConfig.createDefault(
        clusterId, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1));
  }
}
