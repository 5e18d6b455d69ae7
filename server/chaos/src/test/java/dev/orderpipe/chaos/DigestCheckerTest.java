package dev.orderpipe.chaos;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DigestCheckerTest {
  private final LiveDigestChecker checker = new LiveDigestChecker();

  @Test
  void failsOnlyForDifferentDigestsOfOneGroupAtOneSequenceNumber() {
    reportDigest(NodeId.of(Role.RISK, 0), 100, 1);
    reportDigest(NodeId.of(Role.RISK, 1), 100, 1);
    reportDigest(NodeId.of(Role.RISK, 1), 200, 2);
    reportDigest(NodeId.of(Role.ORDER, 0), 100, 3);
    assertThatThrownBy(() -> reportDigest(NodeId.of(Role.RISK, 2), 100, 4))
        .hasMessageContainingAll("sequence 100", "risk-1", "risk-3");
  }

  private void reportDigest(NodeId id, long sequence, long digest) {
    NodeConfig node = new NodeConfig(id.toString(), 0, id, new InetSocketAddress(0));
    NodeStatus status =
        new NodeStatus(
            true,
            false,
            true,
            1,
            1,
            sequence,
            new TreeMap<>(Map.of(sequence, digest)),
            List.of(),
            "");
    checker.checkDigests(
        ClusterStatus.combineReports(
            List.of(node), Map.of(node, new NodeReport(1, status, new TreeMap<>()))));
  }
}
