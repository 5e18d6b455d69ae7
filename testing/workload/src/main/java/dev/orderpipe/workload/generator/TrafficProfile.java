package dev.orderpipe.workload.generator;

import java.util.Locale;

/** The named kinds of traffic. Each differs from the standard one in one respect. */
public enum TrafficProfile {
  STANDARD,
  HOT_ACCOUNT,
  LONG_IDS,
  BURSTS,
  REJECTIONS,
  CANCELS,
  OPEN_ORDERS;

  public Traffic getTraffic() {
    Traffic standard = Traffic.STANDARD;
    return switch (this) {
      case STANDARD -> standard;
      case HOT_ACCOUNT -> standard.withHotAccountPercent(80);
      case LONG_IDS -> standard.withLongIdPercent(100);
      case BURSTS -> standard.withBursts(new Bursts(250, 5, 10));
      case REJECTIONS -> standard.withMix(new RequestMix(92, 5, 2, 1, 100, 3_000_000));
      case CANCELS -> standard.withMix(new RequestMix(10, 87, 2, 1, 100, 3_000_000));
      case OPEN_ORDERS -> standard.withMix(new RequestMix(52, 45, 2, 1, 2_400_000, 3_200_000));
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
