package dev.orderpipe.simulator.check;

import java.time.Instant;

/**
 * The body of a FIX request, which every resend repeats.
 *
 * @param type MsgType(35): D, F or q
 * @param orderId OrigClOrdID(41), or empty
 * @param orderDay the date in OrderID(37), or 0 if the message has none
 * @param quantity 0 unless it is an order
 */
public record FixMessage(
    char type,
    long account,
    String id,
    Instant transactTime,
    String orderId,
    int orderDay,
    long quantity) {
  public static final String CLIENT = "fix-desk";
  public static final char ORDER = 'D';
  public static final char CANCEL = 'F';
  public static final char MASS_CANCEL = 'q';
}
