package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Reason;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request from its arrival to its report. A session reuses its instances. */
final class Exchange {
  final FixRequest request = new FixRequest();
  final FixAnswer answer = new FixAnswer();
  final DecisionSearch search;
  @Nullable PendingRequest pending;
  int partition;
  long receivedMillis;
  boolean isSearchComplete;

  Exchange(
      Pipeline pipeline,
      Consumer<Exchange> searchListener,
      Consumer<Exchange> unblockListener,
      BooleanSupplier isSessionClosed) {
    search =
        new DecisionSearch(
            pipeline,
            request,
            answer,
            () -> searchListener.accept(this),
            () -> unblockListener.accept(this),
            isSessionClosed);
  }

  PendingRequest getPending() {
    return Objects.requireNonNull(pending);
  }

  /** Returns whether the report states the status of an order that the decision does not imply. */
  boolean needsOrderStatus() {
    if (request.account == 0 || !answer.isRejected() || answer.isOrderExpired) {
      return false;
    }
    boolean mayNameAnotherOrder =
        switch (request.type) {
          case ORDER -> answer.error != null || answer.reason == Reason.ID_CONFLICT;
          case CANCEL -> true;
          case MASS_CANCEL, STATUS_QUERY -> false;
        };
    return mayNameAnotherOrder && FieldRules.isValidId(request.getOrderClOrdId());
  }

  Request createStatusQuery(@Nullable TradingCalendar calendar) {
    int day = request.orderDay;
    // An order collides only with an ID of its own day.
    if (request.type == RequestType.ORDER && calendar != null) {
      day = answer.error == null ? answer.tradingDay : calendar.currentDay();
    }
    return new Request()
        .setOrderStatusQuery(request.account, request.getOrderClOrdId())
        .setTradingDay(day);
  }

  void applyStatus(Result result) {
    if (result.getOutcome().isDecision()) {
      answer.setOrder(result.getOrderState());
      answer.tradingDay = result.getTradingDay();
    } else {
      applyStatusFailure(result.getReason());
    }
  }

  void applyStatusFailure(Reason cause) {
    answer.isStatusUnknown = true;
    if (request.type == RequestType.STATUS_QUERY) {
      answer.setUndecided(cause);
    }
  }
}
