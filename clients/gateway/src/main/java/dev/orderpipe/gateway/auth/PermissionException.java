package dev.orderpipe.gateway.auth;

/** A request exceeds its client's {@link Permissions}, and was not submitted. */
public final class PermissionException extends RuntimeException {
  PermissionException(String message) {
    super(message);
  }
}
