package dev.orderpipe.supervisor.process;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.ProcessStopper;
import dev.orderpipe.supervisor.storage.NodeStorage;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops background processes. It needs no configuration, so it works if that is invalid. */
public final class BackgroundStopper {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundStopper.class);

  private BackgroundStopper() {}

  /** Stops the supervisors and then the nodes, and returns the number of processes. */
  public static int stopCluster(ClusterDirectory directory) throws IOException {
    List<PidFile> supervisors =
        PidFile.listFiles(directory).stream()
            .filter(file -> file.path().getFileName().toString().startsWith(Supervisor.NAME_PREFIX))
            .toList();
    int count = ProcessStopper.stopProcesses(supervisors);
    List<PidFile> files = PidFile.listFiles(directory);
    count += ProcessStopper.stopProcesses(files);
    deleteUnusedProofDirectories(directory, files);
    return count;
  }

  /** Covers only the nodes with one of {@code files}, because others may be starting elsewhere. */
  private static void deleteUnusedProofDirectories(
      ClusterDirectory directory, List<PidFile> files) {
    try {
      ClusterConfig config = directory.readConfig();
      for (NodeConfig node : config.getNodes()) {
        if (files.stream()
            .anyMatch(
                file ->
                    file.path().getFileName().toString().startsWith(node.getFileName() + "."))) {
          NodeStorage.deleteUnusedProofDirectory(config, node);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot clean up shared memory", e);
    }
  }
}
