package dev.orderpipe.gateway.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Holds submissions until a test answers them. */
final class FakePipeline implements Pipeline {
  record Call(int tradingDay, long account, RecordType type, String recordText, Listener listener) {
    boolean isQuery() {
      return type.name().endsWith("_QUERY");
    }

    boolean isExpired() {
      return new RequestReader().wrap(new Buffer(recordText.getBytes(ISO_8859_1)), 0).isExpired();
    }

    boolean isStatusQuery() {
      return type == RecordType.ORDER_STATUS_QUERY;
    }
  }

  final Queue<Call> calls = new ArrayDeque<>();

  final List<GatewayRejection> rejections = new ArrayList<>();
  TradingCalendar calendar = TradingCalendar.createUtc(FixFixture.TODAY, FixFixture.TODAY);
  Reason refusal;
  boolean backlogged;
  int partitionCount = 1;
  long historyId = 0xab;

  /** A partition to which the test submits nothing, or -1. */
  int unavailablePartition = -1;

  /** Answers the oldest submission, which must have {@code expectedDay}, or 0 if undated. */
  void answerCall(int expectedDay, Reason reason, boolean isDuplicate) {
    Call call = calls.remove();
    assertThat(call.tradingDay).as("the submitted day").isEqualTo(expectedDay);
    call.listener.onResult(Result.create(reason, 0, expectedDay, 7, isDuplicate));
  }

  /** Decides the oldest submission for the first time, at {@code sequence}. */
  void answerAt(long sequence, Reason reason, boolean wasOrderUnchanged) {
    Result result = Result.create(reason, 0, calls.element().tradingDay, sequence, false);
    LibraryInternals.setOrderUnchanged(result, wasOrderUnchanged);
    calls.remove().listener.onResult(result);
  }

  /** Accepts the oldest submission, which must be of the current day. */
  void acceptCall() {
    answerCall(FixFixture.TODAY, Reason.OK, /* isDuplicate= */ false);
  }

  /** Like {@link #answerCall}, for a submission that must be a query. */
  void answerQuery(int expectedDay, Reason reason, boolean isDuplicate) {
    assertThat(calls.element().isQuery()).as("whether the submission is a query").isTrue();
    answerCall(expectedDay, reason, isDuplicate);
  }

  /** Answers the oldest submission with an order of the current day. A closed one has no totals. */
  void answerStatusQuery(OrderStatus status, Reason decision) {
    long filledQuantity = status == OrderStatus.CLOSED ? Result.NOT_STORED : 0;
    answerStatusQuery(
        new OrderState(status, 5, FixFixture.TODAY, decision, null, null, 0, 0, filledQuantity, 0));
  }

  /** Accepts the oldest submission, a cancel or a replace, whose reply describes {@code order}. */
  void acceptChange(Reason reason, OrderState order) {
    Result result = Result.create(reason, 0, FixFixture.TODAY, 7, false);
    LibraryInternals.setChangedOrder(result, order);
    calls.remove().listener.onResult(result);
  }

  void answerStatusQuery(OrderState order) {
    assertThat(calls.element().isStatusQuery()).as("whether it is a status query").isTrue();
    Result result = Result.create(Reason.OK, 0, calls.element().tradingDay, 8, false);
    LibraryInternals.setOrderState(result, order);
    calls.remove().listener.onResult(result);
  }

  @Override
  public Reason submitRequest(Request request, Listener listener) {
    if (refusal == null) {
      calls.add(
          new Call(
              LibraryInternals.getTradingDay(request),
              LibraryInternals.getAccount(request),
              LibraryInternals.getType(request),
              new String(LibraryInternals.copyRecord(request), ISO_8859_1),
              listener));
    }
    return refusal;
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    rejections.add(rejection);
  }

  @Override
  public boolean isBacklogged() {
    return backlogged;
  }

  @Override
  public boolean isAvailable(int partition) {
    return partition != unavailablePartition && refusal != Reason.UNAVAILABLE;
  }

  @Override
  public long getHistoryId(Result result) {
    return historyId;
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
    return historyId;
  }

  @Override
  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public int getPartition(long account) {

    return Math.floorMod(account, partitionCount);
  }

  @Override
  public TradingCalendar getCalendar(int partition) {
    return calendar;
  }
}
