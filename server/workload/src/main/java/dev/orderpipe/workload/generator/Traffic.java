package dev.orderpipe.workload.generator;

import dev.orderpipe.protocol.Ranges;

/**
 * The statistical shape of generated requests.
 *
 * @param hotAccountPercent the share of one account, in addition to its Zipf share of the rest
 * @param longIdPercent the share of IDs with 64 characters; the rest are counters and UUIDs
 * @param coldRetries whether the last gateway sends all retries and nothing else, and they repeat
 *     requests from the older half of the run
 * @param brokerageRate if not 0, the requests are those of a {@link Brokerage}, with its price
 *     updates per second at this rate. {@code mix} then gives only lifetimes and retries
 * @param undatedPercent the share of IDs that are sent without a trading day
 */
public record Traffic(
    RequestMix mix,
    int hotAccountPercent,
    int longIdPercent,
    Bursts bursts,
    Storms storms,
    boolean coldRetries,
    int undatedPercent,
    int brokerageRate) {
  public static final Traffic STANDARD =
      new Traffic(new RequestMix(52, 45, 2, 1, 100, 3_000_000), 0, 5, new Bursts(100, 1, 4));

  public Traffic {
    if (Math.min(hotAccountPercent, longIdPercent) < 0
        || Math.max(hotAccountPercent, longIdPercent) > 100) {
      throw new IllegalArgumentException(
          "hotAccountPercent=%d and longIdPercent=%d must be between 0 and 100"
              .formatted(hotAccountPercent, longIdPercent));
    }
    Ranges.checkRange("undatedPercent", undatedPercent, 0, 100);
    int maxStormPercent =
        storms.kind() == Storms.Kind.CANCELS ? mix.cancelPercent() : mix.retryPercent();
    Ranges.checkRange("the storms' percent", storms.percent(), 0, maxStormPercent);
  }

  public Traffic(RequestMix mix, int hotAccountPercent, int longIdPercent, Bursts bursts) {
    this(
        mix,
        hotAccountPercent,
        longIdPercent,
        bursts,
        Storms.NONE,
        /* coldRetries= */ false,
        /* undatedPercent= */ 0,
        /* brokerageRate= */ 0);
  }

  public Traffic withMix(RequestMix newMix) {
    return new Traffic(
        newMix,
        hotAccountPercent,
        longIdPercent,
        bursts,
        storms,
        coldRetries,
        undatedPercent,
        brokerageRate);
  }

  public Traffic withStorms(Storms newStorms) {
    return new Traffic(
        mix,
        hotAccountPercent,
        longIdPercent,
        bursts,
        newStorms,
        coldRetries,
        undatedPercent,
        brokerageRate);
  }

  public Traffic withUndatedPercent(int percent) {
    return new Traffic(
        mix, hotAccountPercent, longIdPercent, bursts, storms, coldRetries, percent, brokerageRate);
  }

  public boolean isBrokerage() {
    return brokerageRate != 0;
  }

  Traffic withBrokerageRate(int rate) {
    return new Traffic(
        mix, hotAccountPercent, longIdPercent, bursts, storms, coldRetries, undatedPercent, rate);
  }

  Traffic withHotAccountPercent(int percent) {
    return new Traffic(
        mix, percent, longIdPercent, bursts, storms, coldRetries, undatedPercent, brokerageRate);
  }

  Traffic withLongIdPercent(int percent) {
    return new Traffic(
        mix,
        hotAccountPercent,
        percent,
        bursts,
        storms,
        coldRetries,
        undatedPercent,
        brokerageRate);
  }

  Traffic withBursts(Bursts newBursts) {
    return new Traffic(
        mix,
        hotAccountPercent,
        longIdPercent,
        newBursts,
        storms,
        coldRetries,
        undatedPercent,
        brokerageRate);
  }

  Traffic withColdRetries() {
    return new Traffic(
        mix,
        hotAccountPercent,
        longIdPercent,
        bursts,
        storms,
        /* coldRetries= */ true,
        undatedPercent,
        brokerageRate);
  }
}
