package dev.orderpipe.gateway.fix.session;

import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;

/** Receives the application messages of all sessions, each session's in sequence. */
public interface Application {
  /** Precedes {@link #onLogon}, on a thread that may block. Thread-safe. */
  void prepareClient(Client client);

  /** Follows the Logon's reply. {@code isReset} tells that {@code output} starts a new session. */
  void onLogon(Client client, ReplyRoute route, SessionOutput output, boolean isReset);

  /** The file of a client that is logged on has changed. */
  void onClientChange(Client client);

  /** Can be called during {@link SessionOutput#sendMessage}, and after a refused Logon. */
  void onDisconnect(String clientName);

  /**
   * Handles {@code message}, which is valid only during the call.
   *
   * @param client who authenticated the connection, with the current permissions
   * @param request to be finished by the application, unless this method throws
   */
  void onMessage(
      InboundMessage message, Client client, PendingRequest request, SessionOutput output);

  /** Called after a message has got a session-level Reject, which any type of message can. */
  void onRejectedMessage(InboundMessage message, Client client, FieldException error);
}
