package dev.orderpipe.benchmarks.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.NoopStoreFactory;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TransactTime;
import quickfix.fix44.MessageFactory;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderCancelRequest;

/** One QuickFIX/J session with dictionary validation. */
final class QuickFixDriver extends ApplicationAdapter implements Driver {

  private final CompletableFuture<Session> session = new CompletableFuture<>();
  private final SocketInitiator initiator;
  private final IntConsumer listener;

  QuickFixDriver(int port, String name, String password, IntConsumer listener) throws ConfigError {
    this.listener = listener;
    byte[] text =
        """
        [SESSION]
        ConnectionType=initiator
        BeginString=FIX.4.4
        SenderCompID=%s
        TargetCompID=ORDERPIPE
        LogonTag=554=%s
        SocketConnectHost=127.0.0.1
        SocketConnectPort=%d
        HeartBtInt=30
        NonStopSession=Y
        ResetOnLogon=Y
        """
            .formatted(name, password, port)
            .getBytes(UTF_8);
    SessionSettings settings = new SessionSettings(new ByteArrayInputStream(text));
    initiator =
        new SocketInitiator(
            this,
            new NoopStoreFactory(),
            settings,
            new SLF4JLogFactory(settings),
            new MessageFactory());
    initiator.start();
    session.orTimeout(30, TimeUnit.SECONDS).join();
  }

  @Override
  public void sendRequest(TestRequest request) {
    Message message;
    if (request.isCancel()) {
      message = new OrderCancelRequest();
      message.setString(OrigClOrdID.FIELD, request.getOrderId());
    } else {
      message = new NewOrderSingle();
      message.setChar(OrdType.FIELD, OrdType.LIMIT);
      message.setString(Price.FIELD, "1.00");
    }
    message.setInt(Account.FIELD, request.getAccount());
    message.setString(ClOrdID.FIELD, request.getId());
    message.setString(Symbol.FIELD, "ACME");
    message.setChar(Side.FIELD, Side.BUY);
    message.setInt(OrderQty.FIELD, 10);
    message.setField(new TransactTime());
    session.join().send(message);
  }

  @Override
  public void onLogon(SessionID sessionId) {
    session.complete(Session.lookupSession(sessionId));
  }

  @Override
  public void fromApp(Message report, SessionID sessionId) throws FieldNotFound {
    char status = report.getChar(OrdStatus.FIELD);
    if (status == OrdStatus.NEW || status == OrdStatus.CANCELED) {
      listener.accept(TestRequest.parseIndex(report.getString(ClOrdID.FIELD)));
    }
  }

  @Override
  public void close() {
    initiator.stop();
  }
}
