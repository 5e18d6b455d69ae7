package dev.orderpipe.consensus;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;
import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.consensus.state.ProtocolClock;
import dev.orderpipe.consensus.store.StoreSettings;
import java.time.Duration;

/**
 * The settings of one member.
 *
 * @param pipelineDepth how many of the leader's writes may be in flight while entries are
 *     uncommitted. A second write shortens the wait for the first; see journal/round-pacing.md.
 * @param repairBytes the size of the response to one repair request
 * @param heartbeatInterval applies under load
 * @param defersHandover whether the machine is too slow for a member that is warming up to take
 *     over from a working leader
 */
public record LogSettings(
    StoreSettings store,
    int pipelineDepth,
    int repairBytes,
    Duration heartbeatInterval,
    boolean defersHandover,
    DetectionSettings detection) {
  public LogSettings {
    checkRange("pipelineDepth", pipelineDepth, 1, store.maxWritesInFlight());
    checkAtLeast("repairBytes", repairBytes, 1);
    checkRange(
        "heartbeatInterval in nanoseconds",
        heartbeatInterval.toNanos(),
        ProtocolClock.BUSY_TICK_NS,
        ProtocolClock.IDLE_TICK_NS);
  }

  public LogSettings(StoreSettings store, int pipelineDepth, int repairBytes) {
    this(
        store,
        pipelineDepth,
        repairBytes,
        Duration.ofNanos(ProtocolClock.BUSY_TICK_NS),
        /* defersHandover= */ false,
        DetectionSettings.TOLERANT);
  }

  public static LogSettings createDefault(int maxPayloadBytes) {
    return new LogSettings(StoreSettings.createDefault(maxPayloadBytes), 2, 128 << 10);
  }

  /** Returns sizes at which a short simulation reaches every limit. */
  public static LogSettings createSmall(int maxPayloadBytes) {
    return new LogSettings(StoreSettings.createSmall(maxPayloadBytes), 1, 8 << 10);
  }

  public LogSettings withRetentionBytes(long bytes) {
    return new LogSettings(
        store.withRetentionBytes(bytes),
        pipelineDepth,
        repairBytes,
        heartbeatInterval,
        defersHandover,
        detection);
  }

  public LogSettings withTimers(Duration heartbeatInterval, boolean defersHandover) {
    return new LogSettings(
        store, pipelineDepth, repairBytes, heartbeatInterval, defersHandover, detection);
  }

  public LogSettings withDetection(DetectionSettings detection) {
    return new LogSettings(
        store, pipelineDepth, repairBytes, heartbeatInterval, defersHandover, detection);
  }

  /** Returns the part of the cache that a leader leaves free, for followers that lag behind it. */
  public int getFollowerReserveBytes() {
    return store.cacheBytes() / 2;
  }
}
