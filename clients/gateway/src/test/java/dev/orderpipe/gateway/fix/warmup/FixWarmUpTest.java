package dev.orderpipe.gateway.fix.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.fix.order.FieldPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FixWarmUpTest {
  @Test
  void itsRequestsPassValidation(@TempDir Path directory) throws IOException {
    assertThat(FixWarmUp.sendTraffic(new FieldPolicy("USD", Set.of()), Duration.ZERO, directory))
        .isPositive();
  }
}
