package dev.orderpipe.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.NoopStoreFactory;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Password;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.fix44.Logon;
import quickfix.fix44.MessageFactory;

class FixApplicationTest {
  private static final String CLIENT = "desk-1";
  private static final SessionID SESSION_ID =
      new SessionID(FixVersions.BEGINSTRING_FIX44, LogonFilter.GATEWAY_COMP_ID, CLIENT);

  private final List<String> sentMessages = new ArrayList<>();

  @Test
  void skipsNoSequenceNumberIfTheTimerRunsDuringALogon(@TempDir Path directory) throws Exception {
    String password =
        ClientRegistry.addClient(directory, CLIENT, new Permissions(AccountSet.parse("1"), false));

    try (Session session = createSession(ClientRegistry.readClients(directory))) {
      session.setResponder(new RecordingResponder());
      session.setHeartBeatInterval(30);
      session.next(createLogon(password));

      assertThat(sentMessages).singleElement().asString().contains("|35=A|", "|34=1|");
      assertThat(session.getExpectedSenderNum()).isEqualTo(2);
    }
  }

  private static Session createSession(ClientRegistry clients) throws ConfigError {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new DefaultSessionFactory(
            new FixApplication(clients, new Dispatcher(/* client= */ null)),
            new NoopStoreFactory(),
            SessionLog::new,
            new TimerRunningFactory())
        .create(SESSION_ID, FixServer.createSettings(address, clients.getNames()));
  }

  private static Message createLogon(String password) throws Exception {
    Logon logon = new Logon(new EncryptMethod(EncryptMethod.NONE_OTHER), new HeartBtInt(30));
    logon.set(new ResetSeqNumFlag(true));
    logon.set(new Password(password));
    logon.getHeader().setField(new SenderCompID(CLIENT));
    logon.getHeader().setField(new TargetCompID(LogonFilter.GATEWAY_COMP_ID));
    logon.getHeader().setField(new MsgSeqNum(1));
    logon.getHeader().setField(new SendingTime());
    // Adds the length and the checksum.
    Logon parsed = new Logon();
    parsed.fromString(logon.toString(), null, true);
    return parsed;
  }

  /** Runs the session's timer task between the arrival of a Logon and its response. */
  private static final class TimerRunningFactory extends MessageFactory {
    @Override
    public Message create(String beginString, String type) {
      if (type.equals(MsgType.LOGON)) {
        assertThatNoException().isThrownBy(Session.lookupSession(SESSION_ID)::next);
      }
      return super.create(beginString, type);
    }
  }

  private final class RecordingResponder implements Responder {
    @Override
    public boolean send(String message) {
      return sentMessages.add(message.replace('\001', '|'));
    }

    @Override
    public void disconnect() {}

    @Override
    public String getRemoteAddress() {
      return CLIENT;
    }
  }
}
