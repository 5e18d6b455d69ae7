package dev.orderpipe.gateway.dispatch;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DayObserverTest {
  @Test
  void countsFromTheFirstObservationOfEachPartitionsDay() {
    int[] days = {2, 2};
    DayObserver observer = new DayObserver(days.length, partition -> days[partition]);
    observer.pollDays(SECONDS.toNanos(1));
    observer.pollDays(SECONDS.toNanos(2));
    days[1]++;

    assertThat(observer.getMinAgeMillis(0, SECONDS.toNanos(5))).isEqualTo(4000);
    assertThat(observer.getMinAgeMillis(1, SECONDS.toNanos(5))).isZero();
  }

  @Test
  void observesASinglePartitionInEveryCycle() {
    int[] days = {2};
    DayObserver observer = new DayObserver(days.length, partition -> days[partition]);
    observer.pollDays(0);
    days[0]++;
    observer.pollDays(0);

    assertThat(observer.getMinAgeMillis(0, SECONDS.toNanos(1))).isEqualTo(1000);
  }
}
