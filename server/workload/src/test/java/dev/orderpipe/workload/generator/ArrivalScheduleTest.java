package dev.orderpipe.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ArrivalScheduleTest {
  @Property(tries = 50, seed = "1")
  void sendsExactlyTheRateInEachSecondInOrder(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 20_000) int rate) {
    long[] timesNs = getTimesNs(seed, new Phase(rate, 2), new Phase(3 * rate, 1));

    assertThat(timesNs).isSorted();
    assertThat(countByInterval(timesNs, 1_000_000_000)).containsExactly(rate, rate, 3 * rate);
  }

  @Property(tries = 20, seed = "1")
  void countsTheRequestsThatAreDue(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 900) int rate) {
    Phase[] phases = {new Phase(rate, 1), new Phase(0, 1), new Phase(3 * rate, 1)};
    ArrivalSchedule schedule = new ArrivalSchedule(seed, List.of(phases), new Bursts(250, 5, 10));
    long[] timesNs = getTimesNs(seed, phases);

    for (int number = 0; number < timesNs.length; number++) {
      assertThat(schedule.countDueRequests(timesNs[number] - 1)).isEqualTo(number);
      assertThat(schedule.countDueRequests(timesNs[number])).isEqualTo(number + 1);
    }
    assertThat(schedule.countDueRequests(1_500_000_000)).isEqualTo(rate);
    assertThat(schedule.countDueRequests(9_000_000_000L)).isEqualTo(timesNs.length);
  }

  @Example
  void reachesTheBurstRate() {
    int[] countsByMs = countByInterval(getTimesNs(1, new Phase(100_000, 1)), 1_000_000);

    assertThat(Arrays.stream(countsByMs).filter(count -> count >= 999).count()).isBetween(16L, 20L);
  }

  private static long[] getTimesNs(long seed, Phase... phases) {
    ArrivalSchedule schedule = new ArrivalSchedule(seed, List.of(phases), new Bursts(250, 5, 10));
    return LongStream.range(0, schedule.getRequestCount()).map(schedule::getSendTimeNs).toArray();
  }

  private static int[] countByInterval(long[] timesNs, long intervalNs) {
    int[] counts = new int[(int) (timesNs[timesNs.length - 1] / intervalNs) + 1];
    Arrays.stream(timesNs).forEach(timeNs -> counts[(int) (timeNs / intervalNs)]++);
    return counts;
  }
}
