package dev.orderpipe.workload.generator;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * An endless sequence of requests, each a pure function of the seed and its number. So senders and
 * checker compute a request independently and store none. Immutable; see {@link GeneratedRequest}.
 */
public final class Workload {
  /** One in this many blocks of requests is a basket, which arrives through a single gateway. */
  private static final int BASKET_INTERVAL = 8;

  /** The usual filled exposure of an account, in mean order values. */
  private static final int UNSETTLED_ORDER_COUNT = 8;

  private final long seed;
  private final Traffic traffic;
  private final Range gateways;
  private final Range accounts;
  private final long[] seedsByDraw;
  private final SeededHash variants;
  private final boolean hasBackOffice;
  private final KeySpace keys;
  private final @Nullable Brokerage brokerage;
  private final long expectedOpenOrderCount;
  private final ZipfDistribution gatewayDistribution;
  private final ZipfDistribution accountDistribution;

  public Workload(long seed, Traffic traffic, Range gateways, Range accounts) {
    this.seed = seed;
    this.traffic = traffic;
    this.gateways = gateways;
    this.accounts = accounts;
    SplittableRandom random = new SplittableRandom(seed);
    seedsByDraw = random.longs(Draw.values().length).toArray();
    keys = new KeySpace(traffic, random);
    expectedOpenOrderCount = keys.getExpectedOpenOrderCount();
    Range ordinaryGateways =
        getColdGatewayId() == 0 ? gateways : new Range(gateways.first(), gateways.last() - 1);
    gatewayDistribution = new ZipfDistribution(ordinaryGateways, 0.5, 0, random);
    // A brokerage's accounts keep their positions, so every run must rank them alike.
    accountDistribution =
        new ZipfDistribution(
            accounts,
            1,
            traffic.hotAccountPercent() / 100.0,
            traffic.isBrokerage() ? new SplittableRandom(accounts.first()) : random);
    brokerage =
        traffic.isBrokerage()
            ? new Brokerage(
                random,
                traffic.brokerageRate(),
                accounts,
                accountDistribution,
                expectedOpenOrderCount)
            : null;
    variants = new SeededHash(random);
    hasBackOffice = traffic.mix().backOffice().getTotalPercent() > 0;
  }

  /** Returns how many IDs among the first {@code requestCount} requests may be used repeatedly. */
  public int getRepeatableCount(long requestCount) {
    Storms storms = traffic.storms();
    return Math.toIntExact(
        Math.ceilDiv(requestCount, storms.cycleLength()) * storms.getBlockCount());
  }

  /** Returns the gateway that sends only cold retries, or 0 if there is none. */
  public int getColdGatewayId() {
    return traffic.coldRetries() && gateways.getCount() > 1 ? gateways.last() : 0;
  }

  /** Returns null for traffic of credit accounts. */
  public @Nullable Brokerage getBrokerage() {
    return brokerage;
  }

  /** Returns the account that {@code number}, one of {@link #getAccounts}, stands for. */
  public long getAccountId(int number) {
    return brokerage == null ? number : brokerage.getAccountId(number);
  }

  public long getSeed() {
    return seed;
  }

  public Traffic getTraffic() {
    return traffic;
  }

  public Range getGateways() {
    return gateways;
  }

  public Range getAccounts() {
    return accounts;
  }

  long getExpectedOpenOrderCount() {
    return expectedOpenOrderCount;
  }

  /**
   * Returns the deposit that {@code account} needs before the run. It is about one standard
   * deviation above the expected exposure, so that some decisions depend on the exact sequence.
   */
  public long getFunding(int account) {
    double orderCount =
        accountDistribution.getProbability(account) * getExpectedOpenOrderCount()
            + (hasBackOffice ? UNSETTLED_ORDER_COUNT : 0);
    return (long) ((orderCount + Math.sqrt(orderCount) + 2) * GeneratedRequest.MEAN_ORDER_VALUE);
  }

  KeySpace getKeys() {
    return keys;
  }

  long drawBits(Draw draw, long index) {
    return getHash(draw).getBits(index);
  }

  int draw(Draw draw, long index, int bound) {
    return getHash(draw).getInt(index, bound);
  }

  /** Returns random bits for the optional fields of {@code key}, or 0 if the traffic has none. */
  long drawVariant(long key) {
    return hasBackOffice ? variants.getBits(key) : 0;
  }

  boolean drawIsUndated(long key) {
    return traffic.undatedPercent() > 0
        && variants.getInt(key + Long.MIN_VALUE, 100) < traffic.undatedPercent();
  }

  int drawAccount(long key) {
    return accountDistribution.sampleValue(drawBits(Draw.ACCOUNT, key));
  }

  int drawGatewayId(long key) {
    long firstKeyOfBlock = key - key % KeySpace.BLOCK_SIZE;
    boolean isBasket = draw(Draw.BASKET, firstKeyOfBlock, BASKET_INTERVAL) == 0;
    long bits = drawBits(Draw.GATEWAY, isBasket ? firstKeyOfBlock : key);
    return gatewayDistribution.sampleValue(bits);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is only an array index.
  private SeededHash getHash(Draw draw) {
    return new SeededHash(seedsByDraw[draw.ordinal()]);
  }
}
