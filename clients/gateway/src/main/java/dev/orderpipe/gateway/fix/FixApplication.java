package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.MsgSeqNum;
import quickfix.field.Password;
import quickfix.fix44.Logon;

/** Receives the messages of all sessions from QuickFIX/J. */
final class FixApplication extends ApplicationAdapter {
  private final Map<SessionID, SessionHandler> handlers = new ConcurrentHashMap<>();
  private final ClientRegistry clients;
  private final Dispatcher dispatcher;

  FixApplication(ClientRegistry clients, Dispatcher dispatcher) {
    this.clients = clients;
    this.dispatcher = dispatcher;
  }

  @Override
  public void fromAdmin(Message message, SessionID sessionId) throws FieldNotFound, RejectLogon {
    if (!(message instanceof Logon)) {
      return;
    }
    String password = message.getOptionalString(Password.FIELD).orElse("");
    Permissions permissions =
        clients
            .authenticateClient(sessionId.getTargetCompID(), password)
            .orElseThrow(() -> new RejectLogon(LogonFilter.WRONG_CREDENTIALS));
    if (message.getHeader().getInt(MsgSeqNum.FIELD) != 1) {
      throw new RejectLogon("MsgSeqNum(34) of a Logon must be 1; set ResetSeqNumFlag(141)=Y");
    }
    Session session = Session.lookupSession(sessionId);
    if (!session.isLoggedOn()) {
      restartHeartbeatInterval(session);
    }
    handlers.computeIfAbsent(sessionId, _ -> new SessionHandler(session, permissions, dispatcher));
  }

  @Override
  public void fromApp(Message message, SessionID sessionId)
      throws FieldNotFound, UnsupportedMessageType {
    FixRequest request = new FixRequest(message);
    if (!request.isOrder() && !request.isCancel()) {
      throw new UnsupportedMessageType();
    }
    Objects.requireNonNull(handlers.get(sessionId)).handleRequest(request);
  }

  /**
   * A heartbeat is overdue when a Logon arrives. If QuickFIX/J's timer created it before the
   * Logon's response, it would take a sequence number without being sent, and the fill of that gap
   * would make the client drop its first report. Creating one here sends nothing either, but resets
   * the timer.
   */
  private static void restartHeartbeatInterval(Session session) {
    int nextNumber = session.getExpectedSenderNum();
    session.generateHeartbeat();
    try {
      session.setNextSenderMsgSeqNum(nextNumber);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
