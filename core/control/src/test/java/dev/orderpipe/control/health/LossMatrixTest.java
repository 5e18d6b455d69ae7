package dev.orderpipe.control.health;

import static dev.orderpipe.protocol.record.EjectionCause.INBOUND_LOSS;
import static dev.orderpipe.protocol.record.EjectionCause.OUTBOUND_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.simulatedio.KnownIssue;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds the matrix the datagram rates of a loaded cluster. Receivers 12 and up are gateways. */
class LossMatrixTest {
  private static final int RECEIVER_COUNT = NodeId.COUNT + 6;
  private static final int STEP_MILLIS = 40;
  private static final int BATCHES_PER_STEP = 80;
  private static final int REPORTS_PER_STEP = 8;

  private final LossMatrix matrix = new LossMatrix();
  private final SplittableRandom random = new SplittableRandom(1);
  private final int[][] receivedTotals = new int[RECEIVER_COUNT][NodeId.COUNT];
  private final int[][] lostTotals = new int[RECEIVER_COUNT][NodeId.COUNT];
  private double backgroundLossRate;
  private long nowNs;

  static List<NodeId> listNodes() {
    return NodeId.ALL;
  }

  @ParameterizedTest
  @MethodSource("listNodes")
  void attributesOutboundLossToSenderOnly(NodeId node) {
    assertThat(collectFaults(1000, 0.01, (sender, _) -> sender.equals(node)))
        .isEqualTo(Map.of(node, OUTBOUND_LOSS));
  }

  @ParameterizedTest
  @MethodSource("listNodes")
  void attributesInboundLossToReceiverOnly(NodeId node) {
    assertThat(collectFaults(1000, 0.01, (_, receiver) -> receiver == node.index()))
        .isEqualTo(Map.of(node, INBOUND_LOSS));
  }

  @Test
  void attributesLossOfMachineToItsNodes() {
    Map<NodeId, EjectionCause> faults =
        collectFaults(
            10_000,
            0.01,
            (sender, receiver) ->
                (sender.replicaIndex() == 0) != (receiver < NodeId.COUNT && receiver % 3 == 0));

    assertThat(faults.keySet()).hasSize(Role.ALL.size()).allMatch(node -> node.replicaIndex() == 0);
  }

  /** With 3 hosts, all nodes of a machine have one replica index. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 8, 12})
  void attributesLossOfEachMachineOfAPlacementToItsNodes(int hostCount) {
    List<String> hosts = IntStream.rangeClosed(1, hostCount).mapToObj(i -> "192.0.2." + i).toList();
    List<String> hostsByNode =
        Placement.placeNodes(hosts, /* basePort= */ 9100, /* partitionCount= */ 1)
            .getFirst()
            .nodeAddresses()
            .stream()
            .map(InetSocketAddress::getHostString)
            .toList();
    matrix.updatePlacement(
        (first, second) -> hostsByNode.get(first.index()).equals(hostsByNode.get(second.index())));

    for (String host : hosts) {
      IntPredicate isLocal = index -> index < NodeId.COUNT && hostsByNode.get(index).equals(host);
      Map<NodeId, EjectionCause> faults =
          collectFaults(
              5000,
              0.01,
              (sender, receiver) -> isLocal.test(sender.index()) != isLocal.test(receiver));

      assertThat(faults.keySet())
          .as(host)
          .hasSameElementsAs(
              NodeId.ALL.stream().filter(node -> isLocal.test(node.index())).toList());
      collectFaults(20_000, 0, (_, _) -> false);
    }
  }

  @Test
  void toleratesOneLossyLinkAndOneLossyGateway() {
    assertThat(
            collectFaults(
                10_000,
                0.2,
                (sender, receiver) ->
                    (sender.index() == 3 && receiver == 7) || receiver == NodeId.COUNT))
        .isEmpty();
  }

  @Test
  void toleratesBackgroundLoss() {
    assertThat(collectFaults(60_000, 0.0005, (_, _) -> true)).isEmpty();
  }

  @Test
  void toleratesGeneralLossThroughARestartAndItsEnd() {
    assertThat(collectFaults(3000, 0.01, (_, _) -> true)).isEmpty();
    assertThat(matrix.findInboundSuspect()).isNull();
    assertThat(matrix.findOutboundSuspect()).isNull();

    Role.ALL.forEach(role -> matrix.clearNode(NodeId.of(role, 0)));
    assertThat(collectFaults(3000, 0.01, (_, _) -> true)).isEmpty();

    assertThat(collectFaults(3000, 0, (_, _) -> false)).isEmpty();
  }

  @Test
  void toleratesGeneralLossAfterBothPeersRestarted() {
    collectFaults(3000, 0.01, (_, _) -> true);
    NodeId.ALL.stream().filter(node -> node.replicaIndex() != 0).forEach(matrix::clearNode);

    assertThat(collectFaults(3000, 0.01, (_, _) -> true)).isEmpty();
  }

  @Test
  void toleratesNearlyEveryPeriodOfGeneralLoss() {
    assertThat(countPeriodsWithAFault(/* periodCount= */ 300)).isZero();
  }

  @Test
  @KnownIssue(
      cause =
          "general loss can fall on one node by chance; see journal/bugs/bug-loss-attribution.md",
      failure = "expected: 0 but was: [1-9]$")
  void toleratesEveryPeriodOfGeneralLoss() {
    assertThat(countPeriodsWithAFault(/* periodCount= */ 6000)).isZero();
  }

  /** Each period of general loss includes the restart of a machine. */
  private int countPeriodsWithAFault(int periodCount) {
    int faultyCount = 0;
    for (int period = 0; period < periodCount; period++) {
      Map<NodeId, EjectionCause> faults = collectFaults(2000, 0.006, (_, _) -> true);
      Role.ALL.forEach(role -> matrix.clearNode(NodeId.of(role, 0)));
      faults.putAll(collectFaults(5000, 0.006, (_, _) -> true));
      faultyCount += faults.isEmpty() ? 0 : 1;
      collectFaults(100 << (period % 7), 0, (_, _) -> false);
    }
    return faultyCount;
  }

  @Test
  void neverAccusesTheReceiversOfTwoLossyMachines() {
    for (int period = 0; period < 100; period++) {
      collectFaults(
          1000, 0.01, (sender, receiver) -> sender.replicaIndex() == 0 && receiver % 3 != 0);
      Map<NodeId, EjectionCause> faults =
          collectFaults(
              3000,
              0.01,
              (sender, receiver) ->
                  sender.replicaIndex() != 2 && receiver % 3 != sender.replicaIndex());

      assertThat(faults.keySet())
          .as("period %d", period)
          .contains(NodeId.of(Role.SEQUENCER, 1))
          .noneMatch(node -> node.replicaIndex() == 2);
      collectFaults(3000, 0, (_, _) -> false);
    }
  }

  @Test
  void findsLossyNodeDespiteBackgroundLoss() {
    NodeId node = NodeId.of(Role.RISK, 1);
    backgroundLossRate = 0.002;
    assertThat(collectFaults(3000, 0, (_, _) -> false)).isEmpty();

    assertThat(collectFaults(1000, 0.01, (sender, _) -> sender.equals(node)))
        .isEqualTo(Map.of(node, OUTBOUND_LOSS));
  }

  @ParameterizedTest
  @MethodSource("listNodes")
  void toleratesOneBurst(NodeId node) {
    collectFaults(STEP_MILLIS, 0, (_, _) -> false);

    assertThat(collectFaults(STEP_MILLIS, 0.5, (_, receiver) -> receiver == node.index()))
        .isEmpty();
  }

  @Test
  void keepsFaultExactlyWhileLossContinues() {
    collectFaults(1000, 0.01, (_, receiver) -> receiver == 7);
    for (int step = 0; step < 1000; step++) {
      assertThat(collectFaults(500, 0.01, (_, receiver) -> receiver == 7)).hasSize(1);
    }

    collectFaults(500, 0, (_, _) -> false);
    assertThat(collectFaults(500, 0, (_, _) -> false)).isEmpty();
  }

  /**
   * Returns every fault that appears while the selected links lose datagrams at {@code lossRate}.
   */
  private Map<NodeId, EjectionCause> collectFaults(
      int durationMillis, double lossRate, BiPredicate<NodeId, Integer> isLossy) {
    Map<NodeId, EjectionCause> faults = new HashMap<>();
    for (int elapsed = 0; elapsed < durationMillis; elapsed += STEP_MILLIS) {
      nowNs += TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS);
      for (int receiver = 0; receiver < RECEIVER_COUNT; receiver++) {
        reportTraffic(receiver, lossRate, isLossy);
      }
      matrix.classifyNodes();
      for (NodeId node : NodeId.ALL) {
        if (matrix.getFault(node) != EjectionCause.NONE) {
          faults.put(node, matrix.getFault(node));
        }
      }
    }
    return faults;
  }

  private void reportTraffic(int receiver, double lossRate, BiPredicate<NodeId, Integer> isLossy) {
    for (NodeId sender : NodeId.ALL) {
      double linkLossRate = isLossy.test(sender, receiver) ? lossRate : backgroundLossRate;
      for (int i = getDatagramsPerStep(sender, receiver); i > 0; i--) {
        int[][] totals = random.nextDouble() < linkLossRate ? lostTotals : receivedTotals;
        totals[receiver][sender.index()]++;
      }
    }
    LinkCounters counters =
        receiver < NodeId.COUNT
            ? matrix.getNodeCounters(NodeId.ALL.get(receiver))
            : matrix.getGatewayCounters(receiver);
    counters.updateTotals(1, i -> receivedTotals[receiver][i], i -> lostTotals[receiver][i], nowNs);
  }

  private static int getDatagramsPerStep(NodeId sender, int receiver) {
    if (receiver >= NodeId.COUNT) {
      return sender.role() == Role.REPLY ? BATCHES_PER_STEP : 0;
    }
    Role role = NodeId.ALL.get(receiver).role();
    if (role != Role.SEQUENCER) {
      return sender.role() == role.getUpstream() ? BATCHES_PER_STEP : 0;
    }
    if (sender.index() == receiver) {
      return 0;
    }
    return sender.role() == Role.SEQUENCER ? BATCHES_PER_STEP : REPORTS_PER_STEP;
  }
}
