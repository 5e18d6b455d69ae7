package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.slot.SlotCiphers;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedSocketTest {
  private static final int PARTITION_COUNT = 3;
  private static final int GATEWAY_ID = 1;

  private final Simulation simulation = new Simulation(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void passesASlotTableToItsPartition(int partition) throws IOException {
    List<Integer> partitions = new ArrayList<>();
    DatagramSocket receiver = openSocket("gateway");
    Key key = Key.generate(simulation.createRandom());
    byte[] data =
        new SlotDatagram(
                partition, GATEWAY_ID, 0, 0, new SlotMessage.TableUpdate(SlotTable.INITIAL))
            .encode(
                /* clusterId= */ 1,
                /* siteId= */ 1,
                new SlotCiphers(
                    Primitives.createPortable(),
                    new PeerKeys(List.of(key.openKeyring(GATEWAY_ID)))));

    try (SharedSocket socket = new SharedSocket(receiver, () -> PARTITION_COUNT, partitions::add)) {
      openSocket("node").send(receiver.getLocalAddress(), data, 0, data.length);
      simulation.runFor(Duration.ofMillis(10));
      socket.poll();
    }

    assertThat(partitions).containsExactly(partition);
  }

  private DatagramSocket openSocket(String processName) throws IOException {
    return simulation
        .createProcess(processName)
        .getNetwork()
        .openDatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }
}
