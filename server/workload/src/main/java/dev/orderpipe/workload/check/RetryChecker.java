package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestType;
import dev.orderpipe.workload.check.ExpiredAttempts.Content;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.LongArrayList;

/**
 * Checks that each request ID gets one decision, which every retry returns. It stores the decisions
 * of repeatable IDs only, about 9 bytes per 100 requests. A retry through another gateway may be
 * applied before its original, so whichever was applied first counts as the original.
 */
final class RetryChecker {
  private record MissedClose(Content content, int day) {}

  private static final Set<RequestType> MONEY_TYPES =
      EnumSet.of(
          RequestType.DEPOSIT, RequestType.WITHDRAWAL, RequestType.FILL, RequestType.SETTLEMENT);

  private static final long MAX_ARCHIVED_ORDERS = 4_194_304;

  private final IdentityTable identities;

  // By identity. The sequence number is 0 until a decision is known.
  private long[] sequences;
  private byte[] reasonCodes;
  private final BitSet decidedAsAltered;

  /** IDs for which an answer without the duplicate flag arrived. */
  private final BitSet answeredAsNew;

  /** IDs with an attempt whose outcome was unknown, and which may be the original. */
  private final BitSet possiblyApplied;

  /** IDs for which an unanswered attempt may have been recorded, but only as DAY_CLOSED. */
  private final BitSet possiblyDayClosed = new BitSet();

  /** Undated identities whose caller got ID_CONFLICT, which no later day may execute. */
  private final BitSet rejectedAsConflict = new BitSet();

  /**
   * Those, and the conflicts that were reported as DAY_CHANGED, but may have preceded the close.
   */
  private final BitSet possiblyRecordedAsConflict = new BitSet();

  private final ExpiredAttempts expiredAttempts = new ExpiredAttempts();

  /** By identity: the undated requests that got DAY_CLOSED. */
  private final Map<Integer, MissedClose> missedCloses = new HashMap<>();

  /** Pairs of request number and day, of the undated first attempts that got DAY_EXPIRED. */
  private final LongArrayList expiries = new LongArrayList();

  RetryChecker(int repeatableCount) {
    identities = new IdentityTable(repeatableCount);
    sequences = new long[repeatableCount];
    reasonCodes = new byte[repeatableCount];
    decidedAsAltered = new BitSet(repeatableCount);
    answeredAsNew = new BitSet(repeatableCount);
    possiblyApplied = new BitSet(repeatableCount);
  }

  void recordUnknownAttempt(GeneratedRequest request, int day) {
    int index = addIdentity(request, day);
    if (index >= 0) {
      possiblyApplied.set(index);
    }
  }

  void recordPossibleDayClosed(GeneratedRequest request, int day) {
    int index = addIdentity(request, day);
    if (index >= 0) {
      possiblyDayClosed.set(index);
    }
  }

  /** Takes a DAY_EXPIRED, which an undated first attempt gets only for repeating that day's. */
  void recordExpiry(GeneratedRequest request, Answer answer) {
    if (request.getRepeatableIndex() < 0) {
      if (!answer.isResubmitted()) {
        throw createViolation(request, answer, "its ID was sent only once");
      }
    } else if (request.isUndated() && answer.isResubmitted()) {
      expiredAttempts.addAttempt(getContent(request), answer.getTradingDay());
    } else if (request.isUndated()) {
      expiries.addLong(request.getNumber());
      expiries.addLong(answer.getTradingDay());
    }
  }

  /** Checks a decision that the cluster records, and returns whether it is its identity's first. */
  boolean recordDecision(GeneratedRequest request, Answer answer) {
    int index = addIdentity(request, answer.getTradingDay());
    if (index < 0) {
      if (answer.isDuplicate() && !answer.isResubmitted()) {
        throw createViolation(request, answer, "its ID was sent only once");
      }
      return true;
    }
    if (request.isUndated() && answer.getReason() == Reason.DAY_CLOSED) {
      missedCloses.put(index, new MissedClose(getContent(request), answer.getTradingDay()));
    }
    if (!answer.isDuplicate()) {
      if (answeredAsNew.get(index)) {
        throw createViolation(request, answer, "its ID was already answered as new");
      }
      answeredAsNew.set(index);
    }
    if (sequences[index] != 0) {
      checkRepetition(index, request, answer);
      return false;
    }
    sequences[index] = answer.getSequence();
    reasonCodes[index] = answer.getReason().code();
    decidedAsAltered.set(index, request.isAltered());
    return true;
  }

  /** Checks an answer against the earlier uses of its ID, which must all have been recorded. */
  void checkEarlierUses(GeneratedRequest request, Answer answer) {
    int day = answer.getTradingDay();
    if (answer.getReason() == Reason.ID_CONFLICT) {
      if (answer.isDuplicate() || !mayPrecede(request, day, !request.isAltered(), answer)) {
        throw createViolation(request, answer, "no earlier request used its ID with other fields");
      }
      if (request.isUndated()) {
        checkUndatedConflict(request, answer);
      }
    } else if (answer.getReason() == Reason.AMBIGUOUS_DAY) {
      if (!request.isUndated()
          || !(mayPrecede(request, day, request.isAltered(), answer)
              || hasIdentity(possiblyRecordedAsConflict, request, day))
          || hasMissedClose(request, day)) {
        throw createViolation(request, answer, "it was not executed on the previous day");
      }
    } else if (request.isUndated() && request.getRepeatableIndex() >= 0) {
      checkUndatedDecision(request, answer);
    }
  }

  boolean hasDecision(GeneratedRequest request, int day) {
    return identities.findIdentities(request, day).anyMatch(index -> sequences[index] != 0);
  }

  /** Returns whether a transmitted request with this ID was, or may have been, decided. */
  boolean mayBeApplied(GeneratedRequest request) {
    return identities
        .findIdentitiesOfAllDays(request)
        .anyMatch(index -> sequences[index] != 0 || possiblyApplied.get(index));
  }

  /** At the end of a history, checks that a transmitted attempt accounts for every decision. */
  void checkEveryDuplicateHasOriginal() {
    for (int index = 0; index < sequences.length; index++) {
      if (sequences[index] != 0 && !answeredAsNew.get(index) && !mayHaveUnansweredOriginal(index)) {
        throw new PromiseViolationException(
            Kind.REFUSED_BUT_APPLIED,
            "every transmitted attempt with sequence=" + sequences[index] + " is a duplicate");
      }
    }
  }

  /** At the end of a history, checks that the day of each undated expiry may have executed it. */
  void checkEveryExpiryHasOriginal(GeneratedRequest request) {
    for (int i = 0; i < expiries.size(); i += 2) {
      int day = (int) expiries.getLong(i + 1);
      request.moveTo(expiries.getLong(i));
      if (identities.findIdentities(request, day).noneMatch(this::mayBeExecuted)) {
        throw new PromiseViolationException(
            Kind.INCONSISTENT_RETRY,
            request + " got day_expired, but was not executed on trading day " + day);
      }
    }
  }

  private boolean mayBeExecuted(int index) {
    return sequences[index] == 0
        ? possiblyApplied.get(index)
        : reasonCodes[index] != Reason.DAY_CLOSED.code();
  }

  private boolean mayHaveUnansweredOriginal(int index) {
    MissedClose missedClose = missedCloses.get(index);
    return possiblyApplied.get(index)
        || (missedClose != null
            && (possiblyDayClosed.get(index)
                || expiredAttempts.tryAssignDay(missedClose.content(), missedClose.day())));
  }

  private int addIdentity(GeneratedRequest request, int day) {
    int index = identities.addIdentity(request, day);
    if (index >= sequences.length) {
      sequences = Arrays.copyOf(sequences, 2 * index);
      reasonCodes = Arrays.copyOf(reasonCodes, 2 * index);
    }
    return index;
  }

  private void checkUndatedConflict(GeneratedRequest request, Answer answer) {
    int day = answer.getTradingDay();
    int index = addIdentity(request, day);
    possiblyRecordedAsConflict.set(index);
    if (!answer.isDayChange()) {
      rejectedAsConflict.set(index);
      if (isDecidedBefore(request, day - 1, request.isAltered(), answer)
          && !hasMissedClose(request, day - 1)) {
        throw createViolation(
            request, answer, "it is undated, and was executed on the previous day");
      }
    }
  }

  private boolean hasIdentity(BitSet indexes, GeneratedRequest request, int day) {
    int index = identities.findIdentity(request, day, request.isAltered());
    return index >= 0 && indexes.get(index);
  }

  private void checkUndatedDecision(GeneratedRequest request, Answer answer) {
    int day = answer.getTradingDay();
    boolean altered = request.isAltered();
    if (isDecidedBefore(request, day, !altered, answer)) {
      throw createViolation(request, answer, "its ID was also decided with other fields");
    } else if (!answer.isResubmitted()
        && !answer.isDuplicate()
        && isDecidedBefore(request, day - 1, altered, answer)
        && !hasMissedClose(request, day - 1)) {
      throw createViolation(request, answer, "it is undated, and was executed on the previous day");
    } else if (answer.getReason() != Reason.DAY_CLOSED) {
      checkIsNoConflict(request, day - 1, answer);
      checkEarlierDays(request, answer);
    }
  }

  private void checkEarlierDays(GeneratedRequest request, Answer answer) {
    boolean movesMoney = MONEY_TYPES.contains(request.getType());
    if (!movesMoney && answer.getSequence() > MAX_ARCHIVED_ORDERS) {
      return;
    }
    for (int day = 1; day < answer.getTradingDay() - 1; day++) {
      checkIsNoConflict(request, day, answer);
      int equalIndex = identities.findIdentity(request, day, request.isAltered());
      if (identities
          .findIdentities(request, day)
          .filter(index -> movesMoney || index == equalIndex)
          .anyMatch(index -> sequences[index] != 0 && mayBeExecuted(index))) {
        throw createViolation(request, answer, "it is undated, and was executed on day " + day);
      }
    }
  }

  private void checkIsNoConflict(GeneratedRequest request, int day, Answer answer) {
    if (hasIdentity(rejectedAsConflict, request, day)) {
      throw createViolation(request, answer, "it is undated, and got id_conflict on day " + day);
    }
  }

  private boolean hasMissedClose(GeneratedRequest request, int day) {
    return reasonCodes[identities.findIdentity(request, day, request.isAltered())]
        == Reason.DAY_CLOSED.code();
  }

  private boolean mayPrecede(GeneratedRequest request, int day, boolean altered, Answer answer) {
    int index = identities.findIdentity(request, day, altered);
    if (index >= 0 && sequences[index] != 0) {
      return isDecidedBefore(request, day, altered, answer);
    }
    if (index >= 0 && possiblyApplied.get(index)) {
      return true;
    }
    return answer.getReason() == Reason.ID_CONFLICT
        && ((index >= 0 && possiblyDayClosed.get(index))
            || expiredAttempts.tryAssignDay(
                new Content(request.getRepeatableIndex(), altered), day));
  }

  private static Content getContent(GeneratedRequest request) {
    return new Content(request.getRepeatableIndex(), request.isAltered());
  }

  private boolean isDecidedBefore(
      GeneratedRequest request, int day, boolean altered, Answer answer) {
    int index = identities.findIdentity(request, day, altered);
    return index >= 0
        && sequences[index] != 0
        && sequences[index] < answer.getSequence()
        && decidedAsAltered.get(index) == altered;
  }

  private void checkRepetition(int index, GeneratedRequest request, Answer answer) {
    if (decidedAsAltered.get(index) != request.isAltered()) {
      throw createViolation(request, answer, "its ID was also decided with other fields");
    }
    if (sequences[index] != answer.getSequence()
        || reasonCodes[index] != answer.getReason().code()) {
      throw createViolation(
          request,
          answer,
          "its ID also got reason code " + reasonCodes[index] + " at sequence=" + sequences[index]);
    }
  }

  private static PromiseViolationException createViolation(
      GeneratedRequest request, Answer answer, String contradiction) {
    return new PromiseViolationException(
        Kind.INCONSISTENT_RETRY, request + " got " + answer + ", but " + contradiction);
  }
}
