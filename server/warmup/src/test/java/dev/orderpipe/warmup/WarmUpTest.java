package dev.orderpipe.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void decidesRequestsThroughAFailoverAndClosesItsFiles(@TempDir Path directory)
      throws IOException {
    ClusterConfig model =
        ClusterConfig.createDefault(
            1, 1, 1, Placement.placeNodes(List.of("192.0.2.1", "192.0.2.2", "192.0.2.3"), 9100, 1));
    try (WarmUp warmUp =
        new WarmUp(model, NodeSettings.createDefault(model, 0).profile(), directory)) {
      for (int step = 0; step < 600 && warmUp.getDecidedCount() < 40_000; step++) {
        warmUp.runFor(Duration.ofMillis(100));
      }
      assertThat(warmUp.getDecidedCount()).isGreaterThanOrEqualTo(40_000);
    }

    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      assertThat(descriptors.map(WarmUpTest::resolveLink))
          .noneMatch(path -> path.startsWith(directory));
    }
  }

  private static Path resolveLink(Path link) {
    try {
      return link.toRealPath();
    } catch (IOException _) {
      return link;
    }
  }
}
