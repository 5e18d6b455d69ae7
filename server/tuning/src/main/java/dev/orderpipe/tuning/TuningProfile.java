package dev.orderpipe.tuning;

import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.config.TuningConfig.ProfileName;
import java.time.Duration;
import java.util.List;

/**
 * Everything about a node that depends on its machine. See journal/tuning-profiles.md.
 *
 * @param jvmOptionFiles the names of the node's JVM argument files, in order
 */
public record TuningProfile(
    ProfileName name,
    PollingSettings polling,
    Timers timers,
    Batching batching,
    Duration warmUpLimit,
    List<String> jvmOptionFiles) {
  /**
   * The intervals of periodic work under load.
   *
   * @param firstRoundInterval applies to a new leader until it has measured the pipeline's delay
   * @param sparseRoundInterval the minimum interval before a round of a few requests
   * @param defersHandover whether a lossy or lagging leader stays while its successor is cold
   * @param pollsPerCycle a node that waits for its core between cycles must read more in each
   */
  public record Timers(
      Duration logHeartbeatInterval,
      Duration firstRoundInterval,
      Duration sparseRoundInterval,
      Duration maxRoundInterval,
      int heartbeatsPerLossProbe,
      boolean defersHandover,
      int pollsPerCycle) {
    public static final Timers SHORT =
        new Timers(
            Duration.ofMillis(5),
            Duration.ZERO,
            /* sparseRoundInterval= */ Duration.ZERO,
            Duration.ofMillis(10),
            /* heartbeatsPerLossProbe= */ 1,
            /* defersHandover= */ false,
            /* pollsPerCycle= */ 1);

    /** Leaves a saturated core the time for a failover; see journal/one-core-failover.md. */
    public static final Timers LONG =
        new Timers(
            Duration.ofMillis(20),
            Duration.ofMillis(30),
            /* sparseRoundInterval= */ Duration.ofMillis(10),
            Duration.ofMillis(40),
            /* heartbeatsPerLossProbe= */ 4,
            /* defersHandover= */ true,
            /* pollsPerCycle= */ 4);
  }

  /**
   * The trade between the latency of a round and its cost.
   *
   * @param overlapsStages whether the stages work on a burst in parallel
   * @param plansOnSecondThread whether a core is free to prepare the batches of a backlog
   */
  public record Batching(boolean overlapsStages, boolean plansOnSecondThread) {}
}
