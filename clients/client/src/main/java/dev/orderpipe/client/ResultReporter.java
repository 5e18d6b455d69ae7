package dev.orderpipe.client;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.reply.ReplyRunReader;
import java.util.Objects;

/** Passes one partition's results to the caller. */
final class ResultReporter {
  private final Result result = new Result();
  private final ReplyDetails details = new ReplyDetails();
  private final int partition;
  private final RequestRouter router;
  private final DecisionJournal journal;

  /** The offset in its batch of the record after that of the last reply. */
  private int nextRecordOffset;

  ResultReporter(int partition, RequestRouter router, DecisionJournal journal) {
    this.journal = journal;
    this.partition = partition;
    this.router = router;
  }

  /**
   * Reports an outcome that the gateway determined itself, for the requests from {@code
   * firstIndex}.
   */
  void reportFailures(RequestBatch batch, int firstIndex, Reason reason) {
    for (int index = firstIndex; index < batch.size(); index++) {
      reportFailure(batch, index, reason);
    }
  }

  void reportFailure(RequestBatch batch, int index, Reason reason) {
    router.reportResult(
        partition, batch, index, result.reset(reason, partition, getTradingDay(batch, index)));
  }

  /** Reports the confirmed reply that {@code reply} is on, for the request at {@code index}. */
  void reportReply(RequestBatch batch, int index, ReplyRunReader reply) {
    Reason reason =
        Objects.requireNonNull(
            Reason.fromCode(reply.getReasonCode()),
            "the cluster sent a reason code that this library version does not know");
    int recordOffset = index == 0 ? 0 : nextRecordOffset;
    nextRecordOffset = recordOffset + BatchLayout.getRecordLength(batch.getRecords(), recordOffset);
    if (reason == Reason.WRONG_PARTITION) {
      if (!router.redirectRequest(partition, batch, index, recordOffset)) {
        reportFailure(batch, index, Reason.UNAVAILABLE);
      }
      return;
    }
    int loggingPartition =
        reason.hasSequence()
            ? router.getMap().getLoggingPartition(partition, reply.getDecisionSequence())
            : partition;
    result.reset(reason, loggingPartition, getTradingDay(batch, index));
    if (reason.hasSequence()) {
      journal.addDecision(reply.getDecisionSequence(), reason, batch.getRecords(), recordOffset);
      result.setDecision(reply.getDecisionSequence(), reply.isDuplicate());
    }
    if (reply.hasDetail()) {
      details.readDetail(reply.getBuffer(), reply.getDetailOffset(), result);
    }
    router.reportResult(partition, batch, index, result);
  }

  private static int getTradingDay(RequestBatch batch, int index) {
    int day = batch.getTradingDay(index);
    return day == RequestBatch.BROADCAST_DAY ? Request.UNDATED : day;
  }
}
