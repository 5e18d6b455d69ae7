package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.Subscription;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageReader;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.session.Application;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.gateway.fix.store.RequestJournal;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Submits the requests of one thread's sessions in their order of arrival, and reports their
 * decisions and the other changes of their orders. A request that gets no decision in an outage has
 * a pending report, and is repeated until it has a final one.
 */
public final class OrderApplication implements Application, Agent {
  /**
   * What the application of one thread works with.
   *
   * @param wakeUpAction is thread-safe, and causes a call of {@link #doWork}
   */
  public record Context(
      Pipeline pipeline,
      OrderEvents events,
      int gatewayId,
      FieldPolicy policy,
      Function<String, RequestJournal> journals,
      Clock clock,
      Runnable wakeUpAction) {}

  /** A pending order or replace is no longer executed once it is so old. */
  static final Duration MAX_PENDING_AGE = Duration.ofSeconds(30);

  private static final int MAX_IDLE_EXCHANGES = 8192;
  private static final int MAX_PENDING_PER_CLIENT = RequestQuota.MAX_UNITS_PER_SHARE;
  private static final int MAX_PENDING_BYTES = 16 << 20;
  private static final int MAX_MASS_STATUSES_PER_CLIENT = 16;
  private static final long VENUE_POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long CANCELLER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Deque<RequestLifecycle> idleExchanges = new ArrayDeque<>();
  private final Map<String, ClientReports> clientsByName = new HashMap<>();

  /** The content of the message that is being handled. Submitting copies it. */
  private final Request content = new Request();

  private final Request query = new Request();
  private final MessageReader savedMessageReader = new MessageReader();
  private final Context context;
  private final Pipeline pipeline;
  private final ReportRouter router;
  private final DisconnectCanceller canceller;
  private long nextCancellerNs = Long.MIN_VALUE;

  /** The length of the messages of all exchanges that have a pending report. */
  private long pendingBytes;

  public OrderApplication(Context context) {
    this.context = context;
    pipeline = context.pipeline;
    router = new ReportRouter(context, this::checkTimers, this::tryAwaitVenue);
    canceller = new DisconnectCanceller(context);
  }

  /** The end of the previous process has disconnected every client. Call it on one thread only. */
  public void cancelOrdersOfPreviousProcess() {
    context.events.listSubscriptions().forEach(canceller::addDisconnection);
  }

  @Override
  public void prepareClient(Client client) {
    subscribeClient(client);
  }

  @Override
  public void onLogon(Client client, ReplyRoute route, SessionOutput output, boolean isReset) {
    ClientReports reports = clientsByName.get(client.name());
    boolean isFirst = reports == null;
    if (reports == null) {
      RequestJournal journal = context.journals.apply(client.name());
      reports = new ClientReports(router, client, subscribeClient(client), output, journal);
      clientsByName.put(client.name(), reports);
    }
    onClientChange(client);
    reports.setLogonRoute(route);
    reports.isConnected = true;
    if (isReset) {
      reports.resetSession(output);
    } else if (isFirst) {
      reports.resumeSession();
    }
    if (isFirst) {
      restoreRequests(reports);
    }
  }

  @Override
  public void onClientChange(Client client) {
    ClientReports reports = getReports(client);
    reports.client = client;
    reports.subscription = subscribeClient(client);
    router.putClient(reports);
  }

  @Override
  public void onDisconnect(String clientName) {
    ClientReports reports = clientsByName.get(clientName);
    if (reports != null && reports.isConnected) {
      reports.isConnected = false;
      canceller.addDisconnection(reports.subscription);
      if (reports.subscription.cancelsOnDisconnect()) {
        reports.exchanges.listExchanges().forEach(exchange -> exchange.isExpired = true);
      }
    }
  }

  @Override
  public void onMessage(
      InboundMessage message, Client client, PendingRequest pending, SessionOutput output) {
    ClientReports reports = getReports(client);
    RequestType type = RequestType.findType(message.getType());
    if (type == null || MassStatus.isRequestedBy(message)) {
      handleOtherMessage(message, reports, pending);
      return;
    }
    RequestLifecycle exchange = takeExchange(reports, pending, pending.getRoute());
    readRequest(type, message, exchange);
    message.copyBody(exchange.savedBody);
    exchange.mayBeReported = reports.mayHaveReported(exchange.request);
    // The disconnection has cancelled the orders that arrived in time, so a late one must not open.
    exchange.isExpired = pending.precedesLogon() && reports.subscription.cancelsOnDisconnect();
    int partition = pipeline.getPartition(exchange.request.account);
    boolean isAvailable = pipeline.isAvailable(partition);
    if (isAvailable && reports.exchanges.awaitedPartitions.get(partition)) {
      // The pending requests keep their order. Reading them overwrites the content.
      retryRequests(reports);
      readRequest(type, message, exchange);
    }
    reports.exchanges.addExchange(exchange);
    if (pending.tryAdmit(partition)) {
      exchange.start(content, isAvailable);
    } else {
      exchange.finishUndecided(isAvailable ? Reason.OVERLOADED : Reason.UNAVAILABLE);
    }
  }

  @Override
  public void onRejectedMessage(InboundMessage message, Client client, FieldException error) {
    RequestType type = RequestType.findType(message.getType());
    if (type != null && type.setsTerms()) {
      pipeline.recordRejection(RejectionReports.describeMessage(type, message, client, error));
    }
  }

  @Override
  public int doWork(long nowNs) {
    if (canceller.hasWork() && nowNs >= nextCancellerNs) {
      nextCancellerNs = nowNs + CANCELLER_INTERVAL_NS;
      canceller.runStep();
    }
    return router.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(
        router.getNextDeadlineNs(), canceller.hasWork() ? nextCancellerNs : Long.MAX_VALUE);
  }

  private ClientReports getReports(Client client) {
    return Objects.requireNonNull(clientsByName.get(client.name()));
  }

  private Subscription subscribeClient(Client client) {
    try {
      return context.events.subscribeClient(client);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void handleOtherMessage(
      InboundMessage message, ClientReports reports, PendingRequest pending) {
    int reason = BusinessRejectReasonValues.UnsupportedMessageType;
    String cause = "unsupported MsgType(35); supported: D, F, G, H, q, AF, AN";
    try {
      if (PositionQuery.isRequestedBy(message)) {
        new PositionQuery(message, reports.client, pending, pipeline, reports.output).start();
        return;
      }
      if (MassStatus.isRequestedBy(message)) {
        startMassStatus(message, reports, pending);
        return;
      }
    } catch (IllegalArgumentException | PermissionException e) {
      reason = FixCodes.getBusinessRejectReason(e);
      cause = String.valueOf(e.getMessage());
    }
    var reference =
        new ReportWriter.Reference(
            message.getUnsignedLong(FIX44Tags.MsgSeqNum), message.getTypeText().toString(), "");
    router.answerWriter.sendBusinessReject(
        reference, reason, cause, pending.getRoute(), reports.output);
    pending.finish();
  }

  private void startMassStatus(
      InboundMessage message, ClientReports reports, PendingRequest pending) {
    if (reports.massStatuses.size() == MAX_MASS_STATUSES_PER_CLIENT) {
      throw new IllegalArgumentException(
          "overloaded: " + MAX_MASS_STATUSES_PER_CLIENT + " mass status requests are unanswered");
    }
    reports.massStatuses.add(
        new MassStatus(message, reports.client, pending, new Barrier(pipeline), router.getNowNs()));
    router.addBusyClient(reports);
  }

  private RequestLifecycle takeExchange(
      ClientReports reports, @Nullable PendingRequest pending, ReplyRoute route) {
    RequestLifecycle exchange =
        idleExchanges.isEmpty()
            ? new RequestLifecycle(pipeline, query, this::finishAttempt, this::releaseExchange)
            : idleExchanges.pop();
    exchange.reset(reports, pending, route);
    return exchange;
  }

  private void readRequest(RequestType type, InboundMessage message, RequestLifecycle exchange) {
    FixRequest request = exchange.request;
    FixAnswer answer = exchange.answer;
    request.copyFields(type, message);
    try {
      request.parseContent(message, exchange.getOwner().client, context.policy, content);
    } catch (IllegalArgumentException e) {
      answer.error = e;
      // A rejection has an OrdStatus, which cannot be queried without the account.
      if (request.account == 0 && (request.type.changesOrder() || request.isMarkedAsResend)) {
        answer.setInconclusive();
      }
    } catch (PermissionException e) {
      answer.error = e;
      // The permissions may have changed since an earlier attempt, whose decision is now secret.
      if (request.type != RequestType.STATUS_QUERY) {
        answer.setInconclusive();
      }
    }
  }

  private void finishAttempt(RequestLifecycle exchange) {
    ClientReports reports = exchange.getOwner();
    Reason cause = exchange.answer.undecidedReason;
    if (cause == null || exchange.isReportedByEvent() || !tryKeepPending(exchange, cause)) {
      reports.offerAnswer(exchange);
      return;
    }
    exchange.isWaiting = true;
    if (isOutage(cause)) {
      reports.exchanges.awaitedPartitions.set(pipeline.getPartition(exchange.request.account));
    }
  }

  /** Sends the pending report, unless that was sent. Returns false if there is to be no retry. */
  private boolean tryKeepPending(RequestLifecycle exchange, Reason cause) {
    ClientReports reports = exchange.getOwner();
    if (exchange.isPendingReported()) {
      return cause != Reason.DAY_EXPIRED && cause != Reason.DAY_NOT_STARTED;
    }
    if (!isOutage(cause)
        || exchange.request.type == RequestType.STATUS_QUERY
        || exchange.request.type == RequestType.MASS_CANCEL
        || !tryStorePending(exchange)) {
      return false;
    }
    exchange.mayBeReported = false;
    router.answerWriter.sendPendingReport(
        exchange.request, exchange.answer, exchange.route, reports.output);
    exchange.finishMessage();
    return true;
  }

  private boolean tryAwaitVenue(RequestLifecycle exchange) {
    if (!exchange.isPendingReported() && !tryStorePending(exchange)) {
      return false;
    }
    exchange.finishMessage();
    exchange.isPollingVenue = true;
    exchange.isWaiting = true;
    exchange.mayBeReported = false;
    exchange.nextPollNs = 0;
    return true;
  }

  private boolean tryStorePending(RequestLifecycle exchange) {
    ClientReports reports = exchange.getOwner();
    if (exchange.getOutput().isClosed()
        || reports.exchanges.pendingCount >= MAX_PENDING_PER_CLIENT
        || pendingBytes >= MAX_PENDING_BYTES) {
      return false;
    }
    long nowMicros = context.clock.getEpochMicros();
    try {
      addPending(
          exchange,
          reports.exchanges.journal.appendRequest(nowMicros, exchange.savedBody.toBuffer()),
          nowMicros);
      return true;
    } catch (IOException e) {
      router.log.logEvent(reports.client.name(), "cannot store a pending request: " + e);
      return false;
    }
  }

  private void addPending(RequestLifecycle exchange, long journalHandle, long sinceMicros) {
    exchange.journalHandle = journalHandle;
    exchange.pendingSinceMicros = sinceMicros;
    exchange.getOwner().exchanges.pendingCount++;
    pendingBytes += exchange.savedBody.length();
  }

  private static boolean isOutage(Reason cause) {
    return cause == Reason.UNAVAILABLE || cause == Reason.TIMEOUT || cause == Reason.SESSION_LOST;
  }

  private void restoreRequests(ClientReports reports) {
    try {
      for (RequestJournal.Entry entry : reports.exchanges.journal.readEntries()) {
        InboundMessage message = savedMessageReader.parseBody(entry.body());
        RequestLifecycle exchange =
            takeExchange(reports, null, ReplyRoute.readRoute(message, ReplyRoute.NONE));
        message.copyBody(exchange.savedBody);
        addPending(exchange, entry.handle(), entry.receivedMicros());
        exchange.mayBeReported = true;
        exchange.isExpired = reports.subscription.cancelsOnDisconnect();
        exchange.answer.wasTransmitted = true;
        reports.exchanges.addExchange(exchange);
        retryRequest(exchange);
      }
    } catch (IOException | FieldException e) {
      router.log.logEvent(reports.client.name(), "cannot read its pending requests: " + e);
      reports.output.sendNews(
          "Reports may be missing",
          "resend every request that has no decision with PossResend(97)=Y");
    }
  }

  private void checkTimers(ClientReports reports) {
    if (reports.isConnected) {
      context.events.recordUse(reports.subscription);
    }
    if (reports.exchanges.pendingCount > 0) {
      retryRequests(reports);
    }
  }

  private void retryRequests(ClientReports reports) {
    BitSet awaitedPartitions = reports.exchanges.awaitedPartitions;
    awaitedPartitions.clear();
    for (RequestLifecycle exchange : reports.exchanges.listExchanges()) {
      int partition = pipeline.getPartition(exchange.request.account);
      if (exchange.isWaiting && exchange.isReportedByEvent()) {
        exchange.release();
      } else if (exchange.isWaiting && exchange.isPollingVenue) {
        pollVenue(exchange);
      } else if (exchange.isWaiting
          && !awaitedPartitions.get(partition)
          && pipeline.isAvailable(partition)) {
        retryRequest(exchange);
      } else if (exchange.isWaiting) {
        awaitedPartitions.set(partition);
      }
    }
  }

  private void pollVenue(RequestLifecycle exchange) {
    if (router.getNowNs() >= exchange.nextPollNs) {
      exchange.nextPollNs = router.getNowNs() + VENUE_POLL_INTERVAL_NS;
      exchange.pollVenue();
    }
  }

  /** Reads the message again, so the client's present permissions apply. */
  private void retryRequest(RequestLifecycle exchange) {
    InboundMessage message = savedMessageReader.parseBody(exchange.savedBody.toBuffer());
    exchange.beginAttempt();
    exchange.isExpired |=
        context.clock.getEpochMicros() - exchange.pendingSinceMicros
            > MAX_PENDING_AGE.toNanos() / 1000;
    readRequest(Objects.requireNonNull(RequestType.findType(message.getType())), message, exchange);
    exchange.start(content, /* isAvailable= */ true);
  }

  private void releaseExchange(RequestLifecycle exchange) {
    ClientReports reports = exchange.getOwner();
    FixAnswer answer = exchange.answer;
    if (exchange.request.type.setsTerms()
        && !answer.mayBeLogged
        && exchange.reportedSequence == 0) {
      String cause =
          answer.error == null ? String.valueOf(answer.pendingText) : answer.getRejectionText();
      pipeline.recordRejection(RejectionReports.describeRequest(exchange.request, cause));
    }
    reports.exchanges.removeExchange(exchange);
    if (exchange.isPendingReported()) {
      removePending(exchange);
    }
    exchange.finishMessage();
    exchange.clearSession();
    if (idleExchanges.size() < MAX_IDLE_EXCHANGES && exchange.hasOrdinaryLength()) {
      idleExchanges.push(exchange);
    }
  }

  private void removePending(RequestLifecycle exchange) {
    ClientReports reports = exchange.getOwner();
    reports.exchanges.pendingCount--;
    pendingBytes -= exchange.savedBody.length();
    try {
      reports.exchanges.journal.removeRequest(exchange.journalHandle);
    } catch (IOException e) {
      router.log.logEvent(reports.client.name(), "cannot remove a pending request: " + e);
    }
  }
}
