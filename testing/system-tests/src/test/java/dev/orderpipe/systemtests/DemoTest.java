package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.support.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The demo leaves no process behind, however it ends. */
class DemoTest {
  @TempDir private Path outputDirectory;

  @Test
  void removesItsProcessesAndFilesWhenInterrupted() throws Exception {
    assertThat(stopDemo(ProcessHandle::destroy)).doesNotExist();
  }

  @Test
  void itsNodesExitWhenItIsKilled() throws Exception {
    Path directory = stopDemo(ProcessHandle::destroyForcibly);
    CommandProcess.deleteCluster(directory);
  }

  /** Signals a demo, asserts that its nodes exit, and returns their cluster directory. */
  private Path stopDemo(Consumer<ProcessHandle> signal) throws Exception {
    try (CommandProcess demo = new CommandProcess(outputDirectory, List.of("demo"))) {
      List<ProcessHandle> nodes = demo.awaitNodes();
      List<String> arguments = CommandProcess.getArguments(nodes.getFirst());
      signal.accept(demo.getHandle());
      demo.awaitResult();
      assertThat(
              Polling.waitUntil(
                  CommandProcess.TIMEOUT, () -> nodes.stream().noneMatch(CommandProcess::isNode)))
          .as("all nodes exited")
          .isTrue();
      return Path.of(arguments.get(arguments.indexOf("node") + 1));
    }
  }
}
