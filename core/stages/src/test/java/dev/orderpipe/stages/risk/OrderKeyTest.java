package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.NewDepositEncoder;
import dev.orderpipe.protocol.record.NewOrderEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.SingleRecordBatch;
import dev.orderpipe.storage.FileStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderKeyTest {
  private final Simulation simulation = new Simulation(1);
  private final StateMachine machine =
      RiskStateMachine.load(
              simulation.createProcess("risk"), new FileStore(simulation.createDisk()), List.of())
          .machine();
  private long sequence;

  OrderKeyTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(longs = {0, -1, 42})
  void ordersThatShareTheHighPartOfTheirKeysStayApart(long keyHigh) {
    applyRecord(RecordType.CONFIGURE, LoggedRecord.createConfigure(1).body());
    Buffer deposit = new Buffer(NewDepositEncoder.BLOCK_LENGTH);
    new NewDepositEncoder().wrap(deposit, 0).account(1).amount(10);
    applyRecord(RecordType.NEW_DEPOSIT, deposit);

    assertThat(applyOrder(keyHigh, 1)).isEqualTo(Reason.OK);
    assertThat(applyOrder(keyHigh, 2)).isEqualTo(Reason.OK);
    assertThat(applyCancel(keyHigh, 3)).isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(applyCancel(keyHigh, 1)).isEqualTo(Reason.OK);
    assertThat(applyCancel(keyHigh, 1)).isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(applyCancel(keyHigh, 2)).isEqualTo(Reason.OK);
  }

  private Reason applyOrder(long keyHigh, int keyLow) {
    // The instrument takes 7 bytes, and quantity and price one each.
    Buffer body = encodeKey(keyHigh, keyLow, 9);
    body.putShort(body.capacity() - Short.BYTES, (short) 0x0101);
    return applyRecord(RecordType.NEW_ORDER, body);
  }

  private Reason applyCancel(long keyHigh, int keyLow) {
    return applyRecord(RecordType.NEW_CANCEL, encodeKey(keyHigh, keyLow, 0));
  }

  private static Buffer encodeKey(long keyHigh, int keyLow, int extraBytes) {
    Buffer body = new Buffer(NewOrderEncoder.BLOCK_LENGTH + extraBytes);
    new NewOrderEncoder().wrap(body, 0).account(1).keyHigh(keyHigh).keyLow(keyLow);
    return body;
  }

  private Reason applyRecord(RecordType type, Buffer body) {
    BatchReader output =
        new SingleRecordBatch(++sequence, 1, 0, 0, type.getCode(), body).applyTo(machine);
    return Reason.fromCode(
        (byte)
            (output.getBuffer().getByte(output.getBodyOffset())
                & ~BatchWriter.ORDER_DECISION_FLAG));
  }
}
