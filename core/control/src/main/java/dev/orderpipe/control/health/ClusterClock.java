package dev.orderpipe.control.health;

import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.NodeId;
import java.util.concurrent.TimeUnit;

/**
 * The time on which two sequencers' clocks agree (P13). It advances with this process's monotonic
 * clock, so it also outlasts a disagreement. Until two clocks first agree it is the local time.
 */
public final class ClusterClock implements Clock {
  /** The result of {@link #getAgreedMicros} while no two clocks agree. */
  public static final long NO_TIME = Long.MIN_VALUE;

  /** Two clocks agree if they differ by at most this, the delay of a report included. */
  public static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(1);

  private static final long MAX_LOCAL_ERROR_MICROS = TimeUnit.MILLISECONDS.toMicros(10);
  private static final long MAX_SAMPLE_AGE_MICROS = TimeUnit.SECONDS.toMicros(1);

  /**
   * How long a step of the agreed time must last before it counts. Reports that were queued during
   * a pause of this process look like a step, and sequencers may share a machine's clock.
   */
  private static final long STEP_DELAY_MICROS = TimeUnit.SECONDS.toMicros(3);

  /** Members that share a clock report its step within this time. */
  private static final long MAX_SHARED_DIFFERENCE_MICROS = TimeUnit.SECONDS.toMicros(2);

  /** By replica index: that member's wall clock minus the local monotonic clock. */
  private final long[] offsetsMicros = {NO_TIME, NO_TIME, NO_TIME};

  private final long[] sampleTimesMicros = new long[NodeId.GROUP_SIZE];

  private final int ownReplicaIndex;
  private final Clock localClock;

  private long offsetMicros = NO_TIME;
  private long stepOffsetMicros = NO_TIME;
  private long stepStartMicros;
  private long bootMicros = NO_TIME;
  private long stepMicros;
  private int currentDay;
  private long differenceStartMicros = NO_TIME;
  private boolean hasSeenSeparateClocks;
  private boolean agreed;

  public ClusterClock(int ownReplicaIndex, Clock localClock) {
    this.ownReplicaIndex = ownReplicaIndex;
    this.localClock = localClock;
  }

  /** Records the wall clock of the member at {@code replicaIndex}, which may be this one. */
  public void recordSample(int replicaIndex, long epochMicros) {
    sampleTimesMicros[replicaIndex] = getMonotonicMicros();
    offsetsMicros[replicaIndex] = epochMicros - sampleTimesMicros[replicaIndex];
  }

  /** Compares the latest samples. */
  public void updateAgreement() {
    long nowMicros = getMonotonicMicros();
    long candidate = findAgreedOffset(nowMicros);
    detectSeparateClocks(nowMicros);
    if (!isClose(candidate, stepOffsetMicros)) {
      stepStartMicros = nowMicros;
    }
    stepOffsetMicros = candidate;
    long expected = offsetMicros == NO_TIME ? offsetsMicros[ownReplicaIndex] : offsetMicros;
    agreed = isClose(candidate, expected) || nowMicros - stepStartMicros >= STEP_DELAY_MICROS;
    if (agreed) {
      offsetMicros = candidate;
      updateBootTime(candidate - TimeUnit.NANOSECONDS.toMicros(getMonotonicOriginNs()));
    }
  }

  private void detectSeparateClocks(long nowMicros) {
    boolean differs = false;
    for (long memberOffsetMicros : offsetsMicros) {
      differs |=
          memberOffsetMicros != NO_TIME
              && !isClose(memberOffsetMicros, offsetsMicros[ownReplicaIndex]);
    }
    if (!differs) {
      differenceStartMicros = NO_TIME;
    } else if (differenceStartMicros == NO_TIME) {
      differenceStartMicros = nowMicros;
    } else if (nowMicros - differenceStartMicros >= MAX_SHARED_DIFFERENCE_MICROS) {
      hasSeenSeparateClocks = true;
    }
  }

  /** Only a step changes when this machine booted by the agreed time; a suspension does not. */
  private void updateBootTime(long newBootMicros) {
    if (bootMicros != NO_TIME && !isClose(newBootMicros, bootMicros)) {
      stepMicros += newBootMicros - bootMicros;
    }
    bootMicros = newBootMicros;
  }

  /** Returns the offset of the latest time that two agreeing clocks have both reached. */
  private long findAgreedOffset(long nowMicros) {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      if (nowMicros - sampleTimesMicros[replicaIndex] > MAX_SAMPLE_AGE_MICROS) {
        offsetsMicros[replicaIndex] = NO_TIME;
      }
    }
    long result = NO_TIME;
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      long first = offsetsMicros[replicaIndex];
      long second = offsetsMicros[(replicaIndex + 1) % NodeId.GROUP_SIZE];
      if (isClose(first, second)) {
        result = Math.max(result, Math.min(first, second));
      }
    }
    return result;
  }

  /** Returns the time, or {@link #NO_TIME} unless two clocks agree on it now. */
  public long getAgreedMicros() {
    return agreed ? getEpochMicros() : NO_TIME;
  }

  /**
   * Returns the sum of the agreed time's steps that this process has seen on the current day, or 0
   * once a lasting difference has proved that the members do not share a clock.
   */
  public long getSharedStepMicros() {
    return hasSeenSeparateClocks ? 0 : stepMicros;
  }

  /**
   * Restarts {@link #getSharedStepMicros} if {@code day} differs from that of the previous call.
   */
  public void setCurrentDay(int day) {
    if (day != currentDay) {
      currentDay = day;
      stepMicros = 0;
    }
  }

  /** Returns the latest time of all responding members' clocks and {@link #getEpochMicros}. */
  public long getLatestMicros() {
    long latestMicros = getEpochMicros();
    for (long memberOffsetMicros : offsetsMicros) {
      if (memberOffsetMicros != NO_TIME) {
        latestMicros = Math.max(latestMicros, memberOffsetMicros + getMonotonicMicros());
      }
    }
    return latestMicros;
  }

  /** Returns whether the other two members' clocks outvote that of {@code replicaIndex}. */
  public boolean isOutvoted(int replicaIndex) {
    return agreed
        && offsetsMicros[replicaIndex] != NO_TIME
        && !isClose(offsetsMicros[replicaIndex], offsetMicros);
  }

  /** Returns this machine's own wall clock. */
  public long getLocalMicros() {
    return localClock.getEpochMicros();
  }

  /** Prefers the local clock while that agrees, because it has no error from network delay. */
  @Override
  public long getEpochMicros() {
    long localMicros = getLocalMicros();
    long bestOffsetMicros = offsetMicros == NO_TIME ? stepOffsetMicros : offsetMicros;
    long clusterMicros = bestOffsetMicros + getMonotonicMicros();
    return bestOffsetMicros == NO_TIME
            || Math.abs(localMicros - clusterMicros) <= MAX_LOCAL_ERROR_MICROS
        ? localMicros
        : clusterMicros;
  }

  @Override
  public long getMonotonicNs() {
    return localClock.getMonotonicNs();
  }

  @Override
  public long getMonotonicOriginNs() {
    return localClock.getMonotonicOriginNs();
  }

  private long getMonotonicMicros() {
    return TimeUnit.NANOSECONDS.toMicros(getMonotonicNs());
  }

  private static boolean isClose(long first, long second) {
    return first != NO_TIME
        && second != NO_TIME
        && first - second <= TOLERANCE_MICROS
        && first - second >= -TOLERANCE_MICROS;
  }
}
