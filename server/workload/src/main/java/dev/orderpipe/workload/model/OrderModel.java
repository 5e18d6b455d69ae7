package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import java.util.Objects;

/** Orders, cancels, replaces, and the venue's answers to them. The numbers are the manual's. */
final class OrderModel {
  private final ModelOrders orders;
  private final ModelControls controls;
  private int currentDay;
  private int dayChangeCount;

  OrderModel(ModelOrders orders, ModelControls controls) {
    this.orders = orders;
    this.controls = controls;
  }

  void inheritDays(OrderModel parent) {
    currentDay = parent.currentDay;
    dayChangeCount = parent.dayChangeCount;
  }

  void changeDay(int newDay) {
    dayChangeCount += newDay == currentDay ? 0 : 1;
    currentDay = newDay;
  }

  boolean expiresAtEndOfDay(ModelOrder order) {
    return !order.isGoodTillCancelled && order.earlyDayChangeCount != dayChangeCount;
  }

  /** {@code tableState} is the result of check 18. */
  Reason applyOrder(RequestValues request, ModelAccount account, Reason tableState) {
    if (orders.findByName(request.key) != null) {
      return Reason.ID_IN_USE;
    }
    ModelSymbol symbol = controls.getSymbol(Objects.requireNonNull(request.symbol));
    ModelOrder order = orders.prepareOrder(request, account, symbol);
    order.earlyDayChangeCount = request.day > currentDay ? dayChangeCount : ModelOrder.NOT_EARLY;
    order.credit = null;
    ModelPosition position = order.position;
    if (position != null && request.side == Side.BUY) {
      if (!ExactMath.isGreaterQuantity(request.quantity, position.getUnclaimedShort())) {
        order.credit = position.computeCredit();
      }
    }
    Reason reason = checkTerms(request, order, order, /* isReplace= */ false);
    reason = reason == Reason.OK ? tableState : reason;
    if (reason == Reason.OK) {
      controls.countAcceptedRequest(request, order);
      orders.openOrder(order);
    }
    return reason;
  }

  Reason applyReplace(RequestValues request, Reason tableState) {
    ModelOrder order = orders.findNamedOrder(request);
    if (orders.findByName(request.key) != null) {
      return Reason.ID_IN_USE;
    } else if (order == null) {
      return Reason.UNKNOWN_ORDER;
    } else if (!order.matchesInstrument(request)) {
      return Reason.ORDER_MISMATCH;
    } else if (order.isPendingCancel() || order.pendingReplace != null) {
      return Reason.ORDER_PENDING;
    }
    ModelOrder.Replace replace = new ModelOrder.Replace(request.key, request.day);
    if (order.position != null && order.isCovering()) {
      replace.credit = order.position.computeCredit();
    }
    Reason reason = checkTerms(request, order, replace, /* isReplace= */ true);
    reason = reason == Reason.OK ? tableState : reason;
    if (reason != Reason.OK) {
      return reason;
    }
    controls.countAcceptedRequest(request, order);
    orders.addPendingReplace(order, replace);
    if (controls.requiresConfirmation) {
      return Reason.PENDING;
    }
    orders.finishReplace(order, /* takesEffect= */ true);
    return Reason.OK;
  }

  Reason applyCancel(RequestValues request) {
    ModelOrder order = orders.findNamedOrder(request);
    if (order == null) {
      return Reason.UNKNOWN_ORDER;
    } else if (!order.matchesInstrument(request)) {
      return Reason.ORDER_MISMATCH;
    } else if (!controls.requiresConfirmation) {
      orders.closeOrder(order);
      return Reason.OK;
    } else if (order.isCancelPending) {
      return Reason.ORDER_PENDING;
    }
    order.isCancelPending = true;
    return Reason.PENDING;
  }

  /** Closes or recalls an order for a bulk request. */
  void withdrawOrder(ModelOrder order) {
    if (controls.requiresConfirmation) {
      order.isRecalled = true;
    } else {
      orders.closeOrder(order);
    }
  }

  /** Applies a venue's cancel, replace or reject. */
  Reason applyVenueAnswer(RequestValues request) {
    ModelOrder order = orders.findNamedOrder(request);
    if (order == null) {
      return Reason.UNKNOWN_ORDER;
    }
    RejectSubject subject =
        switch (request.type) {
          case VENUE_CANCEL -> RejectSubject.ORDER;
          case VENUE_REPLACE -> RejectSubject.REPLACE;
          default -> selectSubject(request, order);
        };
    if (subject == RejectSubject.ORDER) {
      orders.closeOrder(order);
    } else if (subject == RejectSubject.CANCEL) {
      order.isCancelPending = false;
    } else if (order.hasPendingName(request.orderKey)) {
      orders.finishReplace(order, /* takesEffect= */ request.type == RecordType.VENUE_REPLACE);
    }
    return Reason.OK;
  }

  private static RejectSubject selectSubject(RequestValues reject, ModelOrder order) {
    if (RejectSubject.get(reject.variant) != RejectSubject.UNSPECIFIED) {
      return RejectSubject.get(reject.variant);
    } else if (order.hasPendingName(reject.orderKey)) {
      return RejectSubject.REPLACE;
    }
    boolean mayBeLive =
        order.isPendingCancel()
            || order.filledQuantity != 0
            || order.lastReplace != null
            || order.pendingReplace != null;
    return mayBeLive ? RejectSubject.CANCEL : RejectSubject.ORDER;
  }

  /** Completes {@code terms}, a new version of {@code order}, and makes checks 3 to 17. */
  private Reason checkTerms(
      RequestValues request, ModelOrder order, OrderTerms terms, boolean isReplace) {
    ModelAccount account = order.account;
    if (account.status == AccountStatus.CLOSED) {
      return Reason.ACCOUNT_CLOSED;
    } else if (account.status == AccountStatus.CLOSING_ONLY
        && order.side != Side.SELL
        && !order.isCovering()) {
      return Reason.CLOSING_ONLY;
    }
    ModelLimits limits = controls.getLimits(account);
    Reason reason = controls.checkPermission(request, order, limits.collarBasisPoints());
    if (reason != Reason.OK) {
      return reason;
    }
    try {
      terms.quantity = request.quantity;
      terms.limit = request.priceOrAmount;
      terms.price = selectPrice(terms.limit, order, limits.collarBasisPoints());
      terms.multiplier = order.symbol.multiplier;
      ExactMath.checkScaledPrice(terms.price, terms.multiplier);
      if (account.isCash) {
        ExactMath.checkPosition(terms.quantity);
      }
      long value = terms.computeValue(terms.quantity);
      if (limits.maxQuantity() != 0
          && ExactMath.isGreaterQuantity(terms.quantity, limits.maxQuantity())) {
        return Reason.QUANTITY_LIMIT;
      } else if (limits.maxValue() != 0 && value > limits.maxValue()) {
        return Reason.VALUE_LIMIT;
      }
      reason = controls.checkRates(request, order, limits.maxDuplicates());
      return reason == Reason.OK ? checkResources(order, terms, isReplace) : reason;
    } catch (ArithmeticException _) {
      return Reason.OVERFLOW;
    }
  }

  private static long selectPrice(long limit, ModelOrder order, int collarBasisPoints) {
    if (limit == 0) {
      return ExactMath.computeCollarEdge(order.symbol.referencePrice, collarBasisPoints);
    }
    return order.side == Side.BUY ? limit : ExactMath.maxPrice(limit, order.symbol.referencePrice);
  }

  /** Checks 15 to 17. */
  private Reason checkResources(ModelOrder order, OrderTerms terms, boolean isReplace) {
    ModelAccount account = order.account;
    ModelPosition position = order.position;
    if (position != null && (order.claimsLong() || order.isCovering())) {
      long addedClaim =
          ExactMath.subtractQuantities(
              order.getOpenQuantity(terms), isReplace ? order.getOpenQuantity() : 0);
      long unclaimed =
          order.claimsLong() ? position.getUnclaimedLong() : position.getUnclaimedShort();
      if (ExactMath.isGreaterQuantity(addedClaim, unclaimed)) {
        return Reason.INSUFFICIENT_POSITION;
      }
    }
    long addedExposure =
        order.computeReservation(terms) - (isReplace ? order.computeReservation() : 0);
    if (addedExposure <= 0) {
      return Reason.OK;
    } else if (!account.isAvailable(addedExposure)) {
      return Reason.INSUFFICIENT_FUNDS;
    } else if (!account.group.allowsIncrease(addedExposure)) {
      return Reason.GROUP_LIMIT;
    }
    return controls.firmExposure.allowsIncrease(addedExposure) ? Reason.OK : Reason.FIRM_LIMIT;
  }
}
