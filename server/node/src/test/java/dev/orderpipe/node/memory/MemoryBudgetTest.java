package dev.orderpipe.node.memory;

import static dev.orderpipe.stages.risk.RiskStateMachine.MAX_BYTES_PER_OPEN_ORDER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.tuning.HostMemory;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;
  private static final List<String> SERVERS = List.of("192.0.2.1", "192.0.2.2", "192.0.2.3");
  private static final List<String> LOOPBACK_HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final String SPARE = "192.0.2.4";

  @ParameterizedTest
  @ValueSource(ints = {5, 8, 32, 256})
  void growingStructuresOfTwelveNodesLeaveRoomForTheirProcesses(int machineGib) {
    MemoryBudget budget = createBudget(machineGib * GIB, LOOPBACK_HOSTS, "127.0.0.1");

    long tableBytes = budget.getOpenOrderCapacity() * MAX_BYTES_PER_OPEN_ORDER;

    assertThat(3 * (tableBytes + budget.getIndexMemoryBytes())).isLessThan((machineGib - 3) * GIB);
    assertThat(budget.getOpenOrderCapacity()).isGreaterThan(300_000);
  }

  /**
   * docs/reference/limits.md rounds these to two digits. The accounts take the room of 320,000
   * orders.
   */
  @ParameterizedTest
  @CsvSource({
    "4, 4, 3300000, 180000000",
    "4, 16, 42000000, 1400000000",
    "12, 8, 1500000, 71000000",
    "12, 32, 21000000, 1300000000"
  })
  void holdsTheDocumentedOpenOrdersAndUndatedIds(
      int nodeCount, int machineGib, long orderCount, long idCount) {
    List<String> hosts = nodeCount == 4 ? SERVERS : LOOPBACK_HOSTS;
    MemoryBudget budget = createBudget(machineGib * GIB, hosts, hosts.getFirst());

    assertThat(budget.getOpenOrderCapacity() - 320_000).isBetween(orderCount, orderCount * 11 / 10);
    assertThat(budget.getUndatedIdCapacity()).isBetween(idCount, idCount * 11 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 100, 256, 4096})
  void indexGetsItsConfiguredMemoryOnALargeMachine(int indexMemoryMib) {
    ResourceLimits defaults = ResourceLimits.DEFAULT;
    ResourceLimits limits =
        new ResourceLimits(
            defaults.maxOpenOrders(),
            defaults.logRetentionMib(),
            defaults.minFreeDiskMib(),
            indexMemoryMib,
            defaults.checkpointIntervalRequests(),
            defaults.ringMib(),
            defaults.auditRecordMib());
    MemoryBudget budget =
        new MemoryBudget(
            new HostMemory(64 * GIB, 32 * GIB),
            createConfig(SERVERS).withLimits(limits),
            InetAddress.ofLiteral(SERVERS.getFirst()),
            Set.of());

    assertThat(budget.getIndexMemoryBytes()).isEqualTo(indexMemoryMib * MIB);
  }

  @Test
  void requirementIsTheLeastMemoryThatAdmitsTheSize() {
    ClusterConfig config =
        ClusterConfig.createDefault(
            1,
            50_000_000,
            20,
            Placement.placeNodes(SERVERS, /* basePort= */ 9100, /* partitionCount= */ 1));
    MemoryRequirement requirement = new MemoryRequirement(config);
    InetAddress host = InetAddress.ofLiteral(SERVERS.getFirst());
    long accountsMib = requirement.computeRequiredMib(host, 0);

    assertThat(requirement.computeRequiredMib(host, 20_000_000)).isBetween(accountsMib, 32L * 1024);
    requirement.checkAccountsFit(host, accountsMib * MIB);
    assertThatThrownBy(() -> requirement.checkAccountsFit(host, accountsMib * MIB - 1))
        .hasMessageContaining("50,000,000 accounts need %,d MiB", accountsMib);
  }

  /** RiskMemoryTest and IndexMemoryTest measure the real structures against these sizes. */
  @ParameterizedTest
  @ValueSource(ints = {3814, 4096, 5000, 5300, 5600, 6144, 8192, 65_536})
  void budgetsOfTwelveNodesAddUp(int machineMib) {
    MemoryBudget budget = createBudget(machineMib * MIB, LOOPBACK_HOSTS, "127.0.0.1");
    int permanentIndexMib = budget.getUndatedIdCapacity() * 17 / 16 < 1 << 20 ? 56 : 168;
    long fixedBytes =
        (12 * 128 + 3L * permanentIndexMib) * MIB + 3 * MemoryBudget.DATED_INDEX_BYTES;
    long linkBytes = 6 * budget.getMaxRingBytes() + (6 + 3 * 4) * budget.getRingBytes();
    long tableBytes = budget.getOpenOrderCapacity() * MAX_BYTES_PER_OPEN_ORDER;

    assertThat(budget.findShortage()).isEmpty();
    assertThat(fixedBytes + linkBytes + 3 * (tableBytes + budget.getIndexMemoryBytes()))
        .isLessThanOrEqualTo(machineMib * MIB * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {199, 256, 384, 512, 4096})
  void fullRingAndWindowFitEveryAcceptedHeap(int heapMib) {
    MemoryBudget budget = createServerBudget(64 * GIB, heapMib * MIB);
    long tableBytes = budget.getOpenOrderCapacity() * MAX_BYTES_PER_OPEN_ORDER;

    assertThat(budget.findShortage()).isEmpty();
    assertThat(tableBytes).isGreaterThan(63 * MIB);
    assertThat(48 * MIB + 5 * budget.getRingBytes() + 41 * MIB)
        .isLessThanOrEqualTo(heapMib * MIB * 85 / 100);
  }

  /** The peaks are those of benchmarks/run-memory-limit, without the index and the tables. */
  @ParameterizedTest
  @ValueSource(ints = {4952, 5120, 6144, 8192, 65_536})
  void measuredPeaksFitBesideFullStructuresFromTheMinimumOn(int machineMib) {
    MemoryBudget budget = createBudget(machineMib * MIB, LOOPBACK_HOSTS, "127.0.0.1");
    long processBytes = (3 * (232 + 130 + 170 + 113) + 61) * MIB;
    int permanentIndexMib = budget.getUndatedIdCapacity() * 17 / 16 < 1 << 20 ? 56 : 168;
    long indexBytes =
        MemoryBudget.DATED_INDEX_BYTES + permanentIndexMib * MIB + budget.getIndexMemoryBytes();
    long linkBytes = 6 * budget.getMaxRingBytes() + (6 + 3 * 4) * budget.getRingBytes();
    long tableBytes = budget.getOpenOrderCapacity() * MAX_BYTES_PER_OPEN_ORDER;

    assertThat(budget.findMissingHeadroom()).isEmpty();
    assertThat(processBytes + linkBytes + 3 * (indexBytes + tableBytes))
        .isLessThanOrEqualTo(machineMib * MIB * 9 / 10);
  }

  @Test
  void machineOfAnEarlierReleaseStartsWithAWarning() {
    MemoryBudget budget = createBudget(3814 * MIB, LOOPBACK_HOSTS, "127.0.0.1");

    assertThat(budget.findShortage()).isEmpty();
    assertThat(budget.findMissingHeadroom().orElseThrow()).contains("need 4952 MiB");
  }

  @Test
  void statesTheMemoryThatIsNeeded() {
    assertThat(createBudget(3813 * MIB, LOOPBACK_HOSTS, "127.0.0.1").findShortage())
        .contains("the 12 nodes of this machine need 4952 MiB of memory, but it has 3813 MiB");
    assertThat(createServerBudget(64 * GIB, 198 * MIB).findShortage().orElseThrow())
        .contains("needs a Java heap of 199 MiB, but has 198 MiB");
  }

  @Test
  void statesTheMostGatewaysWithWhichANodeStarts() {
    int maxCount = (int) createServerBudget(64 * GIB, 400 * MIB).getMaxGatewayCount();

    assertThat(createBudgetForGateways(maxCount).findShortage()).isEmpty();
    assertThat(createBudgetForGateways(maxCount + 1).findShortage()).isPresent();
  }

  @Test
  void ringsOfASpareLeaveRoomForItsLaterNodes() {
    MemoryBudget first = createBudget(2 * GIB, SERVERS, SPARE, "sequencer-1");
    MemoryBudget last =
        createBudget(2 * GIB, SERVERS, SPARE, "sequencer-1", "order-1", "risk-1", "reply-1");

    assertThat(last.findShortage()).isEmpty();
    assertThat(first.getRingBytes()).isEqualTo(last.getRingBytes()).isLessThan(64 * MIB);
    assertThat(first.getMaxRingBytes()).isEqualTo(last.getMaxRingBytes());
  }

  @Test
  void onlyALargeMachineExtendsTheRings() {
    assertThat(createBudget(64 * GIB, SERVERS, SERVERS.getFirst()).getMaxRingBytes())
        .isEqualTo(512 << 20);
    assertThat(createServerBudget(16 * GIB, GIB / 4).getMaxRingBytes()).isEqualTo(32 << 20);
    MemoryBudget minimal = createBudget(3814 * MIB, LOOPBACK_HOSTS, "127.0.0.1");
    assertThat(minimal.getMaxRingBytes()).isLessThan(minimal.getRingBytes() + MIB);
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

  static MemoryBudget createSpareBudget(String... nodeNames) {
    return createBudget(4 * GIB, SERVERS, SPARE, nodeNames);
  }

  private static MemoryBudget createBudgetForGateways(int gatewayCount) {
    return new MemoryBudget(
        new HostMemory(64 * GIB, 400 * MIB),
        ClusterConfig.createDefault(
            1,
            1,
            gatewayCount,
            Placement.placeNodes(SERVERS, /* basePort= */ 9100, /* partitionCount= */ 1)),
        InetAddress.ofLiteral(SERVERS.getFirst()),
        Set.of());
  }

  private static MemoryBudget createServerBudget(long machineBytes, long heapBytes) {
    return new MemoryBudget(
        new HostMemory(machineBytes, heapBytes),
        createConfig(SERVERS),
        InetAddress.ofLiteral(SERVERS.getFirst()),
        Set.of());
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
