package dev.orderpipe.storage.fill;


/** The total quantity and value of some fills. Both saturate at the maximum of a long. */
public final class FillSum {
  private long quantity;
  private long value;

  public long getQuantity() {
    return quantity;
  }

  public long getValue() {
    return value;
  }

  void addFill(long fillQuantity, long fillValue) {
    quantity += Math.min(fillQuantity, Long.MAX_VALUE - quantity);
    value += Math.min(fillValue, Long.MAX_VALUE - value);
  }
}
