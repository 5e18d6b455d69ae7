package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.History;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.RequestSource;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Sends each row once, at its time. Request numbers count the rows in the order of sending. */
final class ReplaySender implements RequestSource {
  private final SpooledRow row = new SpooledRow();
  private final Request request = new Request();
  private final Answer answer = new Answer();
  private final SpoolReader rows;
  private final History history;
  private final ReplaySettings settings;
  private final GatewayGroup gateways;
  private final long startNs;
  private final boolean maySend;
  private long nextDeadlineNs;
  private long nextNumber;
  private long answeredCount;

  ReplaySender(
      SpoolReader rows,
      History history,
      ReplaySettings settings,
      GatewayGroup gateways,
      long startNs,
      boolean maySend) {
    this.rows = rows;
    this.history = history;
    this.settings = settings;
    this.gateways = gateways;
    this.startNs = startNs;
    this.maySend = maySend;
    readNextRow();
  }

  @Override
  public boolean submitDueRequests(long nowNs) {
    long limit = nextNumber + MAX_REQUESTS_PER_CALL;
    for (long end =
            history.reserveNumbers(Math.min(limit, answeredCount + settings.getMaxPendingRows()));
        nextNumber < end && nextDeadlineNs <= nowNs;
        nextNumber++) {
      Gateway gateway =
          gateways.getGateway(settings.asOperator() ? Principals.OPERATOR : row.gatewayId);
      Reason refusal =
          maySend ? gateway.submit(row.toRequest(request), nextNumber) : Reason.UNAVAILABLE;
      if (refusal == Reason.OVERLOADED && !settings.refusesOverload()) {
        // The row waits until the gateway's queue drains, or its partition becomes unavailable.
        return false;
      }
      if (refusal != null) {
        answer
            .setRefusal(refusal)
            .setPartition(gateway.getPartition(row.toRequest(request).getAccount()));
        recordAnswer(nextNumber, nowNs);
      }
      readNextRow();
    }
    return nextNumber == limit;
  }

  @Override
  public void onResult(long number, Result result, long nowNs) {
    answer.setResult(
        result.getReason(), result.getSequence(), result.isDuplicate(), /* resubmitted= */ false);
    answer.setPartition(result.getPartition());
    recordAnswer(number, nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return nextDeadlineNs;
  }

  @Override
  public boolean isFinished() {
    return answeredCount == history.getRequestCount();
  }

  private void recordAnswer(long number, long nowNs) {
    history.recordAnswer(number, answer.setTimeNs(nowNs - startNs));
    answeredCount++;
  }

  private void readNextRow() {
    nextDeadlineNs = Long.MAX_VALUE;
    if (rows.hasNext()) {
      try {
        row.readFrom(rows);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      nextDeadlineNs = startNs + row.timeMicros * 1000;
    }
  }
}
