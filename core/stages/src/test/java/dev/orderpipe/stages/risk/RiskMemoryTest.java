package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.RiskStateMachine.MAX_BYTES_PER_OPEN_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.stages.StageHost;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Measures the memory of a real risk stage in its worst case against the memory budget. */
class RiskMemoryTest {
  /** About the least that a replica is given. */
  private static final int MAX_OPEN_ORDERS = 300_000;

  private static final int BATCH_SIZE = 500;

  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final Buffer symbol = new Buffer(2 * Long.BYTES);
  private final StageHost host;
  private @Nullable StateMachine machine;
  private long sequence;

  RiskMemoryTest() throws IOException {
    host =
        new StageHost(
            (environment, store, files) ->
                machine = RiskStateMachine.load(environment, store, files).machine());
  }

  @Test
  void fullTablesWhoseRowsAllChangeDuringASnapshotFitTheBudget() throws Exception {
    beginBatch();
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partitionCount(1)
        .accountCount(1)
        .maxOpenOrders(MAX_OPEN_ORDERS);
    batch.endRecord(RecordType.CONFIGURE);
    sequence++;
    applyRequest(RecordType.NEW_DEPOSIT, 0, Long.MAX_VALUE);
    for (int round = 0; round < 3; round++) {
      if (round == 2) {
        host.getDisk().setStalled(true);
        machine.writeSnapshot(_ -> {}, _ -> {});
      }
      applyRequest(RecordType.NEW_MASS_CANCEL, 0, 0);
      for (int i = 0; i < MAX_OPEN_ORDERS; i++) {
        applyRequest(RecordType.NEW_ORDER, (long) round * MAX_OPEN_ORDERS + i, 1);
        applyRequest(RecordType.NEW_FILL, (long) round * MAX_OPEN_ORDERS + i, 1);
      }
    }

    long budgetBytes = (long) MAX_OPEN_ORDERS * MAX_BYTES_PER_OPEN_ORDER;
    assertThat(host.getMetric("risk_open_orders")).isGreaterThan(MAX_OPEN_ORDERS - BATCH_SIZE);
    assertThat(((RiskStateMachine) machine).computeResidentBytes())
        .isBetween(budgetBytes * 3 / 4, budgetBytes + RiskStateMachine.MAX_SPARE_BYTES);
  }

  /** An order is for two shares, of which a fill takes one. Its symbol is long, and often new. */
  private void applyRequest(RecordType type, long orderNumber, long priceOrAmount)
      throws IOException {
    symbol.putLong(0, 0x4141_4141_4141_4141L);
    symbol.putLong(Long.BYTES, Long.expand(orderNumber % 30_000, 0x0f0f_0f0fL) | 0x4040_4040L);
    boolean isOrder = type == RecordType.NEW_ORDER;
    ForwardedRequest.append(
        batch,
        type,
        /* account= */ 1,
        BatchDigest.HASHER.hashLongToLong(orderNumber),
        /* keyLow= */ 0,
        /* epochDay= */ 0,
        /* isOrderDay= */ false,
        /* isPermanent= */ false,
        isOrder ? 2 : 1,
        priceOrAmount,
        /* sideCode= */ 1,
        symbol,
        0,
        isOrder ? Long.BYTES + Integer.BYTES : 0,
        /* clientHash= */ 0);
    if (++sequence % BATCH_SIZE == 0) {
      host.applyBatch(new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength()));
      host.waitUntil(() -> machine.doWork(0) == 0);
      beginBatch();
    }
  }

  private void beginBatch() {
    batch.beginBatch(sequence + 1, 0);
    batch.beginRun(1, sequence, 0);
  }
}
