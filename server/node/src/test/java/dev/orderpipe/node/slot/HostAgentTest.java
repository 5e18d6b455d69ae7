package dev.orderpipe.node.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.slot.SlotCiphers;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotMessage.HostRequest;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.simulatedio.SimulatedDisk;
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

  private final Simulation simulation = new Simulation(1);
  private final Key key = Key.generate(simulation.createRandom());
  private final SlotCiphers ciphers =
      new SlotCiphers(
          Primitives.createPortable(), new PeerKeys(List.of(key.openKeyring(Principals.NODES))));
  private final SimulatedDisk disk = simulation.createDisk();
  private final HostAgent agent;
  private final DatagramSocket leader;

  HostAgentTest() throws IOException {
    ClusterConfig config =
        CONFIG.withReplacementConfig(
            CONFIG.replacement().withSpares(List.of(SPARE), Duration.ofSeconds(40)));
    SimulatedProcess supervisor = simulation.createProcess("supervisor");
    agent = new HostAgent(config, SPARE, MEMORY, key, supervisor, disk);
    agent.measureLoad(() -> 0.1, /* coreCount= */ 1);
    supervisor.start(agent);
    leader =
        simulation
            .createProcess("leader")
            .getNetwork()
            .openDatagramSocket(CONFIG.getNodes().getFirst().address());
  }

  @Test
  void reportsSaturationUntilAllLoadSamplesIncludeTheNewestNode() throws IOException {
    assertThat(requestRiskSlot(0)).isEqualTo(new HostResponse(NONCE, 0, true, false));

    NodeId reply = NodeId.of(Role.REPLY, 0);
    agent.adoptTable(
        0,
        SlotTable.INITIAL.withReplacement(
            reply, CONFIG.replacement().getSlotAddress(SPARE, 0, reply)));
    assertThat(requestRiskSlot(0)).isEqualTo(new HostResponse(NONCE, 1, true, true));

    simulation.runFor(Duration.ofSeconds(11));
    assertThat(requestRiskSlot(0)).isEqualTo(new HostResponse(NONCE, 1, true, false));
  }

  @Test
  void reservesARiskSlotOnlyIfTheLimitFitsItsMemory() throws IOException {
    assertThat(requestRiskSlot(1_000_000)).isEqualTo(new HostResponse(NONCE, 0, true));
    assertThat(requestRiskSlot(20_000_000))
        .isEqualTo(new HostResponse(NONCE, HostResponse.TOO_SMALL, false));
  }

  @Test
  void reservesNoSlotOnAFullDisk() throws IOException {
    disk.setCapacityBytes(0);
    requestRiskSlot(0); // Stands for the leader's query.

    assertThat(requestRiskSlot(0))
        .isEqualTo(new HostResponse(NONCE, HostResponse.TOO_SMALL, false));
  }

  @Test
  void reservesNoSlotOnADiskThatFailsWrites() throws IOException {
    disk.setUnwritableFiles(_ -> true);
    requestRiskSlot(0); // Stands for the leader's query.

    assertThat(requestRiskSlot(0))
        .isEqualTo(new HostResponse(NONCE, HostResponse.TOO_SMALL, false));
  }

  private SlotMessage requestRiskSlot(long openOrderCapacity) throws IOException {
    HostRequest request = new HostRequest(NONCE, NodeId.of(Role.RISK, 0), 8, openOrderCapacity);
    byte[] bytes =
        new SlotDatagram(0, SlotDatagram.NODES, 0, 0, request)
            .encode(CONFIG.clusterId(), CONFIG.getSiteId(), ciphers);
    leader.send(CONFIG.replacement().getSupervisorAddress(SPARE), bytes, 0, bytes.length);
    leader.flush();
    simulation.runFor(Duration.ofMillis(100));
    List<SlotDatagram> responses = new ArrayList<>();
    leader.receive(
        (_, data, offset, length) ->
            responses.add(
                SlotDatagram.decode(
                    CONFIG.clusterId(), CONFIG.getSiteId(), ciphers, data, offset, length)),
        1);
    return responses.getFirst().message();
  }
}
