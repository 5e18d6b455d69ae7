package dev.orderpipe.tuning;

import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.Role;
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
   * @param minRoundInterval bounds the share of a core that the fixed cost of rounds takes
   * @param defersHandover whether a lossy or lagging leader stays while its successor is cold
   * @param defersWakeUps whether timers and redundant datagrams wait for the next round
   * @param detectionFactor multiplies the delays from which a leader counts as silent or slow
   * @param pollsPerCycle a node that waits for its core between cycles must read more in each
   */
  public record Timers(
      Duration logHeartbeatInterval,
      Duration firstRoundInterval,
      Duration minRoundInterval,
      Duration maxRoundInterval,
      int heartbeatsPerLossProbe,
      boolean defersHandover,
      boolean defersWakeUps,
      int detectionFactor,
      int pollsPerCycle) {
    public static final Timers SHORT =
        new Timers(
            Duration.ofMillis(5),
            Duration.ZERO,
            /* minRoundInterval= */ Duration.ZERO,
            Duration.ofMillis(10),
            /* heartbeatsPerLossProbe= */ 1,
            /* defersHandover= */ false,
            /* defersWakeUps= */ false,
            /* detectionFactor= */ 1,
            /* pollsPerCycle= */ 1);

    /** A round costs a node about 0.3 ms, so rounds then take a fifth of each core. */
    private static final double ROUND_INTERVAL_NS_PER_NODE = 1.5e6;

    private static final double MAX_MIN_ROUND_INTERVAL_NS = 15e6;

    /** The wait for a core grows with the partitions on it, but a failover must end within 1 s. */
    private static final int MAX_DETECTION_FACTOR = 3;

    /** Leaves a saturated core the time for a failover; see journal/one-core-failover.md. */
    public static Timers createForSaturatedCores(double nodesPerCore) {
      return new Timers(
          Duration.ofMillis(20),
          Duration.ofMillis(30),
          Duration.ofNanos(
              (long)
                  Math.min(nodesPerCore * ROUND_INTERVAL_NS_PER_NODE, MAX_MIN_ROUND_INTERVAL_NS)),
          Duration.ofMillis(40),
          /* heartbeatsPerLossProbe= */ 4,
          /* defersHandover= */ true,
          /* defersWakeUps= */ true,
          Math.clamp((long) nodesPerCore / Role.ALL.size(), 1, MAX_DETECTION_FACTOR),
          /* pollsPerCycle= */ 4);
    }
  }

  /**
   * The trade between the latency of a round and its cost.
   *
   * @param overlapsStages whether the stages work on a burst in parallel
   * @param plansOnSecondThread whether a core is free to prepare the batches of a backlog
   */
  public record Batching(boolean overlapsStages, boolean plansOnSecondThread) {}
}
