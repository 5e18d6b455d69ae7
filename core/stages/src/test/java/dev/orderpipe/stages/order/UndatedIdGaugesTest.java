package dev.orderpipe.stages.order;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Metrics;
import org.junit.jupiter.api.Test;

class UndatedIdGaugesTest {
  private final Metrics metrics = new Metrics();
  private final UndatedIdGauges gauges = new UndatedIdGauges(metrics);

  @Test
  void projectsTheTimeUntilFullFromTheGrowthSinceTheLoad() {
    assertThat(recordBatch(1000, 500_000)).isEqualTo(-1);
    assertThat(recordBatch(1010, 500_000)).isEqualTo(-1);
    assertThat(recordBatch(1020, 600_000)).isEqualTo(40);
    assertThat(recordBatch(1030, 600_000)).isEqualTo(48);
  }

  @Test
  void restartsTheSampleAfterTheClockWentBack() {
    recordBatch(1000, 0);
    recordBatch(10, 100_000);
    assertThat(recordBatch(20, 200_000)).isEqualTo(80);
  }

  @Test
  void withdrawsTheProjectionWhenNoBatchArrives() {
    recordBatch(0, 0);
    recordBatch(10, 100_000);
    gauges.expireProjection(0);
    gauges.expireProjection(SECONDS.toNanos(59));
    assertThat(getSecondsUntilFull()).isEqualTo(90);
    gauges.expireProjection(SECONDS.toNanos(60));
    assertThat(getSecondsUntilFull()).isEqualTo(-1);
  }

  private long recordBatch(long second, long idCount) {
    gauges.setLevel(idCount, 1_000_000);
    gauges.recordBatch(SECONDS.toMicros(second));
    return getSecondsUntilFull();
  }

  private long getSecondsUntilFull() {
    return metrics.register("order_undated_ids_full_seconds").get();
  }
}
