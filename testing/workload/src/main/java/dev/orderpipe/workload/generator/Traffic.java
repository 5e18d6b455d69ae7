package dev.orderpipe.workload.generator;

/**
 * The statistical shape of generated requests.
 *
 * @param hotAccountPercent the share of one account, in addition to its Zipf share of the rest
 * @param longIdPercent the share of IDs with 64 characters; the rest are counters and UUIDs
 */
public record Traffic(RequestMix mix, int hotAccountPercent, int longIdPercent, Bursts bursts) {
  public static final Traffic STANDARD =
      new Traffic(new RequestMix(52, 45, 2, 1, 100, 3_000_000), 0, 5, new Bursts(100, 1, 4));

  public Traffic {
    if (Math.min(hotAccountPercent, longIdPercent) < 0
        || Math.max(hotAccountPercent, longIdPercent) > 100) {
      throw new IllegalArgumentException(
          "hotAccountPercent=%d and longIdPercent=%d must be between 0 and 100"
              .formatted(hotAccountPercent, longIdPercent));
    }
  }

  public Traffic withMix(RequestMix newMix) {
    return new Traffic(newMix, hotAccountPercent, longIdPercent, bursts);
  }

  Traffic withHotAccountPercent(int percent) {
    return new Traffic(mix, percent, longIdPercent, bursts);
  }

  Traffic withLongIdPercent(int percent) {
    return new Traffic(mix, hotAccountPercent, percent, bursts);
  }

  Traffic withBursts(Bursts newBursts) {
    return new Traffic(mix, hotAccountPercent, longIdPercent, newBursts);
  }
}
