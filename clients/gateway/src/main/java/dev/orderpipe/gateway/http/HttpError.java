package dev.orderpipe.gateway.http;

/** Ends an exchange with an error status. Nothing was executed. */
final class HttpError extends RuntimeException {
  private final int status;

  HttpError(int status, String message) {
    super(message);
    this.status = status;
  }

  int getStatus() {
    return status;
  }
}
