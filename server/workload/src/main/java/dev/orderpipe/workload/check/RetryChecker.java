package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.util.BitSet;

/**
 * Checks that each key gets one decision, which every retry returns, at any age. It stores the
 * decisions of repeatable IDs only, about 9 bytes per 100 requests. A retry through another gateway
 * may be applied before its original, so whichever was applied first counts as the original.
 */
final class RetryChecker {
  // By repeatable index. The sequence number is 0 until a decision is known.
  private final long[] sequences;
  private final byte[] reasonCodes;
  private final BitSet decidedAsAltered;

  /** IDs for which an answer without the duplicate flag arrived. */
  private final BitSet answeredAsNew;

  /** IDs with an attempt whose outcome was unknown, and which may be the original. */
  private final BitSet possiblyApplied;

  RetryChecker(int repeatableCount) {
    sequences = new long[repeatableCount];
    reasonCodes = new byte[repeatableCount];
    decidedAsAltered = new BitSet(repeatableCount);
    answeredAsNew = new BitSet(repeatableCount);
    possiblyApplied = new BitSet(repeatableCount);
  }

  void recordUnknownAttempt(GeneratedRequest request) {
    if (request.getRepeatableIndex() >= 0) {
      possiblyApplied.set(request.getRepeatableIndex());
    }
  }

  /** Checks a decision that the cluster records, and returns whether it is its key's first. */
  boolean recordDecision(GeneratedRequest request, Answer answer) {
    int index = request.getRepeatableIndex();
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

  /** Checks a rejection of one attempt. All earlier decisions must have been recorded. */
  void checkUnrecordedRejection(GeneratedRequest request, Answer answer) {
    int index = request.getRepeatableIndex();
    boolean isDecidedBefore = hasDecision(request) && sequences[index] < answer.getSequence();
    if (answer.isDuplicate()) {
      throw createViolation(request, answer, "that reason is never recorded");
    } else if (answer.getReason() != Reason.ID_CONFLICT) {
      if (isDecidedBefore) {
        throw createViolation(request, answer, "its ID has the sequence=" + sequences[index]);
      }
    } else if (!isDecidedBefore || decidedAsAltered.get(index) == request.isAltered()) {
      throw createViolation(request, answer, "no earlier request used its ID with other fields");
    }
  }

  /** Returns whether {@code request} has a repeatable ID, and its decision is known. */
  boolean hasDecision(GeneratedRequest request) {
    return request.getRepeatableIndex() >= 0 && sequences[request.getRepeatableIndex()] != 0;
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

  static PromiseViolationException createViolation(
      GeneratedRequest request, Answer answer, String contradiction) {
    return new PromiseViolationException(
        Kind.INCONSISTENT_RETRY, request + " got " + answer + ", but " + contradiction);
  }
}
