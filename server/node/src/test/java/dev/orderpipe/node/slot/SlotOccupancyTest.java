package dev.orderpipe.node.slot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.slot.SlotTableFile;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.ReadFailingDisk;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlotOccupancyTest {
  private static final ClusterConfig CONFIG =
      ClusterConfig.createDefault(1, 10, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1));
  private static final NodeConfig NODE = CONFIG.getNodes().getFirst();
  private static final NodeConfig REPLICA = CONFIG.getNodes().getLast();
  private static final InetSocketAddress NEW_ADDRESS = new InetSocketAddress("127.0.0.2", 9200);
  private static final SlotTable PEER_MOVED =
      SlotTable.INITIAL.withReplacement(NODE.id().getPeer(0), NEW_ADDRESS);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);

  private static final class ContactAgent implements Agent {
    private final SlotOccupancy occupancy;
    private long deadlineNs;

    ContactAgent(SlotOccupancy occupancy) {
      this.occupancy = occupancy;
    }

    @Override
    public int doWork(long nowNs) {
      occupancy.checkContact(nowNs);
      deadlineNs = nowNs + WRITE_TIMEOUT.toNanos() / 10;
      return 0;
    }

    @Override
    public long getNextDeadlineNs() {
      return deadlineNs;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk dataDisk = simulation.createDisk();
  private final ReadFailingDisk device = new ReadFailingDisk(dataDisk);
  private final SimulatedDisk proofDisk = simulation.createDisk();

  @Test
  void adoptsATableOnlyWhenItSurvivesAPowerLoss() throws IOException {
    SlotChannel channel = startNode();
    dataDisk.setStalled(true);
    channel.offerTable(PEER_MOVED);
    simulation.runFor(WRITE_TIMEOUT);
    assertThat(channel.getTable()).isEqualTo(SlotTable.INITIAL);

    dataDisk.setStalled(false);
    assertThat(simulation.runUntil(() -> channel.getTable().equals(PEER_MOVED), WRITE_TIMEOUT))
        .isTrue();
    dataDisk.losePower();
    assertThat(startNode().getTable()).isEqualTo(PEER_MOVED);
  }

  @Test
  void replacedNodeStopsAndDoesNotStartAgain() throws IOException {
    startNode().offerTable(SlotTable.INITIAL.withReplacement(NODE.id(), NEW_ADDRESS));
    assertThatThrownBy(() -> simulation.runFor(WRITE_TIMEOUT)).isInstanceOf(FencedException.class);
    assertThatThrownBy(this::startNode)
        .isInstanceOf(FencedException.class)
        .hasMessageContaining("has moved to 127.0.0.2:9200");
  }

  @Test
  void replacedNodeStopsAlthoughItsDiskIsFull() throws IOException {
    dataDisk.setCapacityBytes(0);
    startNode().offerTable(SlotTable.INITIAL.withReplacement(NODE.id(), NEW_ADDRESS));

    assertThatThrownBy(() -> simulation.runFor(WRITE_TIMEOUT)).isInstanceOf(FencedException.class);
  }

  @Test
  void sequencerWithAFullDiskAdoptsTheMoveOfAReplicaButNotOfAPeer() throws IOException {
    SlotTable replicaMoved = SlotTable.INITIAL.withReplacement(REPLICA.id(), NEW_ADDRESS);
    dataDisk.setCapacityBytes(0);
    SlotChannel channel = startNode();

    channel.offerTable(replicaMoved);
    simulation.runFor(WRITE_TIMEOUT.multipliedBy(2));
    channel.offerTable(replicaMoved.withReplacement(NODE.id().getPeer(0), NEW_ADDRESS));
    simulation.runFor(WRITE_TIMEOUT);

    assertThat(channel.getTable()).isEqualTo(replicaMoved);
  }

  @Test
  void replicaWithAFullDiskAdoptsATableAndStoresItLater() throws IOException {
    dataDisk.setCapacityBytes(0);
    SlotChannel channel = startNode(REPLICA);
    channel.offerTable(PEER_MOVED);
    simulation.runFor(WRITE_TIMEOUT);
    assertThat(channel.getTable()).isEqualTo(PEER_MOVED);

    dataDisk.setCapacityBytes(Long.MAX_VALUE);
    simulation.runFor(Duration.ofSeconds(12));
    assertThat(startNode(REPLICA).getTable()).isEqualTo(PEER_MOVED);
  }

  @Test
  void unreadableTableRevokesTheProof() throws IOException {
    SlotTableFile file = new SlotTableFile(CONFIG.clusterId(), 0);
    file.writeTable(dataDisk, PEER_MOVED);
    proofDisk.replaceFile("proof", "partial", new byte[1]);
    device.addBadSector(file.getName(), 0);

    startNode();

    assertThat(proofDisk.listFiles()).isEmpty();
    assertThat(device.hasBadSector()).isFalse();
  }

  @Test
  void corruptTableRevokesTheProof() throws IOException {
    proofDisk.replaceFile("proof", "partial", new byte[1]);
    startNode();
    assertThat(proofDisk.listFiles()).isNotEmpty();

    dataDisk.replaceFile(
        new SlotTableFile(CONFIG.clusterId(), 0).getName(), "partial", new byte[1]);
    startNode();
    assertThat(proofDisk.listFiles()).isEmpty();
  }

  private SlotChannel startNode() throws IOException {
    return startNode(NODE);
  }

  private SlotChannel startNode(NodeConfig node) throws IOException {
    SimulatedProcess process = simulation.createProcess(node.name());
    DatagramSocket socket = process.getNetwork().openDatagramSocket(CONFIG.getClientAddress());
    Key key = Key.generate(process.getRandom());
    Transport transport =
        Transport.forNode(process, socket, CONFIG.getTransportSettings(0), node.id(), key);
    SlotOccupancy occupancy =
        SlotOccupancy.open(CONFIG.clusterId(), node, process, transport, device, proofDisk);
    process.start(new ContactAgent(occupancy));
    return transport.getSlotChannel();
  }
}
