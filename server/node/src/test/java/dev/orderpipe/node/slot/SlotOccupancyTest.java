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
  private static final InetSocketAddress NEW_ADDRESS = new InetSocketAddress("127.0.0.2", 9200);
  private static final SlotTable PEER_MOVED =
      SlotTable.INITIAL.withReplacement(NODE.id().getPeer(0), NEW_ADDRESS);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);

  /** Lets the polling thread complete the worker's jobs. */
  private record IdleAgent() implements Agent {
    @Override
    public int doWork(long nowNs) {
      return 0;
    }

    @Override
    public long getNextDeadlineNs() {
      return Long.MAX_VALUE;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk dataDisk = simulation.createDisk();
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
    SimulatedProcess process = simulation.createProcess(NODE.name());
    DatagramSocket socket = process.getNetwork().openDatagramSocket(CONFIG.getClientAddress());
    Key key = Key.generate(process.getRandom());
    Transport transport =
        Transport.forNode(process, socket, CONFIG.getTransportSettings(0), NODE.id(), key);
    SlotOccupancy.open(CONFIG.clusterId(), NODE, process, transport, dataDisk, proofDisk);
    process.start(new IdleAgent());
    return transport.getSlotChannel();
  }
}
