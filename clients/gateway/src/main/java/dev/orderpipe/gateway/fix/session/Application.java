package dev.orderpipe.gateway.fix.session;

import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.fix.codec.InboundMessage;

/** Receives one session's application messages, in sequence. */
public interface Application {
  /**
   * Handles {@code message}, which is valid only during the call.
   *
   * @param client who authenticated the connection, with the current permissions
   * @param request to be finished by the application, unless this method throws
   */
  void onMessage(InboundMessage message, Client client, PendingRequest request);

  /** Continues the requests that wait, for example for {@link ClientClock#pollMeasurement}. */
  void startDeferredRequests();

  /**
   * Sends a TestRequest if a day has closed, and the requests of {@code client} need its answer.
   */
  void probeAfterClose(Client client);
}
