package dev.orderpipe.cli.traffic;

import dev.orderpipe.protocol.Reason;
import org.jspecify.annotations.Nullable;

/** What {@code submit} and {@code replay} print for the reasons that need an action. */
final class ReasonAdvice {
  private ReasonAdvice() {}

  static @Nullable String findAdvice(Reason reason) {
    return switch (reason) {
      case TIMEOUT, SESSION_LOST ->
          "The request may have been applied. Send it again, unchanged and with the same ID.";
      case DAY_EXPIRED ->
          "Nothing was executed now, but the decisions of that date are no longer kept. Look the"
              + " request up with 'audit' before you send a new one.";
      case DAY_NOT_STARTED ->
          "Nothing was executed: that date does not accept requests yet. 'status' shows the current"
              + " one.";
      case DAY_REQUIRED ->
          "Nothing was executed: the cluster holds its limit of undated IDs. Send the request with"
              + " a trading day.";
      case ORDER_DAY_REQUIRED ->
          "Nothing was executed: send the fill with the trading day of its order as its order day.";
      case RECONCILING ->
          "Nothing was executed: after a data loss, orders and withdrawals wait for 'reconcile'.";
      case LATE_FILL ->
          "The fill was added, but released nothing: no open order has its order ID and order day.";
      default -> null;
    };
  }
}
