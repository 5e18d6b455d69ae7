package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosCommandTest {
  private static final String DIRECTORY_PREFIX = "The logs and disks are in ";

  @TempDir private Path outputDirectory;

  @Test
  void failsIfAllAnswersAreRightButLate() throws Exception {
    List<String> arguments =
        List.of("chaos", "--scenario", "no-fault", "--rate", "1000", "--fault-seconds", "6");
    try (CommandProcess chaos = new CommandProcess(outputDirectory, arguments)) {
      long[] pids =
          chaos.awaitNodes().stream()
              .filter(
                  node ->
                      CommandProcess.getArguments(node).stream()
                          .anyMatch(argument -> argument.matches("risk-[1-3]")))
              .mapToLong(ProcessHandle::pid)
              .toArray();
      assertThat(pids).hasSize(3);
      Polling.waitUntil(CommandProcess.TIMEOUT, () -> !pauseBriefly(pids));

      String message = chaos.awaitResult().assertExitCode(1).errorOutput();

      CommandProcess.deleteCluster(Path.of(message.split(DIRECTORY_PREFIX, 2)[1].strip()));
      assertThat(message).contains("every answer matches", "no-fault: a request took");
    }
  }

  /** Returns false once the processes have exited. */
  private static boolean pauseBriefly(long[] pids) throws IOException {
    if (!Arrays.stream(pids)
        .allMatch(pid -> ProcessHandle.of(pid).filter(CommandProcess::isNode).isPresent())) {
      return false;
    }
    String pidList = Arrays.stream(pids).mapToObj(Long::toString).collect(Collectors.joining(" "));
    // A process may exit between the two signals, so the exit code is ignored.
    new ProcessBuilder("sh", "-c", "kill -STOP $0; sleep 0.2; kill -CONT $0; sleep 2", pidList)
        .start()
        .onExit()
        .join();
    return true;
  }
}
