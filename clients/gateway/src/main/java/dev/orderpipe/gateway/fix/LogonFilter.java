package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.net.Endpoint;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.Password;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Text;
import quickfix.fix44.Logout;

/**
 * Hides one connection from QuickFIX/J until it has sent valid credentials. QuickFIX/J itself binds
 * a connection to a client's session, and resets that session, before it asks the application.
 */
final class LogonFilter extends IoFilterAdapter {
  static final String GATEWAY_COMP_ID = "ORDERPIPE";
  static final String WRONG_CREDENTIALS = "unknown SenderCompID(49) or wrong Password(554)";

  private static final Pattern HEARTBEAT_SECONDS = Pattern.compile("0*[1-9][0-9]{0,2}");
  private static final Logger LOG = LoggerFactory.getLogger(LogonFilter.class);

  private final CompletableFuture<Boolean> authenticated = new CompletableFuture<>();
  private final ClientRegistry clients;

  LogonFilter(ClientRegistry clients) {
    this.clients = clients;
  }

  @Override
  public void sessionOpened(NextFilter next, IoSession connection) {
    if (connection.getService().getManagedSessionCount() > Endpoint.MAX_CONNECTIONS) {
      connection.closeNow();
      return;
    }
    var _ =
        authenticated
            .orTimeout(Endpoint.READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(
                _ -> {
                  connection.closeNow();
                  return false;
                });
    next.sessionOpened(connection);
  }

  @Override
  public void sessionClosed(NextFilter next, IoSession connection) {
    authenticated.complete(false);
    next.sessionClosed(connection);
  }

  @Override
  public void messageReceived(NextFilter next, IoSession connection, Object message) {
    if (!authenticated.isDone()) {
      Optional<String> error = findLogonError((String) message);
      authenticated.complete(error.isEmpty());
      error.ifPresent(text -> rejectLogon(connection, (String) message, text));
    }
    if (!authenticated.isCompletedExceptionally() && authenticated.resultNow()) {
      next.messageReceived(connection, message);
    }
  }

  Optional<String> findLogonError(String message) {
    if (!message.startsWith("8=" + FixVersions.BEGINSTRING_FIX44)
        || !MessageUtils.isLogon(message)) {
      return Optional.of("the first message must be a FIX.4.4 Logon");
    }
    if (!getField(message, TargetCompID.FIELD).equals(GATEWAY_COMP_ID)) {
      return Optional.of("TargetCompID(56) must be " + GATEWAY_COMP_ID);
    }
    // With 0, QuickFIX/J never closes a dead connection, which then locks its client out.
    if (!HEARTBEAT_SECONDS.matcher(getField(message, HeartBtInt.FIELD)).matches()) {
      return Optional.of("HeartBtInt(108) must be between 1 and 999");
    }
    String name = getField(message, SenderCompID.FIELD);
    return clients.authenticateClient(name, getField(message, Password.FIELD)).isPresent()
        ? Optional.empty()
        : Optional.of(WRONG_CREDENTIALS);
  }

  private static void rejectLogon(IoSession connection, String logon, String cause) {
    LOG.warn("rejected a logon from {}: {}", connection.getRemoteAddress(), cause);
    Message logout = new Logout();
    Message.Header header = logout.getHeader();
    header.setString(SenderCompID.FIELD, getField(logon, TargetCompID.FIELD));
    header.setString(TargetCompID.FIELD, getField(logon, SenderCompID.FIELD));
    header.setInt(MsgSeqNum.FIELD, 1);
    header.setField(new SendingTime());
    logout.setString(Text.FIELD, cause);
    connection.write(logout.toString());
    connection.closeOnFlush();
  }

  private static String getField(String message, int tag) {
    return Objects.requireNonNullElse(MessageUtils.getStringField(message, tag), "");
  }
}
