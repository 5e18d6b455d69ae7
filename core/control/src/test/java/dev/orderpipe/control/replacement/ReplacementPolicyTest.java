package dev.orderpipe.control.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.policy.FakeHealth;
import dev.orderpipe.control.state.TestLog;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacementPolicyTest {
  private static final NodeId LEADER = NodeId.of(Role.SEQUENCER, 0);

  private final FakeHealth health = new FakeHealth();
  private final TestLog log = new TestLog();

  @Test
  void logsTheReplacementsThatADataLossRemovedFromTheLog() throws IOException {
    SlotTable stored =
        SlotTable.INITIAL
            .withReplacement(NodeId.of(Role.RISK, 0), new InetSocketAddress("192.0.2.4", 9200))
            .withReplacement(NodeId.of(Role.REPLY, 1), new InetSocketAddress("192.0.2.4", 9201))
            .withReplacement(NodeId.of(Role.RISK, 0), new InetSocketAddress("192.0.2.5", 9200));
    ReplacementPolicy policy = createPolicy(stored);

    for (int version = 0; version < stored.getVersion(); version++) {
      log.appendRecord(policy.selectRecord(log.getState(), health, 0));
    }

    assertThat(log.getState().getSlotTable()).isEqualTo(stored);
    assertThat(policy.selectRecord(log.getState(), health, 0)).isNull();
  }

  private ReplacementPolicy createPolicy(SlotTable stored) throws IOException {
    ClusterConfig config =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(List.of("192.0.2.1"), 9100, 1));
    SimulatedProcess process = new Simulation(1).createProcess("leader");
    Transport transport =
        Transport.forNode(
            process,
            process.getNetwork().openDatagramSocket(config.getNode(0, LEADER).address()),
            config.getTransportSettings(0),
            LEADER,
            Key.generate(process.getRandom()));
    transport.getSlotChannel().adoptTable(stored);

    ReplacementContext context =
        new ReplacementContext(
            0, LEADER, config.replacement(), transport.getSlotChannel(), process.getRandom());
    return new ReplacementPolicy(context, health, new ReplacementScheduler(context), _ -> {});
  }
}
