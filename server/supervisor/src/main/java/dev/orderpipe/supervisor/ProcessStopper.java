package dev.orderpipe.supervisor;

import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds and stops the background processes that own {@link PidFile}s. */
public final class ProcessStopper {
  private static final Duration TERMINATE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private ProcessStopper() {}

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

  public static List<ProcessHandle> findProcesses(List<PidFile> files) throws IOException {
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
