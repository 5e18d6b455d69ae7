package dev.orderpipe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.slot.SlotTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditBudgetTest {
  @Test
  void dividesHalfOfTheDiskAmongTheSequencersThatMovedToASpare() {
    InetAddress spare = InetAddress.ofLiteral("127.0.0.2");
    AuditBudget budget = new AuditBudget(spare, 1000);
    ClusterConfig cluster =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 2));

    for (int partition = 0; partition < 2; partition++) {
      NodeId sequencer = NodeId.of(Role.SEQUENCER, 0);
      InetSocketAddress address = cluster.replacement().getSlotAddress(spare, partition, sequencer);
      cluster =
          cluster.withSlotTable(partition, SlotTable.INITIAL.withReplacement(sequencer, address));

      assertThat(budget.computeLimits(cluster).maxBytes()).isEqualTo(500 / (partition + 1));
    }
  }
}
