package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.simulator.check.IdentityModel.Reply;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares what FIX clients send and receive with the log. Every logged request has the date that
 * its TransactTime(60) implies, so a message has one key, which the {@link IdentityModel} lets
 * execute once. Every report states a logged decision of that key, and an order's true status.
 */
public final class FixChecker {
  /** {@code day} is an epoch day. */
  private record Key(long account, String id, int day) {}

  private record Content(Key key, char type, String orderId, int orderDay, long quantity) {}

  private record Decision(Reason reason, long sequence, boolean isDuplicate) {}

  /** One transmission. With {@code isOrderClosed}, its key had an order that was already closed. */
  public static final class Attempt {
    private final FixMessage message;
    private final Content content;
    private final int number;
    private final boolean isOrderClosed;

    private Attempt(FixMessage message, Content content, int number, boolean isOrderClosed) {
      this.message = message;
      this.content = content;
      this.number = number;
      this.isOrderClosed = isOrderClosed;
    }
  }

  private record Report(Attempt attempt, Map<Integer, String> fields) {}

  /** A report has called {@code order} closed before the attempt {@code nextNumber} was sent. */
  private record ClosedClaim(Key order, int nextNumber, Report report) {}

  private static final int EXEC_ID = 17;
  private static final int MSG_TYPE = 35;
  private static final int ORDER_ID = 37;
  private static final int ORD_STATUS = 39;
  private static final int TEXT = 58;
  private static final int POSS_RESEND = 97;
  private static final int EXEC_TYPE = 150;
  private static final int MASS_CANCEL_RESPONSE = 531;
  private static final Set<String> OPEN_STATUSES = Set.of("0", "1");
  private static final Set<String> CLOSED_STATUSES = Set.of("2", "3", "4");

  private final Map<Content, Integer> firstAttemptNumbers = new HashMap<>();
  private final Map<Content, List<Decision>> decisions = new HashMap<>();
  private final Set<Key> acceptedOrders = new HashSet<>();
  private final Map<Long, TradingChecker> modelsByAccount = new HashMap<>();
  private final List<ClosedClaim> closedClaims = new ArrayList<>();
  private final List<Report> decidedReports = new ArrayList<>();
  private final @Nullable EndOfDaySchedule schedule;
  private int attemptCount;

  public FixChecker(List<PartitionCheckers> partitions, @Nullable EndOfDaySchedule schedule) {
    this.schedule = schedule;
    partitions.forEach(partition -> partition.getRequestChecker().setFixChecker(this));
  }

  /** Call it before sending {@code message}. */
  public Attempt addAttempt(FixMessage message) {
    Key key = new Key(message.account(), message.id(), computeDay(message));
    Content content =
        new Content(
            key,
            message.type(),
            message.orderId(),
            TradingDays.toEpochDay(message.orderDay()),
            message.quantity());
    firstAttemptNumbers.putIfAbsent(content, attemptCount);
    return new Attempt(
        message, content, attemptCount++, acceptedOrders.contains(key) && !isOpen(key));
  }

  /** Returns whether {@code fields}, the report of {@code attempt}, state a decision. */
  public boolean checkReport(Attempt attempt, Map<Integer, String> fields) {
    Report report = new Report(attempt, fields);
    String text = fields.getOrDefault(TEXT, "");
    if (text.startsWith("unknown: ") || text.startsWith("refused: ")) {
      return false;
    }
    decidedReports.add(report);
    if (namesAcceptedOrder(report)) {
      checkStatus(report, parseOrderId(report), OPEN_STATUSES.contains(fields.get(ORD_STATUS)));
    }
    return true;
  }

  /** Call it once the replies to all reported requests are checked. Returns the reports' count. */
  public int checkDecisions() {
    for (Report report : decidedReports) {
      List<Decision> logged = decisions.getOrDefault(report.attempt.content, List.of());
      if (logged.stream().noneMatch(decision -> isStatedBy(decision, report.fields))) {
        throw createFailure(report, "the log has " + logged);
      }
      if (namesAcceptedOrder(report) && !acceptedOrders.contains(parseOrderId(report))) {
        throw createFailure(report, "no order with its OrderID was accepted");
      }
    }
    return decidedReports.size();
  }

  /** {@code orders} has applied {@code request}. */
  void addReply(LoggedRequest request, Reply reply, TradingChecker orders) {
    if (!request.client().equals(FixMessage.CLIENT)) {
      return;
    }
    Content content = describeRequest(request);
    Integer attemptNumber = firstAttemptNumbers.get(content);
    if (attemptNumber == null) {
      throw new CheckFailure(FixChecker.class, "no message has the date and values of " + request);
    }
    boolean isDuplicate = reply.originalSequence() != 0;
    long sequence = isDuplicate ? reply.originalSequence() : request.sequence();
    decisions
        .computeIfAbsent(content, _ -> new ArrayList<>())
        .add(new Decision(reply.reason(), sequence, isDuplicate));
    modelsByAccount.put(request.account(), orders);
    if (request.type() == RecordType.ORDER && reply.reason() == Reason.OK) {
      acceptedOrders.add(content.key);
    }
    checkClosedClaims(request.account(), attemptNumber);
  }

  private void checkStatus(Report report, Key order, boolean isReportedOpen) {
    Attempt attempt = report.attempt;
    boolean isOwnOrder = order.equals(attempt.content.key);
    boolean isAcceptedOrder =
        attempt.message.type() == FixMessage.ORDER && !"8".equals(report.fields.get(EXEC_TYPE));
    if (isAcceptedOrder && !isOwnOrder) {
      throw createFailure(report, "its OrderID must name " + attempt.content.key);
    } else if (isReportedOpen && isOwnOrder && attempt.isOrderClosed) {
      throw createFailure(report, "the order was closed before attempt " + attempt.number);
    } else if (!isReportedOpen) {
      closedClaims.add(new ClosedClaim(order, attemptCount, report));
    }
  }

  /** The model of {@code account} is past every report that preceded {@code attemptNumber}. */
  private void checkClosedClaims(long account, int attemptNumber) {
    closedClaims.removeIf(
        claim -> {
          boolean isDue = claim.order.account == account && claim.nextNumber <= attemptNumber;
          if (isDue && isOpen(claim.order)) {
            throw createFailure(claim.report, "the order is open");
          }
          return isDue;
        });
  }

  private boolean isOpen(Key order) {
    TradingChecker orders = modelsByAccount.get(order.account);
    return orders != null && orders.isOpen(order.account, order.id, order.day);
  }

  private int computeDay(FixMessage message) {
    LocalDateTime time =
        LocalDateTime.ofInstant(
            message.transactTime(), schedule == null ? ZoneOffset.UTC : schedule.zone());
    boolean isAfterBoundary = schedule != null && !time.toLocalTime().isBefore(schedule.time());
    return (int) time.toLocalDate().toEpochDay() + (isAfterBoundary ? 1 : 0);
  }

  private static Content describeRequest(LoggedRequest request) {
    char type =
        switch (request.type()) {
          case ORDER -> FixMessage.ORDER;
          case CANCEL -> FixMessage.CANCEL;
          default -> FixMessage.MASS_CANCEL;
        };
    return new Content(
        new Key(request.account(), request.id(), request.day()),
        type,
        request.orderId(),
        request.orderDay(),
        request.quantity());
  }

  /** A cancel's report has no OrderID if its order is closed and no longer kept. */
  private static boolean namesAcceptedOrder(Report report) {
    String status = report.fields.getOrDefault(ORD_STATUS, "");
    boolean isForgotten =
        report.attempt.message.type() == FixMessage.CANCEL
            && "NONE".equals(report.fields.get(ORDER_ID));
    return OPEN_STATUSES.contains(status) || (CLOSED_STATUSES.contains(status) && !isForgotten);
  }

  private static Key parseOrderId(Report report) {
    String[] parts = report.fields.getOrDefault(ORDER_ID, "").split("-", 3);
    if (parts.length < 3) {
      throw createFailure(report, "its OrdStatus needs an OrderID");
    }
    return new Key(
        Long.parseLong(parts[1]), parts[2], TradingDays.toEpochDay(Integer.parseInt(parts[0])));
  }

  private static boolean isStatedBy(Decision decision, Map<Integer, String> fields) {
    boolean isRejection =
        "9".equals(fields.get(MSG_TYPE))
            || "8".equals(fields.get(EXEC_TYPE))
            || "0".equals(fields.get(MASS_CANCEL_RESPONSE));
    String reason = isRejection ? fields.getOrDefault(TEXT, "").split(";", -1)[0] : "ok";
    String execId = fields.get(EXEC_ID);
    return !"j".equals(fields.get(MSG_TYPE))
        && reason.equals(decision.reason.toString())
        && fields.containsKey(POSS_RESEND) == decision.isDuplicate
        && (execId == null || Long.parseLong(execId.split("-", -1)[1]) == decision.sequence);
  }

  private static CheckFailure createFailure(Report report, String problem) {
    return new CheckFailure(
        FixChecker.class, report.attempt.message + " got " + report.fields + ", but " + problem);
  }
}
