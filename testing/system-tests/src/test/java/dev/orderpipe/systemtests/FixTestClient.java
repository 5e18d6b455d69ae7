package dev.orderpipe.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.ExecTransType;
import quickfix.field.ExecType;
import quickfix.field.MsgType;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;
import quickfix.fix44.Logout;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderCancelRequest;
import quickfix.fix44.OrderStatusRequest;

/** An unmodified QuickFIX/J initiator. A report that fails dictionary validation never arrives. */
final class FixTestClient extends ApplicationAdapter implements AutoCloseable {
  /** Pending New, Pending Cancel and Pending Replace. */
  private static final Set<String> PENDING_STATUSES = Set.of("A", "6", "E");

  private final BlockingQueue<Message> reports = new LinkedBlockingQueue<>();
  private final CompletableFuture<Session> session = new CompletableFuture<>();
  private final CompletableFuture<String> logoutText = new CompletableFuture<>();
  private final List<String> sentRejects = new CopyOnWriteArrayList<>();
  private final SocketInitiator initiator;

  // What the checks of each report need. They fail in close(), on the test's thread.
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Set<String> sentIds = ConcurrentHashMap.newKeySet();
  private final Set<String> pendingIds = ConcurrentHashMap.newKeySet();
  private final Set<List<Optional<String>>> reportedChanges = ConcurrentHashMap.newKeySet();

  /** The ClOrdID and the MsgType of each request without an answer, or null to keep all reports. */
  private volatile @Nullable List<List<String>> unansweredRequests = new CopyOnWriteArrayList<>();

  FixTestClient(GatewayProcess gateway, Credentials credentials) throws ConfigError {
    this(gateway, credentials, "FIX.4.4", "ResetOnLogon=Y\n");
  }

  FixTestClient(
      GatewayProcess gateway, Credentials credentials, String version, String furtherSettings)
      throws ConfigError {
    String text =
        """
        [SESSION]
        ConnectionType=initiator
        BeginString=%s
        SenderCompID=%s
        TargetCompID=ORDERPIPE
        LogonTag=554=%s
        SocketConnectHost=127.0.0.1
        SocketConnectPort=%d
        HeartBtInt=30
        NonStopSession=Y
        ReconnectInterval=1
        """
                .formatted(version, credentials.name(), credentials.password(), gateway.fixPort())
            + furtherSettings;
    if (gateway.keyStore() != null) {
      text +=
          """
          SocketUseSSL=Y
          SocketTrustStore=%s
          SocketTrustStorePassword=%s
          """
              .formatted(gateway.keyStore(), GatewayFixture.KEY_STORE_PASSWORD);
    }
    SessionSettings settings = new SessionSettings(new ByteArrayInputStream(text.getBytes(UTF_8)));
    initiator =
        new SocketInitiator(
            this,
            new MemoryStoreFactory(),
            settings,
            new SLF4JLogFactory(settings),
            new DefaultMessageFactory());
    initiator.start();
  }

  /** Returns a limit order at price 1. */
  static Message createOrder(int account, String id, int quantity) {
    Message order =
        new NewOrderSingle(
            new ClOrdID(id), new Side(Side.BUY), new TransactTime(), new OrdType(OrdType.LIMIT));
    order.setInt(Account.FIELD, account);
    order.setString(Symbol.FIELD, "BRK.B");
    order.setInt(OrderQty.FIELD, quantity);
    order.setInt(Price.FIELD, 1);
    return order;
  }

  static Message createCancel(int account, String id, String orderId) {
    Message cancel =
        new OrderCancelRequest(
            new OrigClOrdID(orderId), new ClOrdID(id), new Side(Side.BUY), new TransactTime());
    cancel.setInt(Account.FIELD, account);
    cancel.setString(Symbol.FIELD, "BRK.B");
    return cancel;
  }

  static Message markAsResend(Message request) {
    Message copy = (Message) request.clone();
    copy.getHeader().setBoolean(PossResend.FIELD, true);
    return copy;
  }

  /** Each of {@code expectedFields} has the form {@code tag=value}. */
  static void assertFields(Message report, String... expectedFields) {
    assertThat(report.toString().split("\001", -1)).contains(expectedFields);
  }

  static void assertSameDecision(Message report, Message original) {
    assertFields(report, "97=Y");
    assertThat(listBodyFields(report)).isEqualTo(listBodyFields(original));
  }

  /** Makes {@link #awaitReport} also return the reports that answer no request. */
  FixTestClient includeUnsolicitedReports() {
    unansweredRequests = null;
    return this;
  }

  void sendRequest(Message request) throws Exception {
    addUnansweredRequest(request);
    assertThat(awaitValue(session).send(request)).isTrue();
  }

  /**
   * While it is disconnected, the engine stores the request, and sends it after a ResendRequest.
   */
  void queueRequest(Message request) throws Exception {
    addUnansweredRequest(request);
    awaitValue(session).send(request);
  }

  /** Returns the Rejects with which the engine has answered invalid messages. */
  List<String> getSentRejects() {
    return List.copyOf(sentRejects);
  }

  Message awaitReport() throws InterruptedException {
    Message report = reports.poll(CommandProcess.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(report).as("the next report").isNotNull();
    return report;
  }

  Message requestReport(Message request) throws Exception {
    sendRequest(request);
    return awaitReport();
  }

  Message requestStatus(int account, String orderId) throws Exception {
    return requestReport(createStatusRequest(account, orderId));
  }

  /** Like {@link #queueRequest}. */
  void requestStatusLater(int account, String orderId) throws Exception {
    queueRequest(createStatusRequest(account, orderId));
  }

  private static Message createStatusRequest(int account, String orderId) {
    Message request = new OrderStatusRequest(new ClOrdID(orderId), new Side(Side.BUY));
    request.setInt(Account.FIELD, account);
    request.setString(Symbol.FIELD, "BRK.B");
    return request;
  }

  List<Message> getUnreadReports() {
    return List.copyOf(reports);
  }

  String awaitLogoutText() throws Exception {
    return awaitValue(logoutText);
  }

  void skipSequenceNumbers(int count) throws Exception {
    Session open = awaitValue(session);
    open.setNextSenderMsgSeqNum(open.getExpectedSenderNum() + count);
  }

  @Override
  public void onLogon(SessionID sessionId) {
    session.complete(Session.lookupSession(sessionId));
  }

  @Override
  public void fromAdmin(Message message, SessionID sessionId) {
    if (message instanceof Logout) {
      logoutText.complete(message.getOptionalString(Text.FIELD).orElse(""));
    }
  }

  @Override
  public void toAdmin(Message message, SessionID sessionId) {
    if (message.getHeader().getOptionalString(MsgType.FIELD).orElseThrow().equals(MsgType.REJECT)) {
      sentRejects.add(message.toString());
    }
  }

  @Override
  public void fromApp(Message message, SessionID sessionId) {
    checkIsNoRepetition(message);
    List<List<String>> requests = unansweredRequests;
    if (requests == null
        || !message.isSetField(ClOrdID.FIELD)
        || requests.stream()
            .filter(request -> isAnswer(message, request))
            .findFirst()
            .filter(requests::remove)
            .isPresent()) {
      reports.add(message);
    } else if (!mayBeUnsolicited(message)) {
      violations.add("a further answer: " + message);
    }
    if (message.getOptionalString(OrdStatus.FIELD).filter(PENDING_STATUSES::contains).isPresent()) {
      message.getOptionalString(ClOrdID.FIELD).ifPresent(pendingIds::add);
    }
  }

  @Override
  public void close() {
    initiator.stop(true);
    assertThat(violations).as("unexpected reports").isEmpty();
  }

  /** Only a flagged resend, a status or an undecided report may repeat an ExecID of its order. */
  private void checkIsNoRepetition(Message report) {
    boolean mayRepeat =
        Stream.of(PossResend.FIELD, PossDupFlag.FIELD)
                .anyMatch(tag -> report.getHeader().getOptionalString(tag).equals(Optional.of("Y")))
            || report.getOptionalString(ExecType.FIELD).equals(Optional.of("I"))
            || report.getOptionalString(ExecTransType.FIELD).equals(Optional.of("3"))
            || report.getOptionalString(Text.FIELD).orElse("").matches("(refused|unknown):.*");
    if (report.isSetField(ExecID.FIELD)
        && !mayRepeat
        && !reportedChanges.add(
            Stream.of(ExecID.FIELD, OrderID.FIELD).map(report::getOptionalString).toList())) {
      violations.add("a repeated report: " + report);
    }
  }

  /**
   * Permits a later change of an order, the final report after a pending one, and the decision of a
   * request that was sent over HTTP or by an earlier engine.
   */
  private boolean mayBeUnsolicited(Message report) {
    String id = report.getOptionalString(ClOrdID.FIELD).orElseThrow();
    return report.isSetField(TransactTime.FIELD)
        || pendingIds.contains(id)
        || !sentIds.contains(id);
  }

  private void addUnansweredRequest(Message request) throws Exception {
    List<List<String>> requests = unansweredRequests;
    if (requests != null && request.isSetField(ClOrdID.FIELD)) {
      sentIds.add(request.getString(ClOrdID.FIELD));
      requests.add(
          List.of(request.getString(ClOrdID.FIELD), request.getHeader().getString(MsgType.FIELD)));
    }
  }

  /** Of an order's reports, only those of its later changes have a TransactTime. */
  private static boolean isAnswer(Message report, List<String> request) {
    return report.getOptionalString(ClOrdID.FIELD).equals(Optional.of(request.getFirst()))
        && switch (request.getLast()) {
          case MsgType.ORDER_SINGLE, MsgType.ORDER_STATUS_REQUEST ->
              !report.isSetField(TransactTime.FIELD);
          default -> true;
        };
  }

  private static List<String> listBodyFields(Message message) {
    List<String> fields = new ArrayList<>();
    message.iterator().forEachRemaining(field -> fields.add(field.toString()));
    return fields;
  }

  private static <T> T awaitValue(CompletableFuture<T> future) throws Exception {
    return future.get(CommandProcess.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }
}
