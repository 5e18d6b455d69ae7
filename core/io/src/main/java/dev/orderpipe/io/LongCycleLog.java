package dev.orderpipe.io;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** The latest {@value #CAPACITY} {@link LongCycle}s of one polling thread. Not thread-safe. */
public final class LongCycleLog {
  public static final long MIN_DURATION_NS = 1_000_000;

  private static final int CAPACITY = 4096;
  private static final long MICROS_PER_SECOND = 1_000_000;

  private static final class CauseTotals {
    final AtomicLong count;
    final AtomicLong durationMicros;
    int latestIndex;

    CauseTotals(Metrics metrics, LongCycle.Cause cause) {
      count = metrics.register("long_cycles_total{cause=\"" + cause + "\"}");
      durationMicros = metrics.register("long_cycle_microseconds_total{cause=\"" + cause + "\"}");
    }
  }

  private final Map<LongCycle.Cause, CauseTotals> totalsByCause =
      new EnumMap<>(LongCycle.Cause.class);
  private final LongCycle.Cause[] causes = new LongCycle.Cause[CAPACITY];
  private final long[] endTimesMicros = new long[CAPACITY];
  private final int[] durationsMicros = new int[CAPACITY];
  private final int[] counts = new int[CAPACITY];
  private int nextIndex;
  private long totalDelayNs;

  public LongCycleLog(Metrics metrics) {
    for (LongCycle.Cause cause : LongCycle.Cause.values()) {
      totalsByCause.put(cause, new CauseTotals(metrics, cause));
    }
  }

  /** Does not allocate. */
  public void recordDelay(long endMicros, LongCycle.Cause cause, long durationNs) {
    int durationMicros = Math.clamp(durationNs / 1000, 0, Integer.MAX_VALUE);
    CauseTotals totals = Objects.requireNonNull(totalsByCause.get(cause));
    totalDelayNs += durationNs;
    totals.count.incrementAndGet();
    totals.durationMicros.addAndGet(durationMicros);
    int index = totals.latestIndex;
    if (causes[index] != cause
        || endTimesMicros[index] / MICROS_PER_SECOND != endMicros / MICROS_PER_SECOND) {
      index = nextIndex;
      nextIndex = (index + 1) % CAPACITY;
      totals.latestIndex = index;
      causes[index] = cause;
      counts[index] = 0;
    }
    if (counts[index]++ == 0 || durationMicros > durationsMicros[index]) {
      endTimesMicros[index] = endMicros;
      durationsMicros[index] = durationMicros;
    }
  }

  public long getTotalDelayNs() {
    return totalDelayNs;
  }

  /** Returns the {@code maxCount} longest entries from {@code startMicros} on. */
  public List<LongCycle> listLongest(long startMicros, int maxCount) {
    List<LongCycle> cycles = new ArrayList<>();
    for (int index = 0; index < CAPACITY && counts[index] > 0; index++) {
      if (endTimesMicros[index] >= startMicros) {
        cycles.add(
            new LongCycle(
                endTimesMicros[index], causes[index], durationsMicros[index], counts[index]));
      }
    }
    cycles.sort(Comparator.comparingInt(LongCycle::durationMicros).reversed());
    return cycles.subList(0, Math.min(maxCount, cycles.size()));
  }
}
