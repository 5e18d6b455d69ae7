package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntrySizeLimitTest {
  private final EntrySizeLimit limit = new EntrySizeLimit(1200);

  @ParameterizedTest
  @CsvSource({"3, 9, false", "4, 9, true", "100, 10, false"})
  void appliesOnlyAfterRepeatedRequestsForOneUncommittedEntry(
      int requestCount, long commitIndex, boolean expected) {
    for (int i = 0; i < requestCount; i++) {
      limit.recordRepairRequest(1, 10, commitIndex, 0);
    }

    assertThat(limit.getPayloadBytes(0) == 1200).isEqualTo(expected);
    assertThat(limit.isActive(Duration.ofSeconds(5).toNanos())).isFalse();
  }
}
