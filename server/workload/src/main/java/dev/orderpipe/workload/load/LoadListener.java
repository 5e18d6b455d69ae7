package dev.orderpipe.workload.load;

import dev.orderpipe.workload.latency.SecondReport;
import java.time.Duration;

/** Follows a {@link LoadRun}, on the thread that executes it. Senders have their own threads. */
public interface LoadListener {
  /** The warm-up has ended. */
  default void onMeasurementStart() {}

  /** Every request that was due in one second has its answer. */
  default void onSecond(SecondReport report) {}

  /** Called once a second while the oldest outstanding request has no answer. */
  default void onStall(Duration duration) {}
}
