package dev.orderpipe.simulator.check;

import static dev.orderpipe.simulator.check.LoggedRequest.UNDATED;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.TimeInForce;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The identity rule of {@code docs/concepts/retries.md}, over plain values. It shares no code with
 * the order stage, and forgets no key, so it finds a second execution at any age.
 */
final class IdentityModel {
  /** What the reply stage answered. {@code originalSequence} is 0 unless it is a duplicate. */
  record Reply(Reason reason, long originalSequence) {}

  record Decision(LoggedRequest request, Reason reason) {
    boolean explainsReply(LoggedRequest retry, Reply reply) {
      return reply.equals(
          request.hasEqualValues(retry) ? toDuplicate() : new Reply(Reason.ID_CONFLICT, 0));
    }

    Reply toDuplicate() {
      return new Reply(reason, request.sequence());
    }
  }

  /** A key without its date. Venue events have their own key space. */
  record Id(long account, String text, boolean isVenueEvent) {
    static Id of(LoggedRequest request) {
      return new Id(request.account(), request.id(), request.type().isVenueEvent());
    }
  }

  /** The reasons that never are the recorded decision of a new key, unless a rule demands one. */
  private static final Set<Reason> IDENTITY_REASONS =
      Set.of(
          Reason.ID_CONFLICT,
          Reason.DAY_EXPIRED,
          Reason.DAY_NOT_STARTED,
          Reason.DAY_REQUIRED,
          Reason.DAY_CLOSED,
          Reason.ORDER_DAY_REQUIRED,
          Reason.POSSIBLE_DUPLICATE,
          Reason.REQUEST_EXPIRED);

  private static final int UNDATED_RESERVE_DIVISOR = 16;

  private final Map<Id, List<Decision>> datedDecisions = new HashMap<>();

  /** An undated request's own decision, or the dated ones of which one has answered it. */
  private final Map<Id, List<Decision>> undatedDecisions = new HashMap<>();

  private final DateModel dates;
  private final TradingChecker trading;
  private long undatedIdLimit = Long.MAX_VALUE / 2;

  IdentityModel(DateModel dates, TradingChecker trading) {
    this.dates = dates;
    this.trading = trading;
  }

  void setUndatedIdLimit(long limit) {
    undatedIdLimit = limit;
  }

  @Nullable Decision findDatedDecision(Id id, int day) {
    return listDatedDecisions(id).stream()
        .filter(decision -> decision.request.day() == day)
        .findFirst()
        .orElse(null);
  }

  /** Checks the reply to a request, and returns whether the business rules decided it. */
  boolean checkRequest(LoggedRequest request, Reply reply) {
    boolean isNew =
        request.day() == UNDATED ? checkUndated(request, reply) : checkDated(request, reply);
    if (!isNew || checkOrderDayRequired(request, reply)) {
      return false;
    }
    Reason rejection = findRejection(request, reply);
    expect(reply.originalSequence == 0, "its key is new", request, reply);
    expect(
        rejection == null ? !IDENTITY_REASONS.contains(reply.reason) : reply.reason == rejection,
        rejection == null ? "it must be executed" : "it must get " + rejection,
        request,
        reply);
    if (request.day() != UNDATED) {
      dates.markUsed(request.day());
    }
    (request.day() == UNDATED ? undatedDecisions : datedDecisions)
        .computeIfAbsent(Id.of(request), _ -> new ArrayList<>(1))
        .add(new Decision(request, reply.reason));
    return rejection == null;
  }

  void checkDecisionQuery(LoggedRequest query, Reply reply) {
    List<Decision> decisions = new ArrayList<>();
    for (boolean isVenueEvent : List.of(false, true)) {
      Id id = new Id(query.account(), query.id(), isVenueEvent);
      listDatedDecisions(id).stream()
          .filter(decision -> query.day() == UNDATED || query.day() == decision.request.day())
          .forEach(decisions::add);
      if (query.day() == UNDATED) {
        decisions.addAll(undatedDecisions.getOrDefault(id, List.of()));
      }
    }
    boolean isValid =
        switch (reply.reason) {
          case NOT_FOUND -> decisions.stream().allMatch(this::mayBeExpired);
          case DAY_EXPIRED ->
              decisions.stream().anyMatch(this::mayBeForgotten)
                  || (query.day() != UNDATED && dates.mayBeExpired(query.day()));
          default -> decisions.stream().anyMatch(decision -> decision.toDuplicate().equals(reply));
        };
    if (!isValid) {
      throw createFailure("its ID has " + decisions, query, reply);
    }
  }

  /** Returns whether the key is new. */
  private boolean checkDated(LoggedRequest request, Reply reply) {
    int day = request.day();
    Decision original = findDatedDecision(Id.of(request), day);
    if (reply.reason == Reason.DAY_EXPIRED && original != null && dates.mayLackDecisions(day)) {
      return false;
    }
    if (reply.reason == Reason.DAY_EXPIRED) {
      expect(dates.mayBeExpired(day), "its date must be kept", request, reply);
      dates.markExpired(day);
      return false;
    }
    expect(!dates.isDropped(day), "its date was dropped", request, reply);
    if (!dates.isStarted(day)) {
      expect(reply.reason == Reason.DAY_NOT_STARTED, "its date has not started", request, reply);
      return false;
    }
    if (original != null && !original.explainsReply(request, reply)) {
      throw createFailure("its key has " + original, request, reply);
    }
    return original == null;
  }

  /** Returns whether the key is new, and the index has capacity for it. */
  private boolean checkUndated(LoggedRequest request, Reply reply) {
    Id id = Id.of(request);
    List<Decision> originals = undatedDecisions.get(id);
    if (originals == null) {
      originals = listDatedDecisions(id);
      boolean isAnsweredAsUsed =
          reply.originalSequence != 0
              || reply.reason == Reason.ID_CONFLICT
              || reply.reason == Reason.DAY_EXPIRED;
      if (!isAnsweredAsUsed && originals.stream().allMatch(this::mayBeExpired)) {
        boolean isFull = isUndatedIndexFull(request.type());
        expect(
            isFull == (reply.reason == Reason.DAY_REQUIRED)
                || reply.reason == Reason.ORDER_DAY_REQUIRED,
            "the index has " + undatedDecisions.size() + " of " + undatedIdLimit + " IDs",
            request,
            reply);
        return reply.reason != Reason.DAY_REQUIRED;
      }
      expect(
          reply.reason != Reason.ID_CONFLICT || !hasKeptEqual(originals, request),
          "a kept date has equal values",
          request,
          reply);
    }
    List<Decision> explanations =
        originals.stream()
            .filter(
                original ->
                    reply.reason == Reason.DAY_EXPIRED
                        ? mayBeForgotten(original) && original.request.hasEqualValues(request)
                        : original.explainsReply(request, reply))
            .toList();
    if (explanations.isEmpty()) {
      throw createFailure("its ID has " + originals, request, reply);
    }
    undatedDecisions.put(id, explanations);
    return false;
  }

  private boolean isUndatedIndexFull(RecordType type) {
    boolean mayUseReserve =
        type == RecordType.CANCEL || type == RecordType.MASS_CANCEL || type.isVenueEvent();
    return undatedDecisions.size()
        >= undatedIdLimit + (mayUseReserve ? undatedIdLimit / UNDATED_RESERVE_DIVISOR : 0);
  }

  /** Returns whether the reply is a valid ORDER_DAY_REQUIRED. */
  private boolean checkOrderDayRequired(LoggedRequest request, Reply reply) {
    if (!request.type().isVenueEvent() || request.orderDay() != UNDATED) {
      return false;
    }
    Id order = new Id(request.account(), request.orderId(), /* isVenueEvent= */ false);
    if (undatedDecisions.getOrDefault(order, List.of()).stream()
        .map(decision -> decision.request)
        .anyMatch(
            original ->
                original.day() == UNDATED
                    && (original.type() == RecordType.ORDER
                        || original.type() == RecordType.REPLACE))) {
      return false;
    }
    if (reply.reason == Reason.ORDER_DAY_REQUIRED) {
      return !listDatedDecisions(order).isEmpty() || dates.mayHaveDroppedAnyDay();
    }
    expect(
        reply.reason == Reason.POSSIBLE_DUPLICATE
            || !trading.isOpen(request.account(), request.orderId(), UNDATED),
        "it omits the day of an open order",
        request,
        reply);
    return false;
  }

  /** Returns the rejection that the identity rule records for a new key, if there is one. */
  private @Nullable Reason findRejection(LoggedRequest request, Reply reply) {
    if (request.day() == UNDATED) {
      return null;
    }
    if (request.isPossibleResend()) {
      int previousDay = dates.findPreviousDay(request.day());
      for (Decision earlier : listDatedDecisions(Id.of(request))) {
        int day = earlier.request.day();
        boolean isPrevious =
            dates.mayBeExpired(previousDay)
                ? day < request.day() && reply.reason == Reason.POSSIBLE_DUPLICATE
                : day == previousDay;
        if (isPrevious && earlier.request.hasEqualValues(request)) {
          return Reason.POSSIBLE_DUPLICATE;
        }
      }
    }
    if (request.isExpired()) {
      return Reason.REQUEST_EXPIRED;
    }
    return request.type() == RecordType.ORDER
            && RequestVariants.getTimeInForce(request.variant()) != TimeInForce.GTC
            && request.day() < dates.getCurrentDay()
        ? Reason.DAY_CLOSED
        : null;
  }

  private boolean hasKeptEqual(List<Decision> decisions, LoggedRequest request) {
    return decisions.stream()
        .anyMatch(decision -> !mayBeExpired(decision) && decision.request.hasEqualValues(request));
  }

  private boolean mayBeForgotten(Decision decision) {
    return mayBeExpired(decision) || dates.mayLackDecisions(decision.request.day());
  }

  private boolean mayBeExpired(Decision decision) {
    return decision.request.day() != UNDATED && dates.mayBeExpired(decision.request.day());
  }

  private List<Decision> listDatedDecisions(Id id) {
    return datedDecisions.getOrDefault(id, List.of());
  }

  private static void expect(
      boolean condition, String contradiction, LoggedRequest request, Reply reply) {
    if (!condition) {
      throw createFailure(contradiction, request, reply);
    }
  }

  private static CheckFailure createFailure(
      String contradiction, LoggedRequest request, Reply reply) {
    return new CheckFailure(
        IdentityModel.class, request + " got " + reply + ", but " + contradiction);
  }
}
