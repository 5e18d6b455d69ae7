package dev.orderpipe.protocol.record;

/** Which fields each type of request has, as sets of bits. */
public final class RequestFields {
  public static final int ID = 1;
  public static final int ORDER_ID = 1 << 1;
  public static final int QUANTITY = 1 << 2;
  public static final int PRICE = 1 << 3;
  public static final int AMOUNT = PRICE;
  public static final int SIDE = 1 << 4;
  public static final int SYMBOL = 1 << 5;
  public static final int ORDER_DAY = 1 << 6;

  private RequestFields() {}
}
