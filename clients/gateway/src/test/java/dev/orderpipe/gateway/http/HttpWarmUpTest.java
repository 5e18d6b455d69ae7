package dev.orderpipe.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpWarmUpTest {
  @Test
  void everyRequestReachesThePipeline(@TempDir Path directory) throws IOException {
    assertThat(HttpWarmUp.sendTraffic(Duration.ZERO, directory)).isEqualTo(200);
  }
}
