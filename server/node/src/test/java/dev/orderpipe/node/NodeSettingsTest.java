package dev.orderpipe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  @ParameterizedTest
  @CsvSource({"3, 4, 4", "3, 2, 1", "1, 6, 1"})
  void scalesTimersOnlyOnSharedCoresOfSeparateMachines(
      int hostCount, double nodesPerCore, int expectedScale) {
    ClusterConfig config =
        ClusterConfig.createDefault(
            1,
            1,
            1,
            Placement.placeNodes(
                HOSTS.subList(0, hostCount), /* basePort= */ 9100, /* partitionCount= */ 1));

    NodeSettings settings = NodeSettings.createDefault(config, /* partition= */ 0, nodesPerCore);

    assertThat(settings.log().timerScale()).isEqualTo(expectedScale);
    assertThat(settings.sequencer().timerScale()).isEqualTo(expectedScale);
  }
}
