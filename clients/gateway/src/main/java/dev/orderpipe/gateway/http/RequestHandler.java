package dev.orderpipe.gateway.http;

import dev.orderpipe.gateway.auth.Client;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Answers HTTP requests. It is called on an event loop, which it must not block. */
@FunctionalInterface
interface RequestHandler {
  /** A valid Authorization header, and its client as of the registry's {@code changeCount}. */
  record Login(String authorization, Client client, long changeCount) {}

  /** The connection of a request, and as an executor its event loop. Thread-safe. */
  interface Responder extends Executor {
    /** Attributes the request and its connection to a client. Call it before the response. */
    void setLogin(Login login);

    /** Returns the login of the connection's previous authenticated request, if any. */
    @Nullable Login getLogin();

    /** Call it once. */
    void sendResponse(Response response);

    /**
     * Call it instead of {@link #sendResponse}. The end of {@code stream} closes the connection.
     */
    void sendStream(EventStream stream);

    /** Closes instead of responding, which tells the client that the outcome is unknown. */
    void abortResponse(Throwable cause);
  }

  void handleRequest(ApiRequest request, Responder responder);
}
