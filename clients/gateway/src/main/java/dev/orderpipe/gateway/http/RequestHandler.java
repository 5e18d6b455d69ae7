package dev.orderpipe.gateway.http;

import java.util.concurrent.Executor;

/** Answers HTTP requests. It is called on an event loop, which it must not block. */
@FunctionalInterface
interface RequestHandler {
  /** The connection of a request, and as an executor its event loop. Thread-safe. */
  interface Responder extends Executor {
    /** Attributes the request and its connection to a client. Call it before the response. */
    void setClient(String clientName);

    /** Call it once. */
    void sendResponse(Response response);

    /** Closes instead of responding, which tells the client that the outcome is unknown. */
    void abortResponse(Throwable cause);
  }

  void handleRequest(ApiRequest request, Responder responder);
}
