package dev.orderpipe.simulator.check;

import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.StageOutputs;
import org.agrona.collections.LongArrayList;

/**
 * Checks that the feed delivers the committed log, with the decisions that correct reply replicas
 * computed, and only after a majority of every stage has applied them.
 */
public final class FeedChecker {
  /** By sequence number - 1: the original's sequence number or 0, followed by the reason's byte. */
  private final LongArrayList decisions = new LongArrayList();

  private final LogChecker log;
  private final ConfirmationChecker confirmation;
  private final RequestChecker requests;

  FeedChecker(LogChecker log, ConfirmationChecker confirmation, RequestChecker requests) {
    this.requests = requests;
    this.log = log;
    this.confirmation = confirmation;
  }

  /** Checks the current record of {@code entry}, which must have {@code expectedSequence}. */
  public void checkRecord(DecidedEntry entry, long expectedSequence) {
    long sequence = entry.getRecord().getSequence();
    if (sequence != expectedSequence) {
      throw createFailure("sequence " + sequence + " instead of " + expectedSequence);
    }
    if (sequence == entry.getFirstSequence()
        && !(entry.getDigest() == log.getDigest(entry.getIndex())
            && entry.isSuccessorOf(log.getDigest(entry.getIndex() - 1)))) {
      throw createFailure("another entry " + entry.getIndex() + " than was committed");
    }
    if (sequence == entry.getLastSequence()) {
      confirmation.checkAnswer(sequence);
    }
    if (decisions.getLong((int) sequence - 1)
        != packDecision(entry.getReasonCode(), entry.getOriginalSequence())) {
      throw createFailure("a wrong decision at sequence " + sequence);
    }
  }

  /** Takes the output of a reply replica whose state is not tainted. */
  void recordReplies(BatchReader replies) {
    while (replies.next()) {
      if (replies.getSequence() == decisions.size() + 1) {
        byte reason = StageOutputs.getReplyReason(replies);
        long originalSequence = StageOutputs.getOriginalSequence(replies);
        decisions.addLong(packDecision(reason, originalSequence));
        requests.checkReply(replies.getSequence(), reason, originalSequence);
      }
    }
  }

  private static long packDecision(byte reasonCode, long originalSequence) {
    return (originalSequence << Byte.SIZE) + reasonCode;
  }

  private static CheckFailure createFailure(String detail) {
    return new CheckFailure(FeedChecker.class, "the feed delivered " + detail);
  }
}
