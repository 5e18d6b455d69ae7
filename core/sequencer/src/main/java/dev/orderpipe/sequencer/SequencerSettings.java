package dev.orderpipe.sequencer;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.sequencer.stream.WindowSize;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one sequencer member.
 *
 * @param maxPayloadBytes the largest batch; see {@link Limits#getMaxPayloadBytes}
 * @param link the bounds of every link of the partition, into which the flow window must fit
 * @param checkpointIntervalRequests the most records between two checkpoints
 * @param checkpointInterval the longest time between two checkpoints, unless nothing was logged
 * @param minFreeDiskBytes the free space below which gateways refuse orders and transfers
 * @param endOfDay when to close the trading day, or null to close it by command only
 * @param sharedClock whether all three sequencers run on one machine
 * @param speculates whether the stages get entries during their write, which needs idle cores
 */
public record SequencerSettings(
    PartitionSettings partition,
    int maxPayloadBytes,
    BatchController.Intervals roundIntervals,
    int heartbeatsPerLossProbe,
    LinkSettings link,
    long checkpointIntervalRequests,
    Duration checkpointInterval,
    long minFreeDiskBytes,
    @Nullable EndOfDaySchedule endOfDay,
    boolean sharedClock,
    boolean speculates) {
  private static final Duration DEFAULT_CHECKPOINT_INTERVAL = Duration.ofSeconds(5);
  private static final WindowSize MAX_WINDOW = new WindowSize(2 << 20, 2048);

  /** The rest of a link's capacity is for control records and for the slowest replica. */
  private static final int LINK_CAPACITY_DIVISOR = 4;

  public SequencerSettings {
    checkAtLeast(
        "maxPayloadBytes", maxPayloadBytes, Limits.getMaxPayloadBytes(Limits.MIN_DATAGRAM_BYTES));
    checkAtLeast("heartbeatsPerLossProbe", heartbeatsPerLossProbe, 1);
    checkAtLeast("checkpointIntervalRequests", checkpointIntervalRequests, 1);
    checkAtLeast("checkpointInterval in milliseconds", checkpointInterval.toMillis(), 1);
    checkAtLeast("minFreeDiskBytes", minFreeDiskBytes, 0);
  }

  public static SequencerSettings createDefault(
      PartitionSettings partition,
      int maxPayloadBytes,
      BatchController.Intervals roundIntervals,
      int heartbeatsPerLossProbe,
      LinkSettings link,
      long checkpointIntervalRequests,
      long minFreeDiskBytes,
      @Nullable EndOfDaySchedule endOfDay,
      boolean sharedClock,
      boolean speculates) {
    return new SequencerSettings(
        partition,
        maxPayloadBytes,
        roundIntervals,
        heartbeatsPerLossProbe,
        link,
        checkpointIntervalRequests,
        DEFAULT_CHECKPOINT_INTERVAL,
        minFreeDiskBytes,
        endOfDay,
        sharedClock,
        speculates);
  }

  public SequencerSettings withCheckpointInterval(Duration interval) {
    return new SequencerSettings(
        partition,
        maxPayloadBytes,
        roundIntervals,
        heartbeatsPerLossProbe,
        link,
        checkpointIntervalRequests,
        interval,
        minFreeDiskBytes,
        endOfDay,
        sharedClock,
        speculates);
  }

  public SequencerSettings withMaxRingBytes(long ringBytes) {
    return new SequencerSettings(
        partition,
        maxPayloadBytes,
        roundIntervals,
        heartbeatsPerLossProbe,
        link.withMaxRingBytes(ringBytes),
        checkpointIntervalRequests,
        checkpointInterval,
        minFreeDiskBytes,
        endOfDay,
        sharedClock,
        speculates);
  }

  WindowSize getWindowSize() {
    WindowSize linkShare =
        new WindowSize(Math.min(link.ringBytes(), link.windowBytes()), link.maxBatches())
            .divideBy(LINK_CAPACITY_DIVISOR);
    return new WindowSize(
        Math.min(linkShare.bytes(), MAX_WINDOW.bytes()),
        Math.min(linkShare.batches(), MAX_WINDOW.batches()));
  }
}
