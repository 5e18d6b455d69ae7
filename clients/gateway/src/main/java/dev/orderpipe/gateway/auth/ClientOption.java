package dev.orderpipe.gateway.auth;

import java.util.Locale;

/** A flag in a client's file that changes its sessions. */
public enum ClientOption {
  /** The client gets the changes of all orders of its accounts, and may submit nothing. */
  DROP_COPY,
  /** The end of its FIX connection cancels the orders that it has sent through that gateway. */
  CANCEL_ON_DISCONNECT;

  String getFieldName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
