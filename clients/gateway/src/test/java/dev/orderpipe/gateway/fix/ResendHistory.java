package dev.orderpipe.gateway.fix;

import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.order.OrderApplication;
import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.io.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Runs the attempts of one order through real FIX front ends and a {@link SingleIdCluster}. */
final class ResendHistory {
  /** An attempt is stamped by the client, read by its gateway, and then reaches the cluster. */
  enum Event {
    SEND_ORIGINAL,
    READ_ORIGINAL,
    DECIDE_ORIGINAL,
    SEND_RESEND,
    READ_RESEND,
    DECIDE_RESEND,
    CLOSE_DAY
  }

  enum Fault {
    NONE,
    TEST_REQUESTS_UNANSWERED,
    GATEWAY_CLOCK_AHEAD,
    GATEWAY_CLOCK_BEHIND,
    /** The original's gateway has the calendar from when the order was created. */
    CALENDAR_STALE,
    /** The original's gateway has not yet learned the exact start of the day. */
    START_UNCONFIRMED,
    /** As before, and its calendar is from a time when no two sequencers' clocks agreed. */
    CLUSTER_CLOCKS_DISAGREE
  }

  record Settings(Fault fault, int clientSkewSeconds, boolean marksResend, boolean hasConflict) {}

  private static final Duration EVENT_INTERVAL = Duration.ofSeconds(5);
  private static final int GATEWAY_SKEW_SECONDS = 17;
  private static final FieldPolicy POLICY = new FieldPolicy("EUR", Set.of());
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  final List<String> reports = new ArrayList<>();
  private final Settings settings;
  private final ClientRegistry clients;
  private final String password;
  private final Route original;
  private final Route resend;
  private SingleIdCluster cluster;
  private Instant now = FixFixture.START;
  private Instant dayStart;
  private Instant previousDayStart;
  private String order;

  ResendHistory(Settings settings, ClientRegistry clients, String password) {
    this.settings = settings;
    this.clients = clients;
    this.password = password;
    original = new Route(settings.fault);
    resend = new Route(Fault.NONE);
  }

  int getExecutionCount() {
    return cluster.executionCount;
  }

  /** Runs {@code events} on a new cluster, and then one more marked resend without a delay. */
  void runEvents(List<Event> events) {
    reports.clear();
    cluster = new SingleIdCluster();
    dayStart = now.minus(Duration.ofDays(1));
    previousDayStart = now.minus(Duration.ofDays(2));
    original.logOn();
    resend.logOn();
    for (Event event : events) {
      switch (event) {
        case SEND_ORIGINAL -> {
          createOrder();
          original.stampAttempt(/* isMarked= */ false);
        }
        case READ_ORIGINAL -> original.readAttempt();
        case DECIDE_ORIGINAL -> original.decideAttempt();
        case SEND_RESEND -> resend.stampAttempt(settings.marksResend);
        case READ_RESEND -> resend.readAttempt();
        case DECIDE_RESEND -> resend.decideAttempt();
        case CLOSE_DAY -> closeDay();
      }
      now = now.plus(EVENT_INTERVAL);
    }
    resend.stampAttempt(/* isMarked= */ true);
    resend.readAttempt();
    resend.decideAttempt();
    original.connection.protocol.onDisconnect("the history has ended");
    resend.connection.protocol.onDisconnect("the history has ended");
  }

  private void createOrder() {
    order = FixFixture.ORDER.replace(FixFixture.NOW, formatClientTime());
    if (settings.hasConflict) {
      cluster.addConflict();
    }
  }

  private void closeDay() {
    cluster.currentDay++;
    previousDayStart = dayStart;
    dayStart = now;
  }

  private String formatClientTime() {
    return TIME_FORMAT.format(now.plusSeconds(settings.clientSkewSeconds));
  }

  /** A gateway with the client's session. */
  private final class Route implements Clock {
    private final FakePipeline pipeline = new FakePipeline();
    private final Fault fault;
    private final SessionContext context;
    private TestConnection connection;
    private int nextNumber;
    private String attempt;

    Route(Fault fault) {
      this.fault = fault;
      context =
          new SessionContext(
              this,
              clients,
              new RequestQuota(pipeline),
              Runnable::run,
              (output, clientClock) ->
                  new OrderApplication(pipeline, POLICY, this, output, clientClock));
    }

    void logOn() {
      updateCalendar();
      nextNumber = 2;
      connection = new TestConnection(context);
      connection.sendFields(formatMessage('A', 1, "98=0|108=999|554=" + password));
      connection.pollMessage(/* checksDictionary= */ false);
    }

    void stampAttempt(boolean isMarked) {
      attempt = formatMessage('D', nextNumber++, (isMarked ? "97=Y|" : "") + order);
      updateCalendar();
    }

    void readAttempt() {
      if (fault != Fault.CALENDAR_STALE) {
        updateCalendar();
      }
      connection.sendFields(attempt);
      String testRequest = connection.pollMessage(/* checksDictionary= */ false);
      if (settings.fault == Fault.TEST_REQUESTS_UNANSWERED) {
        now = now.plusSeconds(5);
        connection.checkTimers();
      } else if (testRequest != null) {
        connection.sendHeartbeat(testRequest, nextNumber++, formatClientTime());
      }
    }

    void decideAttempt() {
      cluster.answerCalls(pipeline);
      reports.add(connection.pollMessage(/* checksDictionary= */ false));
    }

    @Override
    public long getMonotonicNs() {
      return Duration.between(FixFixture.START, now).toNanos();
    }

    @Override
    public long getEpochMicros() {
      int skewSeconds =
          switch (fault) {
            case GATEWAY_CLOCK_AHEAD -> GATEWAY_SKEW_SECONDS;
            case GATEWAY_CLOCK_BEHIND -> -GATEWAY_SKEW_SECONDS;
            default -> 0;
          };
      return now.plusSeconds(skewSeconds).toEpochMilli() * 1000;
    }

    private void updateCalendar() {
      pipeline.calendar = createCalendar();
      pipeline.minDayAge = Duration.between(dayStart, now);
    }

    private TradingCalendar createCalendar() {
      int day = cluster.currentDay;
      boolean isUncertain = settings.fault == Fault.CLUSTER_CLOCKS_DISAGREE;
      return switch (fault) {
        case START_UNCONFIRMED ->
            new TradingCalendar(day, previousDayStart, previousDayStart, null, now);
        case CLUSTER_CLOCKS_DISAGREE ->
            new TradingCalendar(day, previousDayStart, previousDayStart, null, null, isUncertain);
        default ->
            new TradingCalendar(day, dayStart, previousDayStart, LocalDate.EPOCH, now, isUncertain);
      };
    }

    private String formatMessage(char type, int number, String fields) {
      return TestConnection.addHeader(type, number, "").replace(FixFixture.NOW, formatClientTime())
          + "|"
          + fields;
    }
  }
}
