package dev.orderpipe.simulator.site;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.site.SimulatedSite.Template;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Records every datagram and TCP message between production nodes and clients. */
class WireSecrecyTest {
  private static final long ACCOUNT = AccountIds.parse("PLANTED7");
  private static final String ID = "planted-id-of-an-order";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Simulation simulation = new Simulation(1);
  private final Key nodeKey = Key.generate(simulation.createRandom());
  private final ClusterSpec spec = ClusterSpec.createDefault();
  private final ByteArrayOutputStream datagrams = new ByteArrayOutputStream();
  private final ByteArrayOutputStream bulkMessages = new ByteArrayOutputStream();

  @Test
  void noMessageHasAPlantedAccountOrId() throws IOException {
    simulation.getNetwork().setBulkObserver(bulkMessages::writeBytes);
    simulation
        .getNetwork()
        .setFilter(
            (_, _, data) -> {
              datagrams.writeBytes(data);
              return true;
            });
    Template template = new Template(simulation, nodeKey, spec.settingsByPartition().getFirst());
    SimulatedSite primary =
        SimulatedSite.startPrimary(template, spec.config(), _ -> new NodeHooks() {});
    submitRequests(
        1,
        new Request().setOpenAccount(ACCOUNT, ID + "-0", AccountType.CREDIT),
        new Request().setDeposit(ACCOUNT, ID + "-1", 100),
        new Request().setOrder(ACCOUNT, ID + "-2", "IBM", Side.BUY, 1, 30));

    // A standby starts from the snapshots that a backup fetches too, and then follows the feed.
    SimulatedSite standby =
        SimulatedSite.createStandby(
            template,
            spec.config(),
            SimulatedSite.createConfig(spec.config(), 1),
            _ -> new NodeHooks() {});
    standby.startAll();
    long sequence =
        submitRequests(
            2,
            new Request().setDeposit(ACCOUNT, ID + "-3", 1),
            new Request().setOpenOrdersQuery(ACCOUNT, 0));
    for (SiteNode node : primary.nodes()) {
      if (node.getId().replicaIndex() == 0) {
        node.losePower();
        node.getDataDisk().erase();
        node.startIfDown();
      }
    }
    assertThat(
            simulation.runUntil(
                () -> primary.hasApplied(sequence) && standby.hasApplied(sequence), TIMEOUT))
        .isTrue();

    // The disks show that these bytes crossed the network, and that the search would find them.
    for (SimulatedSite site : List.of(primary, standby)) {
      assertThat(findPlantedValues(readDisk(site.getGroup(Role.SEQUENCER).getFirst())))
          .containsExactly("account", "id");
    }
    assertThat(findPlantedValues(readDisk(standby.getGroup(Role.RISK).getFirst())))
        .contains("account");
    assertThat(findPlantedValues(datagrams.toByteArray())).isEmpty();
    assertThat(findPlantedValues(bulkMessages.toByteArray())).isEmpty();
  }

  /** Returns the last sequence number. */
  private long submitRequests(int gatewayId, Request... requests) throws IOException {
    List<Result> results = new ArrayList<>();
    SimulatedProcess process = simulation.createProcess("gateway-" + gatewayId);
    Gateway gateway =
        new Gateway(
            process,
            new ClusterAccess(spec.config(), gatewayId, nodeKey.deriveClientKey(gatewayId)),
            GatewaySettings.DEFAULT,
            (_, result) -> results.add(result.copy()));
    process.start(gateway);
    assertThat(simulation.runUntil(gateway::isAvailable, TIMEOUT)).isTrue();
    for (Request request : requests) {
      assertThat(gateway.submit(request, 0)).isNull();
    }
    process.wakeUp();
    assertThat(simulation.runUntil(() -> results.size() == requests.length, TIMEOUT)).isTrue();
    assertThat(results).map(Result::getOutcome).containsOnly(Outcome.ACCEPTED);
    return results.getLast().getSequence();
  }

  private static byte[] readDisk(SiteNode node) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    SimulatedDisk disk = node.getDataDisk();
    for (String name : disk.listFiles()) {
      try (DiskFile file = disk.open(name, Disk.Mode.READ)) {
        content.writeBytes(file.readPrefix(8 << 20));
      }
    }
    return content.toByteArray();
  }

  private static List<String> findPlantedValues(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    List<String> names = new ArrayList<>();
    if (Stream.of(ACCOUNT, Long.reverseBytes(ACCOUNT))
        .map(word -> new String(ByteBuffer.allocate(Long.BYTES).putLong(word).array(), ISO_8859_1))
        .anyMatch(text::contains)) {
      names.add("account");
    }
    if (text.contains(ID)) {
      names.add("id");
    }
    return names;
  }
}
