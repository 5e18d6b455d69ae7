package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoppedLogsTest {
  private static final long BASE_INDEX = 10;

  @TempDir private Path directory;

  @Test
  void provesTheEndOnASingleMachine() throws IOException {
    assertThat(findEndWithAllLogs(/* hostCount= */ 1).uncertainty()).isNull();
  }

  /** A restore leaves the logs of all sequencers on each machine. */
  @Test
  void doesNotTrustLocalCopiesOfOtherMachinesLogs() throws IOException {
    assertThat(findEndWithAllLogs(/* hostCount= */ 3).uncertainty()).contains("several machines");
  }

  /** That is the state after a restore. */
  @Test
  void provesTheEndWithoutSegmentsIfTheRecordEndsAtTheBase() throws IOException {
    assertThat(findEndWithoutSegments(BASE_INDEX).uncertainty()).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {BASE_INDEX - 1, BASE_INDEX + 1})
  void doesNotTrustLogsThatLostTheirSegments(long recordedIndex) throws IOException {
    assertThat(findEndWithoutSegments(recordedIndex).uncertainty()).contains("corrupt or missing");
  }

  private PartitionEnd findEndWithoutSegments(long recordedIndex) throws IOException {
    LocalFiles files = createLocalFiles(/* hostCount= */ 1);
    for (NodeConfig node : files.sequencers()) {
      try (FileDisk disk = new FileDisk(files.cluster().directory().getDataDirectory(node))) {
        LogDisks.formatAfter(disk, new Snapshot(BASE_INDEX, 1, new byte[0]));
      }
    }
    return findEnd(files, recordedIndex);
  }

  private LocalFiles createLocalFiles(int hostCount) {
    List<Host> hosts =
        IntStream.rangeClosed(1, hostCount)
            .mapToObj(number -> Host.resolve("127.0.0." + number, "rack-" + number))
            .toList();
    ClusterConfig config =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodesOn(hosts, 9100, 1));
    return LocalFiles.of(new Cluster(new ClusterDirectory(directory), config), 0, _ -> true);
  }

  private PartitionEnd findEndWithAllLogs(int hostCount) throws IOException {
    LocalFiles files = createLocalFiles(hostCount);
    for (NodeConfig node : files.sequencers()) {
      Path data = Files.createDirectories(files.cluster().directory().getDataDirectory(node));
      Files.createFile(data.resolve("log-vote"));
    }
    return findEnd(files, /* recordedIndex= */ 0);
  }

  private static PartitionEnd findEnd(LocalFiles files, long recordedIndex) throws IOException {
    try (WorkDirectory work = new WorkDirectory()) {
      return new StoppedLogs(files, work, _ -> {}).findEnd(recordedIndex);
    }
  }
}
