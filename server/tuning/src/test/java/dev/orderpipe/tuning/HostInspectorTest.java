package dev.orderpipe.tuning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostInspectorTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  @ParameterizedTest
  @CsvSource({
    "3, 4, dedicated, 5",
    "3, 2, shared, 5",
    "3, 1, shared, 20",
    "1, 2, shared, 5",
    "1, 32, dedicated, 5"
  })
  void selectsProfileByCoresPerNode(
      int hostCount, int coreCount, String expectedName, int expectedHeartbeatMs) {
    TuningProfile profile = selectProfile(createConfig(hostCount), coreCount);

    assertThat(profile.name()).hasToString(expectedName);
    assertThat(profile.timers().logHeartbeatInterval()).hasMillis(expectedHeartbeatMs);
  }

  @ParameterizedTest
  @CsvSource({"3, 2, true", "3, 1, false", "1, 2, false"})
  void warmsUpWithAtMostTwoNodesPerCore(int hostCount, int coreCount, boolean expected) {
    assertThat(selectProfile(createConfig(hostCount), coreCount).warmUpLimit().isPositive())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"3, 4, 40", "3, 2, 14", "1, 32, 14"})
  void onlyAServerWithACorePerNodeGetsTheLongWarmUp(
      int hostCount, int coreCount, int expectedSeconds) {
    List<String> servers = List.of("192.0.2.1", "192.0.2.2", "192.0.2.3").subList(0, hostCount);
    ClusterConfig config =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(servers, 9100, 1));

    assertThat(selectProfile(config, coreCount).warmUpLimit()).hasSeconds(expectedSeconds);
  }

  @Test
  void predictsTheHeapFromTheLastOption() {
    HostMemory defaults = HostInspector.predictNodeMemory("-Xms16m");

    assertThat(defaults.maxHeapBytes()).isPositive().isEqualTo(defaults.machineBytes() / 2);
    assertThat(HostInspector.predictNodeMemory("-Xmx8g\n-Xmx256m").maxHeapBytes())
        .isEqualTo(256 << 20);
  }

  @Test
  void predictsTheMachineMemoryFromItsProperty() {
    assertThat(HostInspector.predictNodeMemory("-Dorderpipe.machineMemoryMib=512").machineBytes())
        .isEqualTo(512 << 20);
  }

  @Test
  void pinsAtMostTwoNodesToEachCoreOfASmallServer() {
    List<String> servers = List.of("192.0.2.1", "192.0.2.2", "192.0.2.3");
    ClusterConfig config =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(servers, 9100, 1));
    List<NodeConfig> nodes = config.getNodesOn(config.getHosts().getFirst().address());
    HostInspector server = new HostInspector(4, true);
    HostInspector container = new HostInspector(4, /* hasCpuQuota= */ true, false);

    assertThat(nodes)
        .map(node -> server.selectProfile(config, node).polling().ownCoreIndex())
        .containsExactly(2, 0, 1, 3);
    assertThat(nodes)
        .map(
            node -> new HostInspector(2, true).selectProfile(config, node).polling().ownCoreIndex())
        .containsExactly(0, 1, 0, 1);
    assertThat(nodes)
        .noneMatch(
            node -> new HostInspector(1, true).selectProfile(config, node).polling().hasOwnCore());
    assertThat(nodes)
        .noneMatch(node -> container.selectProfile(config, node).polling().hasOwnCore());
    assertThat(selectProfile(createConfig(3), 4).polling().hasOwnCore()).isFalse();
  }

  @Test
  void pinsASingleMachineInPairsOnlyIfTwoCoresRemain() {
    ClusterConfig config = createConfig(1);

    assertThat(config.getNodes())
        .map(
            node -> new HostInspector(8, true).selectProfile(config, node).polling().ownCoreIndex())
        .containsExactly(0, 1, 2, 3, 4, 5, 0, 1, 2, 3, 4, 5);
    assertThat(selectProfile(config, 7).polling().hasOwnCore()).isFalse();
  }

  @Test
  void doesNotSpinUnderAQuota() {
    assertThat(new HostInspector(16, /* hasCpuQuota= */ true, false).selectPolling(4).spinNs())
        .isZero();
  }

  @Test
  void followsTheConfiguration(@TempDir Path path) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.writeConfig(createConfig(3));
    Path file = directory.getConfigFile();
    Files.writeString(
        file, Files.readString(file).replace("# profile", "spin_microseconds = 7\nprofile"));

    TuningProfile profile = selectProfile(directory.readConfig(), 32);

    assertThat(profile.name()).hasToString("shared");
    assertThat(profile.polling().spinNs()).isEqualTo(7000);
  }

  @ParameterizedTest
  @CsvSource({
    "32, false, 13, true",
    "8, true, 13, true",
    "8, false, 13, false",
    "8, true, 25, false",
    "2, true, 1, false"
  })
  void spinsOnlyWhereOtherThreadsKeepRunning(
      int count, boolean allowsSharedSpinning, int threadCount, boolean expected) {
    assertThat(
            new HostInspector(count, allowsSharedSpinning).selectPolling(threadCount).spinNs() > 0)
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "5.19.0-generic, false",
    "6.8.0, false",
    "6.19, true",
    "7.0.1-rc2, true",
    "unknown, false"
  })
  void comparesKernelVersionsNumerically(String version, boolean expected) {
    assertThat(HostInspector.yieldsTimeSlice(version)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, saturated-node",
    "1, 2, small-node",
    "1, 4, dedicated-node",
    "3, 4, node",
    "4, 4, saturated-node",
    "16, 4, saturated-node"
  })
  void omitsTheOptimizingCompilerWithAtMostOneCorePerPartition(
      int partitionCount, int coreCount, String expectedOptionFile) {
    ClusterConfig config =
        ClusterConfig.createDefault(1, 16, 1, Placement.placeNodes(HOSTS, 9100, partitionCount));
    assertThat(selectProfile(config, coreCount).jvmOptionFiles()).endsWith(expectedOptionFile);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 0, 1", "1, 1, 6, 1", "8, 4, 12, 2", "16, 4, 15, 3"})
  void scalesTimersByTheNodesPerCore(
      int partitionCount, int coreCount, long expectedMs, int expectedFactor) {
    ClusterConfig config =
        ClusterConfig.createDefault(1, 16, 1, Placement.placeNodes(HOSTS, 9100, partitionCount));
    TuningProfile.Timers timers = selectProfile(config, coreCount).timers();
    assertThat(timers.minRoundInterval().toMillis()).isEqualTo(expectedMs);
    assertThat(timers.detectionFactor()).isEqualTo(expectedFactor);
    assertThat(timers.defersWakeUps()).isEqualTo(expectedMs > 0);
  }

  private static ClusterConfig createConfig(int hostCount) {
    return ClusterConfig.createDefault(
        1, 1, 1, Placement.placeNodes(HOSTS.subList(0, hostCount), 9100, 1));
  }

  private static TuningProfile selectProfile(ClusterConfig config, int coreCount) {
    return new HostInspector(coreCount, true).selectProfile(config, config.getNodes().getFirst());
  }
}
