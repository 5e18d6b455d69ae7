package dev.orderpipe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.node.memory.MemoryBudget;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.tuning.HostMemory;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SequencerRingSettingsTest {
  private static final List<String> SERVERS = List.of("192.0.2.1", "192.0.2.2", "192.0.2.3");

  @Test
  void ampleMemoryRaisesOnlyTheMaximumOfTheRing() {
    ClusterConfig config =
        ClusterConfig.createDefault(
            1, 1, 1, Placement.placeNodes(SERVERS, /* basePort= */ 9100, /* partitionCount= */ 1));
    MemoryBudget budget =
        new MemoryBudget(
            new HostMemory(16L << 30, 16L << 30),
            config,
            InetAddress.ofLiteral(SERVERS.getFirst()),
            Set.of());

    LinkSettings link =
        NodeSettings.createDefault(config, 0).withMemoryBudget(budget, () -> 1).sequencer().link();

    assertThat(link.maxRingBytes()).isEqualTo(budget.getMaxRingBytes());
    assertThat(link.ringBytes())
        .isEqualTo(((long) config.limits().ringMib() << 20) / 2)
        .isLessThan(link.maxRingBytes());
  }
}
