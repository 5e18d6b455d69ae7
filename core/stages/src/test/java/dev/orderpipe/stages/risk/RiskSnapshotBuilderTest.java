package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.stages.StageHost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RiskSnapshotBuilderTest {
  /** Does not fit 32 bits. */
  private static final long ACCOUNT = 0x7654_3210_0000_0001L;

  private static final long BY_VALUE = 1;
  private static final long WITH_UNKNOWN_FILLS = 2;
  private static final long FILLED = 3;
  private static final long FORGOTTEN = 4;

  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final StageHost host;
  private @Nullable RiskStateMachine machine;
  private long sequence;

  RiskSnapshotBuilderTest() throws IOException {
    host =
        new StageHost(
            (environment, store, _) -> {
              // The orders exceed the limit of 1.
              RiskSnapshotBuilder builder = new RiskSnapshotBuilder(environment, store, 0, 1, 9, 1);
              builder.addAccount(ACCOUNT, 1000, 30);
              builder.addOpenOrderByValue(ACCOUNT, BY_VALUE, 0, 11, 100, 0, 0);
              builder.addOpenOrder(
                  ACCOUNT,
                  WITH_UNKNOWN_FILLS,
                  0,
                  12,
                  Side.SELL,
                  "IBM",
                  5,
                  4,
                  CancelDecisions.NOT_STORED,
                  0);
              builder.addClosedOrderTotals(FILLED, 0, 14, 3, 30, /* isFilled= */ true);
              builder.setFillTotalsIncompleteThrough(20);
              machine =
                  (RiskStateMachine)
                      RiskStateMachine.load(environment, store, builder.writeSnapshot(0)).machine();
              return machine;
            });
  }

  @Test
  void exposureIsTheSumOfTheOrdersAndTheFills() {
    assertThat(listAccounts()).containsExactly(List.of(ACCOUNT, 1000L, 150L, 30L, 2L));
  }

  @Test
  void statusReportsOnlyTheTotalsThatWereKnown() throws IOException {
    assertThat(applyRequest(RecordType.NEW_FILL, WITH_UNKNOWN_FILLS, 1, 5)).isEqualTo(Reason.OK);

    assertThat(queryOrder(WITH_UNKNOWN_FILLS)).isEqualTo("partially_filled 3 -1 IBM");
    assertThat(queryOrder(BY_VALUE)).isEqualTo("open 0 0 ");
    assertThat(queryOrder(FILLED)).isEqualTo("filled 0 3 ");
    assertThat(queryOrder(FORGOTTEN)).isEqualTo("closed 0 -1 ");
  }

  @Test
  void fillOfAnOrderByValueReleasesItsOwnValueAndClosesItOnlyAtTheRest() throws IOException {
    applyRequest(RecordType.NEW_FILL, BY_VALUE, 4, 10);
    assertThat(listAccounts()).containsExactly(List.of(ACCOUNT, 1000L, 150L, 70L, 2L));
    applyRequest(RecordType.NEW_FILL, BY_VALUE, 6, 10);
    assertThat(queryOrder(BY_VALUE)).isEqualTo("filled 0 10 ");
  }

  @Test
  void orderByValueStaysOpenAfterALargerFillAndMatchesAnySide() throws IOException {
    applyRequest(RecordType.NEW_FILL, BY_VALUE, 9, 12);
    assertThat(listAccounts()).containsExactly(List.of(ACCOUNT, 1000L, 158L, 138L, 2L));

    assertThat(applyRequest(RecordType.NEW_CANCEL, BY_VALUE, 0, 0)).isEqualTo(Reason.OK);
    assertThat(applyRequest(RecordType.NEW_CANCEL, WITH_UNKNOWN_FILLS, 0, 0))
        .isEqualTo(Reason.ORDER_MISMATCH);
  }

  private List<List<Long>> listAccounts() {
    List<List<Long>> accounts = new ArrayList<>();
    machine.forEachAccount(
        (account, _, _, balance, exposure, filledExposure, openOrderCount) ->
            accounts.add(List.of(account, balance, exposure, filledExposure, openOrderCount)));
    return accounts;
  }

  /** The request has the side buy. */
  private @Nullable Reason applyRequest(RecordType type, long key, long quantity, long price)
      throws IOException {
    beginBatch();
    ForwardedRequest.append(
        batch,
        type,
        ACCOUNT,
        key,
        0,
        0,
        false,
        false,
        quantity,
        price,
        type == RecordType.NEW_CANCEL ? 1 : 0,
        new Buffer(0),
        0,
        0,
        0);
    BatchReader output = applyBatch();
    return Reason.fromCode(output.getBuffer().getByte(output.getBodyOffset()));
  }

  /** Returns the status, the open and the filled quantity, and the symbol. */
  private String queryOrder(long key) throws IOException {
    beginBatch();
    StageOutputs.appendOrderLookup(
        batch, ACCOUNT, key, 0, 0, /* entrySequence= */ 1, 0, Reason.NOT_FOUND);
    BatchReader output = applyBatch();
    OrderStateDecoder state =
        new OrderStateDecoder()
            .wrap(output.getBuffer(), output.getBodyOffset(), OrderStateDecoder.BLOCK_LENGTH, 0);
    return "%s %d %d %s"
        .formatted(
            OrderStatus.fromCode(state.status()),
            state.openQuantity(),
            state.filledQuantity(),
            state.symbol());
  }

  private void beginBatch() {
    batch.beginBatch(++sequence, 0);
    batch.beginRun(1, 0, 0);
  }

  private BatchReader applyBatch() throws IOException {
    BatchReader output =
        host.applyBatch(new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength()));
    output.next();
    return output;
  }
}
