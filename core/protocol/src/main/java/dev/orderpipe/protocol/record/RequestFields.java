package dev.orderpipe.protocol.record;

/** Which fields each type of request has, as sets of bits. */
final class RequestFields {
  static final int ID = 1;
  static final int ORDER_ID = 1 << 1;
  static final int QUANTITY = 1 << 2;
  static final int PRICE = 1 << 3;
  static final int AMOUNT = PRICE;
  static final int SIDE = 1 << 4;
  static final int SYMBOL = 1 << 5;
  static final int ORDER_DAY = 1 << 6;

  private RequestFields() {}
}
