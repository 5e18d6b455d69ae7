package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Checks that each request ID gets one decision, which every retry returns. It stores the decisions
 * of repeatable IDs only, about 9 bytes per 100 requests. A retry through another gateway may be
 * applied before its original, so whichever was applied first counts as the original.
 */
final class RetryChecker {
  private final IdentityTable identities;

  // By identity. The sequence number is 0 until a decision is known.
  private long[] sequences;
  private byte[] reasonCodes;
  private final BitSet decidedAsAltered;

  /** IDs for which an answer without the duplicate flag arrived. */
  private final BitSet answeredAsNew;

  /** IDs with an attempt whose outcome was unknown, and which may be the original. */
  private final BitSet possiblyApplied;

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

  /** Checks a decision that the cluster records, and returns whether it is its identity's first. */
  boolean recordDecision(GeneratedRequest request, Answer answer) {
    int index = addIdentity(request, answer.getTradingDay());
    if (index < 0) {
      if (answer.isDuplicate() && !answer.isResubmitted()) {
        throw createViolation(request, answer, "its ID was sent only once");
      }
      return true;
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
      // The gateway's day may be behind the one in which an undated request found its ID.
      if (answer.isDuplicate()
          || identities
              .findIdentities(request, day)
              .noneMatch(index -> mayPrecede(index, !request.isAltered(), answer))) {
        throw createViolation(request, answer, "no earlier request used its ID with other fields");
      }
    } else if (answer.getReason() == Reason.AMBIGUOUS_DAY) {
      int index = identities.findIdentity(request, day);
      if (!request.isUndated()
          || index < 0
          || !mayPrecede(index, request.isAltered(), answer)
          || reasonCodes[index] == Reason.DAY_CLOSED.code()) {
        throw createViolation(request, answer, "it was not executed on the previous day");
      }
    } else if (request.isUndated()
        && !answer.isResubmitted()
        && !answer.isDuplicate()
        && answer.getReason() != Reason.DAY_CLOSED) {
      int index = identities.findIdentity(request, day - 1);
      if (index >= 0
          && sequences[index] != 0
          && mayPrecede(index, request.isAltered(), answer)
          && reasonCodes[index] != Reason.DAY_CLOSED.code()) {
        throw createViolation(
            request, answer, "it is undated, and was executed on the previous day");
      }
    }
  }

  boolean hasDecision(GeneratedRequest request, int day) {
    int index = identities.findIdentity(request, day);
    return index >= 0 && sequences[index] != 0;
  }

  /** Returns whether a transmitted request with this ID was, or may have been, decided. */
  boolean mayBeApplied(GeneratedRequest request) {
    return identities
        .findIdentities(request, 0)
        .anyMatch(index -> sequences[index] != 0 || possiblyApplied.get(index));
  }

  /** At the end of a history, checks that a transmitted attempt accounts for every decision. */
  void checkEveryDuplicateHasOriginal() {
    for (int index = 0; index < sequences.length; index++) {
      if (sequences[index] != 0 && !answeredAsNew.get(index) && !possiblyApplied.get(index)) {
        throw new PromiseViolationException(
            Kind.REFUSED_BUT_APPLIED,
            "every transmitted attempt with sequence=" + sequences[index] + " is a duplicate");
      }
    }
  }

  private int addIdentity(GeneratedRequest request, int day) {
    int index = identities.addIdentity(request, day);
    if (index >= sequences.length) {
      sequences = Arrays.copyOf(sequences, 2 * index);
      reasonCodes = Arrays.copyOf(reasonCodes, 2 * index);
    }
    return index;
  }

  private boolean mayPrecede(int index, boolean altered, Answer answer) {
    return sequences[index] == 0
        ? possiblyApplied.get(index)
        : sequences[index] < answer.getSequence() && decidedAsAltered.get(index) == altered;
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
