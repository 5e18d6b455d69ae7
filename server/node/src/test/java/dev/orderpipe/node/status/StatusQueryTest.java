package dev.orderpipe.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusQueryTest {
  private static final ClusterConfig CONFIG =
      ClusterConfig.createDefault(1, 10, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1));
  private static final NodeConfig MOVED_NODE = CONFIG.getNodes().getFirst();
  private static final NodeConfig PEER = CONFIG.getNodes().getLast();
  private static final InetSocketAddress NEW_ADDRESS = new InetSocketAddress("127.0.0.2", 9200);
  private static final SlotTable TABLE =
      SlotTable.INITIAL.withReplacement(MOVED_NODE.id(), NEW_ADDRESS);

  private record Receiver(Transport transport, MessageHandler handler) implements Agent {
    @Override
    public int doWork(long nowNs) {
      int datagramCount = transport.poll(handler);
      transport.flush();
      return datagramCount;
    }

    @Override
    public long getNextDeadlineNs() {
      return Long.MAX_VALUE;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final Key nodeKey = Key.generate(simulation.createRandom());
  private int instanceRequestCount;

  @Test
  void givesAllAttemptsToAnInstanceThatIsFoundLate() throws IOException {
    startNode(MOVED_NODE, NEW_ADDRESS, (_, _, _, _, _) -> instanceRequestCount++);
    SimulatedProcess peer = startNode(PEER, PEER.address(), (_, _, _, _, _) -> {});
    peer.pause();
    simulation.schedule(Duration.ofMillis(350), peer::resume);
    SimulatedProcess operator = simulation.createProcess("operator");
    Key operatorKey = nodeKey.deriveClientKey(Principals.OPERATOR);
    StatusQuery query =
        new StatusQuery(
            operator,
            CONFIG,
            operatorKey,
            CONFIG.getNodes(),
            new ReportContent(/* includeMetrics= */ false, Duration.ZERO));

    operator.start(query);

    assertThat(simulation.runUntil(query::isFinished, Duration.ofSeconds(1))).isTrue();
    assertThat(instanceRequestCount).as("one at once, and one per attempt").isEqualTo(6);
  }

  private SimulatedProcess startNode(
      NodeConfig node, InetSocketAddress address, MessageHandler handler) throws IOException {
    SimulatedProcess process = simulation.createProcess(node.name());
    Transport transport =
        Transport.forNode(
            process,
            process.getNetwork().openDatagramSocket(address),
            CONFIG.getTransportSettings(0),
            node.id(),
            nodeKey);
    transport.getSlotChannel().adoptTable(TABLE);
    process.start(new Receiver(transport, handler));
    return process;
  }
}
