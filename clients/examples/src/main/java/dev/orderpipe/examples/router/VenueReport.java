package dev.orderpipe.examples.router;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.subscriber.FeedEvent;
import java.io.Serializable;
import java.math.BigDecimal;

/**
 * What an {@link Exchange} has done with an order. A repeated report has the same values.
 *
 * @param id the exchange's ID of the report, which is unique within the account and {@code
 *     tradingDay}
 * @param orderSequence the sequence number of the order, which identifies it through all replaces
 * @param subjectId the ID of the replace that this answers, or else the order's
 * @param subjectDay the {@link FeedEvent#getDayForVenueEvents} of the same request
 * @param quantity of a fill, and otherwise 0, as is {@code price}
 */
public record VenueReport(
    Kind kind,
    String id,
    int tradingDay,
    long account,
    long orderSequence,
    String subjectId,
    int subjectDay,
    String symbol,
    Side side,
    BigDecimal quantity,
    BigDecimal price)
    implements Serializable {
  /** What has happened. */
  public enum Kind {
    FILL,
    /** The order has ended, whether or not anyone asked for that. */
    CANCEL,
    REPLACE,
    ORDER_REJECT,
    CANCEL_REJECT,
    REPLACE_REJECT
  }

  Request createRequest() {
    Request request =
        switch (kind) {
          case FILL -> new Request().setFill(account, id, subjectId, symbol, side, quantity, price);
          case CANCEL -> new Request().setVenueCancel(account, id, subjectId);
          case REPLACE -> new Request().setVenueReplace(account, id, subjectId);
          case ORDER_REJECT -> createReject(RejectSubject.ORDER);
          case CANCEL_REJECT -> createReject(RejectSubject.CANCEL);
          case REPLACE_REJECT -> createReject(RejectSubject.REPLACE);
        };
    return request.setOrderDay(subjectDay).setTradingDay(tradingDay);
  }

  private Request createReject(RejectSubject subject) {
    return new Request().setVenueReject(account, id, subjectId, subject);
  }
}
