package dev.orderpipe.gateway.http;

import java.util.Map;

/** Ends an exchange with an error status. Nothing was executed. */
final class HttpError extends RuntimeException {
  private final int status;
  private final Map<String, String> headers;

  HttpError(int status, String message) {
    this(status, message, Map.of());
  }

  HttpError(int status, String message, Map<String, String> headers) {
    super(message);
    this.status = status;
    this.headers = headers;
  }

  Response toResponse() {
    return new Response(status, Response.JSON, Response.fromError(status, this).body(), headers);
  }
}
