package dev.orderpipe.workload.generator;

/**
 * The shares of the request types. Orders in excess of the cancels are generated to be rejected, so
 * that the number of open orders is stable. Cancels in excess of the orders repeat an earlier one's
 * order ID.
 *
 * @param minOrderLifetime the distance from an order to its cancel, in requests, is log-uniform
 *     between this and {@code maxOrderLifetime}
 */
public record RequestMix(
    int orderPercent,
    int cancelPercent,
    int depositPercent,
    int retryPercent,
    int minOrderLifetime,
    int maxOrderLifetime,
    BackOfficeMix backOffice) {

  /** A lifetime with which all orders stay open, also those in excess of the cancels. */
  static final int UNLIMITED_LIFETIME = Integer.MAX_VALUE;

  public RequestMix {
    if (Math.min(orderPercent, cancelPercent) < 1
        || Math.min(depositPercent, retryPercent) < 0
        || orderPercent + cancelPercent + depositPercent + retryPercent
            != 100 - backOffice.getTotalPercent()) {
      throw new IllegalArgumentException(
          "percentages %d, %d, %d and %d must add up to %d and include orders and cancels"
              .formatted(
                  orderPercent,
                  cancelPercent,
                  depositPercent,
                  retryPercent,
                  100 - backOffice.getTotalPercent()));
    }
    if (minOrderLifetime < 1 || maxOrderLifetime < minOrderLifetime) {
      throw new IllegalArgumentException(
          "minOrderLifetime=%d must be between 1 and maxOrderLifetime=%d"
              .formatted(minOrderLifetime, maxOrderLifetime));
    }
  }

  public RequestMix(
      int orderPercent,
      int cancelPercent,
      int depositPercent,
      int retryPercent,
      int minOrderLifetime,
      int maxOrderLifetime) {
    this(
        orderPercent,
        cancelPercent,
        depositPercent,
        retryPercent,
        minOrderLifetime,
        maxOrderLifetime,
        BackOfficeMix.NONE);
  }
}
