package dev.orderpipe.consensus.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Metrics;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossLimitTest {
  private final LossLimit limit = new LossLimit(1200, new Metrics());

  @Test
  void limitsUncommittedEntriesOnlyWhileBothFollowersLoseThem() {
    limit.recordRepairRequest(1, /* isOnlyFollower= */ false, 10, /* commitIndex= */ 9, 0);
    limit.recordRepairRequest(2, /* isOnlyFollower= */ false, 9, /* commitIndex= */ 9, 0);
    assertThat(limit.admitsEntry(/* uncommittedCount= */ 1000, 0)).isTrue();

    limit.recordRepairRequest(2, /* isOnlyFollower= */ false, 10, /* commitIndex= */ 9, 0);
    assertThat(limit.admitsEntry(15, 0)).isTrue();
    assertThat(limit.admitsEntry(16, 0)).isFalse();
    assertThat(limit.admitsEntry(16, Duration.ofSeconds(5).toNanos())).isTrue();
  }

  @Test
  void limitsUncommittedEntriesWhileTheOnlyFollowerLosesThem() {
    limit.recordRepairRequest(1, /* isOnlyFollower= */ true, 10, /* commitIndex= */ 9, 0);

    assertThat(limit.admitsEntry(16, 0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 9, false", "4, 9, true", "100, 10, false"})
  void appliesOnlyAfterRepeatedRequestsForOneUncommittedEntry(
      int requestCount, long commitIndex, boolean expected) {
    for (int i = 0; i < requestCount; i++) {
      limit.recordRepairRequest(1, /* isOnlyFollower= */ false, 10, commitIndex, 0);
    }

    assertThat(limit.getPayloadBytes(0) == 1200).isEqualTo(expected);
    assertThat(limit.needsSmallEntries(Duration.ofSeconds(5).toNanos())).isFalse();
  }
}
