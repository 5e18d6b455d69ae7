package dev.orderpipe.sequencer.site;

import dev.orderpipe.io.Metrics;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Attributes a learner's time to what it waits for, which explains its lag. */
final class WaitMeter {
  enum Cause {
    /** The next entry has not arrived, or does not exist yet. */
    LINK,
    LOG,
    STAGES,
    CHECKPOINT
  }

  private final Map<Cause, AtomicLong> totalsNs = new EnumMap<>(Cause.class);
  private Cause cause = Cause.LINK;
  private long startNs;

  WaitMeter(Metrics metrics, long nowNs) {
    startNs = nowNs;
    for (Cause each : Cause.values()) {
      totalsNs.put(
          each,
          metrics.register(
              "site_standby_wait_nanoseconds_total{cause=\""
                  + each.name().toLowerCase(Locale.ROOT)
                  + "\"}"));
    }
  }

  String describeTotals() {
    return totalsNs.entrySet().stream()
        .map(
            total ->
                total.getKey().name().toLowerCase(Locale.ROOT)
                    + " "
                    + TimeUnit.NANOSECONDS.toMillis(total.getValue().get())
                    + " ms")
        .collect(Collectors.joining(", "));
  }

  /** Ends the previous wait. */
  void startWait(Cause newCause, long nowNs) {
    Objects.requireNonNull(totalsNs.get(cause)).addAndGet(Math.max(0, nowNs - startNs));
    cause = newCause;
    startNs = nowNs;
  }
}
