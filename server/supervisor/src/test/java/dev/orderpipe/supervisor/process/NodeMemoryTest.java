package dev.orderpipe.supervisor.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.supervisor.support.CommandException;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeMemoryTest {
  /** Exhausts the heap, and would exit normally afterwards. */
  static final class HeapExhauster {
    private HeapExhauster() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread.ofPlatform().start(() -> System.out.println(new long[1 << 24].length)).join();
    }
  }

  @Test
  void exhaustedHeapEndsANodeWithoutTheExitCodeOfAFencedOne() throws Exception {
    ClusterConfig config = TemporaryCluster.createConfig(1);
    ProcessBuilder builder =
        JavaCommands.createNodeCommand(
            HeapExhauster.class, List.of(), config, config.getNodes().getFirst());
    builder.command().addAll(builder.command().size() - 1, List.of("-Xms64m", "-Xmx64m"));

    Process process = builder.redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("OutOfMemoryError");
    assertThat(process.waitFor()).isNotIn(0, CommandException.FENCED);
  }
}
