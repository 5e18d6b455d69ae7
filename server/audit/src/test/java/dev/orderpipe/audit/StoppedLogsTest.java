package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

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

class StoppedLogsTest {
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

  private PartitionEnd findEndWithAllLogs(int hostCount) throws IOException {
    List<Host> hosts =
        IntStream.rangeClosed(1, hostCount)
            .mapToObj(number -> Host.resolve("127.0.0." + number, "rack-" + number))
            .toList();
    ClusterConfig config =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodesOn(hosts, 9100, 1));
    LocalFiles files =
        LocalFiles.of(new Cluster(new ClusterDirectory(directory), config), 0, _ -> true);
    for (NodeConfig node : files.sequencers()) {
      Path data = Files.createDirectories(files.cluster().directory().getDataDirectory(node));
      Files.createFile(data.resolve("log-vote"));
    }
    try (WorkDirectory work = new WorkDirectory()) {
      return new StoppedLogs(files, work, _ -> {}).findEnd(/* recordedIndex= */ 0);
    }
  }
}
