package dev.orderpipe.workload.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The named kinds of traffic. Most differ from the standard one in one respect. */
public enum TrafficProfile {
  STANDARD,
  HOT_ACCOUNT,
  LONG_IDS,
  UNDATED,
  BURSTS,
  REJECTIONS,
  CANCELS,
  OPEN_ORDERS,
  RESTING_ORDERS,
  OLD_CANCELS,
  CANCEL_STORMS,
  RECONNECT_STORMS,
  COLD_RETRIES,
  ALL_TYPES,
  SIMULTANEOUS_BURSTS,
  SILENCE,
  BROKERAGE;

  private static final int NOMINAL_RATE = 400_000;
  private static final int MIN_STORM_COUNT = 3;
  private static final int MAX_STORM_CYCLE_BLOCKS = 80_000;
  private static final int SILENCE_CYCLE_SECONDS = 5;
  private static final int ACTIVE_SECONDS_PER_CYCLE = 2;

  /** Returns the traffic for a run of {@code requestCount} requests, the warm-up included. */
  public Traffic getTraffic(long requestCount) {
    return getTraffic(requestCount, NOMINAL_RATE);
  }

  /** Like the shorter form, for a peak of {@code rate} requests per second. */
  public Traffic getTraffic(long requestCount, int rate) {
    Traffic standard = Traffic.STANDARD;
    return switch (this) {
      case STANDARD -> standard;
      case BROKERAGE -> standard.withBrokerageRate(rate);
      case HOT_ACCOUNT -> standard.withHotAccountPercent(80);
      case LONG_IDS -> standard.withLongIdPercent(100);
      case UNDATED -> standard.withUndatedPercent(100);
      case BURSTS -> standard.withBursts(new Bursts(250, 5, 10));
      case REJECTIONS -> standard.withMix(new RequestMix(92, 5, 2, 1, 100, 3_000_000));
      case CANCELS -> standard.withMix(new RequestMix(10, 87, 2, 1, 100, 3_000_000));
      case OPEN_ORDERS -> standard.withMix(new RequestMix(52, 45, 2, 1, 2_400_000, 3_200_000));
      case RESTING_ORDERS ->
          standard.withMix(
              new RequestMix(
                  97, 2, 1, 0, RequestMix.UNLIMITED_LIFETIME, RequestMix.UNLIMITED_LIFETIME));
      case OLD_CANCELS ->
          standard.withMix(
              new RequestMix(
                  52, 45, 2, 1, 1000, Math.clamp(requestCount, 1000, Integer.MAX_VALUE)));
      case CANCEL_STORMS ->
          standard.withStorms(
              new Storms(Storms.Kind.CANCELS, 25, getStormCycleLength(requestCount)));
      case RECONNECT_STORMS ->
          standard
              .withMix(new RequestMix(50, 43, 2, 5, 100, 3_000_000))
              .withStorms(new Storms(Storms.Kind.RECONNECTS, 4, getStormCycleLength(requestCount)));
      case COLD_RETRIES ->
          standard.withMix(new RequestMix(42, 36, 2, 20, 100, 3_000_000)).withColdRetries();
      case ALL_TYPES ->
          standard
              .withMix(
                  new RequestMix(46, 40, 2, 1, 100, 3_000_000, new BackOfficeMix(8, 1, 2, 100)))
              .withUndatedPercent(10);
      case SILENCE, SIMULTANEOUS_BURSTS ->
          standard.withBursts(new Bursts(1000, 1, 10, /* aligned= */ true));
    };
  }

  /** Returns {@code phases} with this profile's periods of silence. */
  public List<Phase> insertSilence(List<Phase> phases) {
    if (this != SILENCE) {
      return phases;
    }
    List<Phase> result = new ArrayList<>();
    for (Phase phase : phases) {
      for (int remaining = phase.seconds(); remaining > 0; remaining -= SILENCE_CYCLE_SECONDS) {
        int silentSeconds = Math.min(remaining, SILENCE_CYCLE_SECONDS) - ACTIVE_SECONDS_PER_CYCLE;
        if (silentSeconds > 0) {
          result.add(new Phase(0, silentSeconds));
        }
        result.add(new Phase(phase.rate(), Math.min(remaining, ACTIVE_SECONDS_PER_CYCLE)));
      }
    }
    return result;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static int getStormCycleLength(long requestCount) {
    return KeySpace.BLOCK_SIZE
        * Math.clamp(
            requestCount / KeySpace.BLOCK_SIZE / MIN_STORM_COUNT, 1, MAX_STORM_CYCLE_BLOCKS);
  }
}
