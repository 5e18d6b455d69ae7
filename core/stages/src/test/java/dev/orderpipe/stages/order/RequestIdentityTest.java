package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDecisionQuery;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The rules for the clients of a request ID, and for undated requests. */
class RequestIdentityTest {
  private final StageChain chain = new StageChain(new StorageSettings(4, 4, 0));

  RequestIdentityTest() throws IOException {
    assertDecision(createConfigure(1), "ok");
    assertDecision(createDeposit(1, 1, "D", 100).withoutDate(), "ok");
  }

  @AfterEach
  void closeChain() {
    chain.close();
  }

  @Test
  void anotherNamedClientsUseOfAnIdIsAConflict() {
    for (LoggedRecord request :
        List.of(
            createOrder(1, 1, "A", 2, 5),
            createFill(1, 1, "F", "A", 1, 5),
            createCancel(1, 1, "C", "A"))) {
      assertDecision(request.withClient("desk-a"), "ok");
      assertDecision(request.withClient("desk-b"), "id_conflict");
      assertDecision(request.withClient("desk-a").withSession(2), "ok, duplicate");
      assertDecision(request, "ok, duplicate");
    }
    assertDecision(createDeposit(1, 1, "D", 100).withClient("desk-b"), "ok, duplicate");
    assertDecision(createDeposit(1, 1, "D", 101).withClient("desk-b"), "id_conflict");
  }

  @Test
  void repeatedCancelWithAnotherSymbolIsAConflict() {
    LoggedRecord cancel = createCancel(1, 1, "C", "A");
    assertDecision(createOrder(1, 1, "A", 2, 5), "ok");
    assertDecision(cancel.withClient("desk-a").withCondition("BRK.B", Side.BUY), "ok");
    assertDecision(cancel.withClient("desk-a").withCondition("MSFT", Side.BUY), "id_conflict");
    assertDecision(cancel.withClient("desk-a").withCondition("BRK.B", Side.BUY), "ok, duplicate");
    assertDecision(cancel.withClient("desk-a"), "ok, duplicate");
    assertDecision(cancel, "ok, duplicate");
  }

  @Test
  void anotherTypeWithEqualFieldsIsAConflict() {
    assertDecision(createDeposit(1, 1, "D", 100).withType(RecordType.WITHDRAWAL), "id_conflict");
    assertDecision(createDeposit(1, 1, "W", 1).withType(RecordType.WITHDRAWAL), "ok");
    assertDecision(createDeposit(1, 1, "W", 1).withType(RecordType.SETTLEMENT), "id_conflict");
  }

  @Test
  void undatedRepeatOfThePreviousDayExecutesNothing() throws IOException {
    assertDecision(createOrder(1, 1, "A", 1, 5), "ok");
    assertDecision(createCancel(1, 1, "C", "A"), "ok");
    assertDecision(createEndOfDay(1), "ok");
    chain.reloadFromSnapshots();
    for (int assumedDay = 1; assumedDay <= 2; assumedDay++) {
      assertDecision(createDeposit(assumedDay, 1, "D", 100).withoutDate(), "ambiguous_day");
      assertDecision(createOrder(assumedDay, 1, "A", 1, 5).withoutDate(), "ambiguous_day");
    }
    assertDecision(createOrder(2, 1, "A", 1, 5), "ok");
    assertDecision(createOrder(2, 1, "A", 1, 5).withoutDate(), "ok, duplicate");
    assertDecision(createCancel(2, 1, "C", "A").withoutDate(), "ambiguous_day");
    assertThat(chain.queryAccount(1)).containsExactly(100L, 5L, 0L, 1L);
    assertDecision(createDeposit(2, 1, "D", 7).withoutDate(), "ok");
  }

  @Test
  void undatedRequestThatMissedTheCloseCanBeSentAgain() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createDeposit(1, 1, "E", 1).withoutDate(), "day_closed");
    assertDecision(createDeposit(1, 1, "E", 1), "day_closed, duplicate");
    assertDecision(createDeposit(2, 1, "E", 1).withoutDate(), "ok");
    assertDecision(createDeposit(1, 1, "E", 1).withoutDate(), "ok, duplicate");
    assertDecision(createDeposit(1, 1, "D", 7).withoutDate(), "id_conflict");
    assertDecision(createDeposit(2, 1, "D", 7).withoutDate(), "ok");
  }

  @Test
  void undatedQuerySearchesBothDaysWhateverDayItsGatewayAssumes() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createOrder(2, 1, "A", 1, 101), "insufficient_funds");
    assertDecision(createDecisionQuery(1, 1, "A").withoutDate(), "insufficient_funds, duplicate");
    assertDecision(createDecisionQuery(2, 1, "D").withoutDate(), "ok, duplicate");
    assertDecision(createDecisionQuery(2, 1, "D"), "not_found");
  }

  private void assertDecision(LoggedRecord record, String expected) {
    assertThat(chain.decideRecord(record)).isEqualTo(expected);
  }
}
