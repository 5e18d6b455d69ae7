package dev.orderpipe.workload.check;

import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.util.BitSet;

/**
 * Checks that each request ID gets one decision, which every retry returns. It stores the decisions
 * of repeatable IDs only, about 9 bytes per 100 requests. A retry through another gateway may be
 * applied before its original, so whichever was applied first counts as the original.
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
    int index = request.getRepeatableIndex();
    if (index >= 0) {
      possiblyApplied.set(index);
    }
  }

  /** Checks any decision but an ID conflict, and returns whether it is the first one of its ID. */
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

  /** Requires that every decision before the conflict's sequence number has been recorded. */
  void checkConflict(GeneratedRequest request, Answer answer) {
    int index = request.getRepeatableIndex();
    boolean hasConflictingRequest =
        hasDecision(request)
            ? sequences[index] < answer.getSequence()
                && decidedAsAltered.get(index) != request.isAltered()
            : mayBeApplied(request);
    if (!hasConflictingRequest || answer.isDuplicate()) {
      throw createViolation(request, answer, "no earlier request used its ID with other fields");
    }
  }

  boolean hasDecision(GeneratedRequest request) {
    int index = request.getRepeatableIndex();
    return index >= 0 && sequences[index] != 0;
  }

  /** Returns whether a transmitted request with this ID was, or may have been, decided. */
  boolean mayBeApplied(GeneratedRequest request) {
    int index = request.getRepeatableIndex();
    return index >= 0 && (sequences[index] != 0 || possiblyApplied.get(index));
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

  private static PromiseViolationException createViolation(
      GeneratedRequest request, Answer answer, String contradiction) {
    return new PromiseViolationException(
        Kind.INCONSISTENT_RETRY, request + " got " + answer + ", but " + contradiction);
  }
}
