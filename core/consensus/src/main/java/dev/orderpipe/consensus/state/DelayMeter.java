package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.codec.StatusEncoder;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures this member's round trips and sync time. A round trip runs between polling threads, so
 * it includes their waits for a processor. Each is weighted by its duration: a stall delays every
 * request that arrives meanwhile, but yields only one sample.
 */
public final class DelayMeter {
  /** A longer round trip is a pause, which the failure detector handles. */
  private static final int MAX_ROUND_TRIP_MICROS = 1_000_000;

  /** By replica index: the peer's latest send time minus the local time of its arrival. */
  private final int[] clockOffsetsMicros = new int[NodeId.GROUP_SIZE];

  private final long[] roundTripSumsMicros = new long[NodeId.GROUP_SIZE];
  private final long[] squareSums = new long[NodeId.GROUP_SIZE];
  private final int[] roundTripsMicros = new int[NodeId.GROUP_SIZE];
  private final int ownReplicaIndex;
  private final Clock clock;
  private final AtomicLong totalWriteCount;
  private final AtomicLong totalWriteNs;

  private long previousWriteCount;
  private long previousWriteNs;
  private int syncMicros;

  DelayMeter(int ownReplicaIndex, Environment environment) {
    this.ownReplicaIndex = ownReplicaIndex;
    clock = environment.getClock();
    totalWriteCount = environment.getMetrics().register("log_writes_total");
    totalWriteNs = environment.getMetrics().register("log_write_nanoseconds_total");
  }

  /** Takes the status that has just arrived from the member at {@code replicaIndex}. */
  void recordStatus(int replicaIndex, StatusDecoder status, long ownIncarnation) {
    int nowMicros = getNowMicros();
    clockOffsetsMicros[replicaIndex] = status.sendTimeMicros() - nowMicros;
    if (MemberStatus.isReceivingFrom(status, ownReplicaIndex)
        && status.incarnations(ownReplicaIndex) == ownIncarnation) {
      int elapsedMicros = nowMicros - status.echoTimesMicros(ownReplicaIndex);
      long roundTripMicros = Math.clamp(elapsedMicros, 1, MAX_ROUND_TRIP_MICROS);
      roundTripSumsMicros[replicaIndex] += roundTripMicros;
      squareSums[replicaIndex] += roundTripMicros * roundTripMicros;
    }
  }

  /** Replaces the published means by those of the samples since the previous call. */
  public void closeWindow() {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      roundTripsMicros[replicaIndex] =
          (int) (squareSums[replicaIndex] / Math.max(1, roundTripSumsMicros[replicaIndex]));
    }
    Arrays.fill(roundTripSumsMicros, 0);
    Arrays.fill(squareSums, 0);
    long writeCount = totalWriteCount.get() - previousWriteCount;
    long writeNs = totalWriteNs.get() - previousWriteNs;
    syncMicros = (int) TimeUnit.NANOSECONDS.toMicros(writeNs / Math.max(1, writeCount));
    previousWriteCount += writeCount;
    previousWriteNs += writeNs;
  }

  public int getRoundTripMicros(MemberStatus peer) {
    return roundTripsMicros[peer.getReplicaIndex()];
  }

  public int getSyncMicros() {
    return syncMicros;
  }

  public void encodeDelays(StatusEncoder status) {
    int nowMicros = getNowMicros();
    status.sendTimeMicros(nowMicros).syncMicros(syncMicros);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      status.echoTimesMicros(replicaIndex, nowMicros + clockOffsetsMicros[replicaIndex]);
      status.roundTripsMicros(replicaIndex, roundTripsMicros[replicaIndex]);
    }
  }

  private int getNowMicros() {
    return (int) TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNs());
  }
}
