package dev.orderpipe.node.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.slot.SlotAuthenticators;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotMessage.HostRequest;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.tuning.HostMemory;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostAgentTest {
  private static final ClusterConfig CONFIG =
      ClusterConfig.createDefault(1, 10, 1, Placement.placeNodes(List.of("192.0.2.1"), 9100, 1));
  private static final InetAddress SPARE = InetAddress.ofLiteral("192.0.2.2");
  private static final HostMemory MEMORY = new HostMemory(2L << 30, 1L << 30);
  private static final long NONCE = 7;

  @Test
  void reservesARiskSlotOnlyIfTheLimitFitsItsMemory() throws IOException {
    assertThat(requestRiskSlot(1_000_000)).isEqualTo(new HostResponse(NONCE, 0, true));
    assertThat(requestRiskSlot(20_000_000))
        .isEqualTo(new HostResponse(NONCE, HostResponse.TOO_SMALL, false));
  }

  private static SlotMessage requestRiskSlot(long openOrderCapacity) throws IOException {
    Simulation simulation = new Simulation(1);
    Key key = Key.generate(simulation.createRandom());
    SlotAuthenticators authenticators = new SlotAuthenticators(_ -> key);
    SimulatedProcess supervisor = simulation.createProcess("supervisor");
    supervisor.start(
        new HostAgent(CONFIG, SPARE, MEMORY, key, supervisor, simulation.createDisk()));
    DatagramSocket leader =
        simulation
            .createProcess("leader")
            .getNetwork()
            .openDatagramSocket(CONFIG.getNodes().getFirst().address());
    HostRequest request = new HostRequest(NONCE, NodeId.of(Role.RISK, 0), 8, openOrderCapacity);
    byte[] bytes =
        new SlotDatagram(0, SlotDatagram.NODES, request).encode(CONFIG.clusterId(), authenticators);
    leader.send(CONFIG.refill().getSupervisorAddress(SPARE), bytes, 0, bytes.length);
    leader.flush();
    simulation.runFor(Duration.ofMillis(100));
    List<SlotDatagram> responses = new ArrayList<>();
    leader.receive(
        (_, data, offset, length) ->
            responses.add(
                SlotDatagram.decode(CONFIG.clusterId(), authenticators, data, offset, length)),
        1);
    return responses.getFirst().message();
  }
}
