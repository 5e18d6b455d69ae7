package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import java.nio.file.Path;
import java.util.Arrays;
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
    Cluster cluster = Cluster.open(new ClusterDirectory(directory));
    cluster.clearSharedMemory(cluster.config().getNodes());
    FileTrees.deleteTree(directory);
  }

  /** Signals a demo, asserts that its nodes exit, and returns their cluster directory. */
  private Path stopDemo(Consumer<ProcessHandle> signal) throws Exception {
    try (CommandProcess demo = new CommandProcess(outputDirectory, List.of("demo"))) {
      List<ProcessHandle> nodes =
          Polling.waitForValue(
                  CommandProcess.TIMEOUT,
                  () -> demo.getHandle().children().filter(DemoTest::isNode).toList(),
                  children -> children.size() == NodeId.COUNT)
              .orElseThrow();
      List<String> arguments = getArguments(nodes.getFirst());
      signal.accept(demo.getHandle());
      demo.awaitResult();
      assertThat(
              Polling.waitUntil(
                  CommandProcess.TIMEOUT, () -> nodes.stream().noneMatch(DemoTest::isNode)))
          .as("all nodes exited")
          .isTrue();
      return Path.of(arguments.get(arguments.indexOf("node") + 1));
    }
  }

  /** A zombie has no arguments, although {@link ProcessHandle#isAlive} is true for it. */
  private static boolean isNode(ProcessHandle process) {
    return getArguments(process).contains("node");
  }

  private static List<String> getArguments(ProcessHandle process) {
    return process.info().arguments().map(Arrays::asList).orElse(List.of());
  }
}
