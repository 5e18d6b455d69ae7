package dev.orderpipe.node.memory;

import static dev.orderpipe.stages.risk.RiskStateMachine.MAX_BYTES_PER_OPEN_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final long GIB = 1 << 30;
  private static final List<String> SERVERS = List.of("192.0.2.1", "192.0.2.2", "192.0.2.3");
  private static final List<String> LOOPBACK_HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final String SPARE = "192.0.2.4";

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 32, 256})
  void growingStructuresOfTwelveNodesLeaveRoomForTheirProcesses(int machineGib) {
    MemoryBudget budget = createBudget(machineGib * GIB, LOOPBACK_HOSTS, "127.0.0.1");

    long tableBytes = budget.getOpenOrderCapacity() * MAX_BYTES_PER_OPEN_ORDER;

    assertThat(3 * (tableBytes + budget.getIndexMemoryBytes())).isLessThan((machineGib - 3) * GIB);
    assertThat(budget.getOpenOrderCapacity()).isGreaterThan(300_000);
  }

  @Test
  void tablesFitTheHeapBesideTheRingAndTheWindow() {
    MemoryBudget budget =
        new MemoryBudget(
            new HostMemory(64 * GIB, GIB),
            createConfig(SERVERS),
            InetAddress.ofLiteral(SERVERS.getFirst()),
            Set.of());

    assertThat(budget.getOpenOrderCapacity() * MAX_BYTES_PER_OPEN_ORDER)
        .isBetween(GIB / 3, GIB / 2);
  }

  @Test
  void onlyALargeMachineExtendsTheSequencersRing() {
    assertThat(createBudget(16 * GIB, SERVERS, SERVERS.getFirst()).getSequencerRingBytes())
        .isEqualTo(192 << 20);
    assertThat(createBudget(GIB, SERVERS, SERVERS.getFirst()).getSequencerRingBytes())
        .isEqualTo(64 << 20);
  }

  @Test
  void spareTakesOnlyTheNodesThatFit() {
    long capacity = createBudget(8 * GIB, SERVERS, SERVERS.getFirst()).getOpenOrderCapacity();
    String[] chain = {"sequencer-1", "order-1", "risk-1", "reply-1"};

    assertThat(createBudget(8 * GIB - GIB / 10, SERVERS, SPARE, chain).canRunNodes(capacity))
        .isTrue();
    assertThat(createBudget(4 * GIB, SERVERS, SPARE, chain).canRunNodes(capacity)).isFalse();
    assertThat(createBudget(GIB, SERVERS, SPARE, "risk-1").canRunNodes(capacity)).isFalse();
    assertThat(createBudget(GIB, SERVERS, SPARE, "order-1").canRunNodes(capacity)).isTrue();
    assertThat(createBudget(GIB / 4, SERVERS, SPARE, "order-1").canRunNodes(capacity)).isFalse();
  }

  private static MemoryBudget createBudget(
      long machineBytes, List<String> hosts, String host, String... addedNodeNames) {
    return new MemoryBudget(
        new HostMemory(machineBytes, machineBytes / 2),
        createConfig(hosts),
        InetAddress.ofLiteral(host),
        Set.of(addedNodeNames));
  }

  private static ClusterConfig createConfig(List<String> hosts) {
    return ClusterConfig.createDefault(
        1, 1, 1, Placement.placeNodes(hosts, /* basePort= */ 9100, /* partitionCount= */ 1));
  }
}
