package dev.orderpipe.stages.reply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredDecisionsTest {
  @Test
  void decisionOfFormat2HasNoKnownType() {
    byte format2 = Reason.OK.code();
    byte order = StoredDecisions.encodeDecision((byte) (format2 | BatchWriter.ORDER_DECISION_FLAG));
    byte retryOfOrder = StoredDecisions.encodeOtherRecord(order);
    List<Byte> stored =
        List.of(format2, order, retryOfOrder, StoredDecisions.encodeDecision(format2));

    assertThat(stored).map(StoredDecisions::getReasonCode).containsOnly(Reason.OK.code());
    assertThat(stored).map(StoredDecisions::isOrder).containsExactly(false, true, false, false);
    assertThat(stored).map(StoredDecisions::mayBeOrder).containsExactly(true, true, false, false);
  }
}
