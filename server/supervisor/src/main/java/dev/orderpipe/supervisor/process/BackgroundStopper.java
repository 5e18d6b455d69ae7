package dev.orderpipe.supervisor.process;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.storage.NodeStorage;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops background processes. It needs no configuration, so it works if that is invalid. */
public final class BackgroundStopper {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundStopper.class);
  private static final Duration TERMINATE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private BackgroundStopper() {}

  /** Stops the supervisors and then the nodes, and returns the number of processes. */
  public static int stopCluster(ClusterDirectory directory) throws IOException {
    List<PidFile> supervisors =
        PidFile.listFiles(directory).stream()
            .filter(file -> file.path().getFileName().toString().startsWith(Supervisor.NAME_PREFIX))
            .toList();
    int count = stopProcesses(supervisors);
    List<PidFile> files = PidFile.listFiles(directory);
    count += stopProcesses(files);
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

  /** Stops the background processes that own {@code files}, and returns their number. */
  public static int stopProcesses(List<PidFile> files) throws IOException {
    List<ProcessHandle> processes = findProcesses(files);
    processes.forEach(ProcessHandle::destroy);
    Polling.Condition stopped = () -> findProcesses(files).isEmpty();
    if (!Polling.waitUntil(TERMINATE_TIMEOUT, stopped)) {
      findProcesses(files).forEach(ProcessHandle::destroyForcibly);
      if (!Polling.waitUntil(KILL_TIMEOUT, stopped)) {
        throw CommandException.forFailure("cannot stop processes " + findProcesses(files));
      }
    }
    return processes.size();
  }

  static List<ProcessHandle> findProcesses(List<PidFile> files) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (PidFile file : files) {
      PidFile.Owner owner = file.findOwner().orElse(null);
      if (owner == null || owner.mode() != LaunchMode.BACKGROUND) {
        continue;
      }
      if (!owner.isVisible()) {
        throw CommandException.forFailure(
            "the owner of %s runs in another PID namespace; run this command in its container"
                .formatted(file.path()));
      }
      ProcessHandle.of(owner.pid()).ifPresent(processes::add);
    }
    return processes;
  }
}
