package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDecisionQuery;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static dev.orderpipe.stages.LoggedRecord.createSessionOpened;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.DatedDecisionDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rules for the clients of a request ID, and for undated requests. */
class RequestIdentityTest {
  private final StageChain chain = new StageChain(new StorageSettings(4, 4, 0));

  RequestIdentityTest() throws IOException {
    assertDecision(createConfigure(1), "ok");
    assertDecision(createSessionOpened(RulesVersion.CURRENT), "ok");
    assertDecision(createDeposit(1, 1, "D", 100).withoutDate(), "ok");
  }

  @AfterEach
  void closeChain() {
    chain.close();
  }

  @Test
  void accountStateNamesTheDayOnWhichItWasRead() {
    assertThat(chain.queryAccountState(1).tradingDay()).isEqualTo(1);
    assertDecision(createEndOfDay(1), "ok");
    assertThat(chain.queryAccountState(1).tradingDay()).isEqualTo(2);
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
  void symbolAndSideOfACancelAreEachComparedIfBothRequestsHaveThem() {
    LoggedRecord cancel = createCancel(1, 1, "C", "A").withClient("");
    assertDecision(cancel.withCondition("IBM", Side.BUY), "unknown_order");

    assertDecision(cancel.withCondition("IBM", Side.NULL_VAL), "unknown_order, duplicate");
    assertDecision(cancel.withCondition("", Side.BUY), "unknown_order, duplicate");
    assertDecision(cancel.withCondition("IBM", Side.SELL), "id_conflict");
    assertDecision(cancel.withCondition("", Side.SELL), "id_conflict");
    assertDecision(cancel.withCondition("F", Side.NULL_VAL), "id_conflict");
    assertDecision(createCancel(1, 1, "C", "B"), "id_conflict");
  }

  /** Tags of 16 bits would let four of each pass. */
  @Test
  void noneOfManyOtherClientsAndSymbolsPassesAsARetryOfACancel() throws IOException {
    LoggedRecord cancel = createCancel(1, 1, "C", "A");
    assertDecision(cancel.withClient("desk").withCondition("IBM", Side.BUY), "unknown_order");

    for (int first = 0; first < 1 << 18; first += 64) {
      List<LoggedRecord> conflicts = new ArrayList<>();
      for (int i = first; i < first + 64; i++) {
        conflicts.add(cancel.withClient("desk" + i).withCondition("IBM", Side.BUY));
        conflicts.add(cancel.withClient("desk").withCondition("S" + i, Side.BUY));
      }
      BatchReader output = chain.getStage(Role.ORDER).applyRecords(conflicts);
      while (output.next()) {
        assertEquals(RecordType.DECISION, output.getRecordType());
      }
    }
  }

  @Test
  void clientAndSymbolAreComparedWithAnEntryInARunFile() throws IOException {
    LoggedRecord cancel = createCancel(1, 1, "C", "A");
    assertDecision(cancel.withClient("desk-a").withCondition("IBM", Side.BUY), "unknown_order");
    for (int i = 0; i < 20; i++) {
      assertDecision(createDeposit(1, 1, "D" + i, 1), "ok");
    }
    chain.reloadFromSnapshots();

    assertDecision(cancel.withClient("desk-b").withCondition("IBM", Side.BUY), "id_conflict");
    assertDecision(cancel.withClient("desk-a").withCondition("F", Side.BUY), "id_conflict");
    assertDecision(
        cancel.withClient("desk-a").withCondition("IBM", Side.BUY), "unknown_order, duplicate");
  }

  @Test
  void repeatedFillForAnOrderOfAnotherDayIsAConflict() {
    assertDecision(createEndOfDay(1), "ok");
    LoggedRecord fill = createFill(2, 1, "F", "A", 1, 5);
    LoggedRecord oldFill = createFill(2, 1, "G", "A", 1, 5);
    assertDecision(fill, "late_fill");
    assertDecision(oldFill.withOrderDay(1), "late_fill");

    assertDecision(fill.withOrderDay(2), "late_fill, duplicate");
    assertDecision(fill.withOrderDay(1), "id_conflict");
    assertDecision(oldFill, "id_conflict");
    assertDecision(createEndOfDay(2), "ok");
    assertDecision(fill.withoutDate(), "ambiguous_day");
    assertDecision(oldFill.withOrderDay(1).withoutDate(), "ambiguous_day");
  }

  @Test
  void conflictOfAnUndatedRequestNamesTheDayThatHasItsId() throws IOException {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createDeposit(2, 1, "E", 1), "ok");

    BatchReader output =
        chain.getStage(Role.ORDER).applyRecords(List.of(createDeposit(1, 1, "E", 2).withoutDate()));
    output.next();

    assertThat(output.getRecordType()).isEqualTo(RecordType.DATED_DECISION);
    var decision =
        new DatedDecisionDecoder()
            .wrap(output.getBuffer(), output.getBodyOffset(), output.getBodyLength(), 0);
    assertThat(decision.reason()).isEqualTo(Reason.ID_CONFLICT.code());
    assertThat(decision.tradingDay()).isEqualTo(2);
  }

  @Test
  void statusQueryFindsAnOrderThatMissedTheClose() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createOrder(1, 1, "A", 1, 1), "day_closed");
    assertDecision(createDeposit(1, 1, "E", 1), "day_closed");

    assertDecision(createDecisionQuery(1, 1, "A").withType(RecordType.ORDER_STATUS_QUERY), "ok");
    assertThat(chain.queryOrder(1, 1, "E")).isEqualTo("not_found");
  }

  @Test
  void undatedStatusQuerySkipsARequestOfAnotherType() {
    assertDecision(createOrder(1, 1, "A", 1, 1), "ok");
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createDeposit(2, 1, "A", 1), "ok");
    assertDecision(createDeposit(2, 1, "D", 1), "ok");

    RecordType type = RecordType.ORDER_STATUS_QUERY;
    assertDecision(createDecisionQuery(2, 1, "A").withType(type).withoutDate(), "ok");
    assertDecision(createDecisionQuery(2, 1, "A").withType(type), "not_found");
    assertDecision(createDecisionQuery(2, 1, "D").withType(type).withoutDate(), "not_found");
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
  }

  @Test
  void undatedQuerySkipsARequestThatMissedTheCloseAsItsRetryDoes() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createOrder(1, 1, "A", 1, 1).withoutDate(), "day_closed");

    LoggedRecord query = createDecisionQuery(2, 1, "A").withoutDate();
    assertDecision(query, "not_found");
    assertDecision(query.withType(RecordType.ORDER_STATUS_QUERY), "not_found");
    assertDecision(createDecisionQuery(1, 1, "A"), "day_closed, duplicate");
    assertDecision(createOrder(2, 1, "A", 1, 1).withoutDate(), "ok");
  }

  @Test
  void conflictThatMissedTheCloseGetsTheSameAnswerAsItsRetries() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createDeposit(1, 1, "D", 7).withoutDate(), "id_conflict");
    assertThat(chain.getDecisionDay()).as("marks the day as closed").isEqualTo(-1);
    assertDecision(createDeposit(-1, 1, "D", 7), "id_conflict");
    assertDecision(createDeposit(1, 1, "D", 7), "id_conflict");
    assertDecision(createDeposit(1, 1, "D", 100), "ok, duplicate");
    assertDecision(createDeposit(2, 1, "D", 7).withoutDate(), "ok");
  }

  @Test
  void delayedAttemptOfAConflictIsNotExecutedOnTheNextDay() throws IOException {
    LoggedRecord order = createOrder(1, 1, "A", 1, 5);
    assertDecision(order.withClient("desk-a"), "ok");
    assertDecision(order.withClient("desk-b"), "id_conflict");
    assertDecision(createDeposit(1, 1, "D", 7).withoutDate(), "id_conflict");
    assertDecision(createDeposit(1, 1, "D", 7).withoutDate(), "id_conflict");
    assertDecision(createEndOfDay(1), "ok");
    chain.reloadFromSnapshots();

    assertDecision(
        createOrder(2, 1, "A", 1, 5).withClient("desk-b").withoutDate(), "ambiguous_day");
    assertDecision(createDeposit(2, 1, "D", 7).withoutDate(), "ambiguous_day");
    assertDecision(createDeposit(chain.getDecisionDay(), 1, "D", 7), "id_conflict");
    assertDecision(createDeposit(-2, 1, "D", 7), "ambiguous_day");
    assertThat(chain.queryAccount(1)).containsExactly(100L, 0L, 0L, 0L);
    assertDecision(createDeposit(2, 1, "D", 7), "ok");
  }

  @Test
  void retryOfAnAcceptedRequestIsNotRejectedAfterALaterDayHasReusedItsId() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createDeposit(2, 1, "D", 7).withoutDate(), "ok");
    assertDecision(createDeposit(2, 1, "D", 100).withoutDate(), "ambiguous_day");
    assertDecision(createDeposit(2, 1, "D", 8).withoutDate(), "id_conflict");

    assertDecision(createEndOfDay(2), "ok");
    assertDecision(createDeposit(3, 1, "D", 9).withoutDate(), "ok");
    assertDecision(createDeposit(3, 1, "D", 100).withoutDate(), "day_expired");
    assertDecision(createDeposit(3, 1, "D", 100), "id_conflict");
  }

  @Test
  void repetitionOfAnAcceptedRequestIsNoRejection() {
    assertDecision(createEndOfDay(1), "ok");

    String reason = chain.decideRecord(createDeposit(2, 1, "D", 100).withoutDate());

    assertThat(Reason.valueOf(reason.toUpperCase(Locale.ROOT)).outcome())
        .isNotEqualTo(Outcome.REJECTED);
  }

  @Test
  void retryWithAnAssumedDayIsUndatedUntilThatDayCloses() {
    assertDecision(createEndOfDay(1), "ok");

    assertDecision(createDeposit(-2, 1, "D", 100), "ambiguous_day");
    assertDecision(createDeposit(-1, 1, "D", 100), "ok, duplicate");
    assertDecision(createEndOfDay(2), "ok");
    assertDecision(createDeposit(-2, 1, "D", 100), "day_expired");
    assertDecision(createDeposit(-2, 1, "E", 100), "day_closed");
  }

  @Test
  @ExpectedToFail(
      value =
          "The cluster cannot tell a lost sign from a request that is dated to execute it again",
      withExceptions = AssertionError.class)
  void retryThatDropsTheSignOfAnAssumedDayExecutesNothing() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createDeposit(2, 1, "D", 100).withoutDate(), "ambiguous_day");

    assertDecision(createDeposit(2, 1, "D", 100), "ambiguous_day");
  }

  @Test
  void newRequestThroughAGatewayThatMissedTwoClosesCanBeSentAgain() {
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createEndOfDay(2), "ok");

    assertDecision(createDeposit(1, 1, "E", 1).withoutDate(), "day_closed");
    assertThat(chain.getDecisionDay()).isEqualTo(2);
    assertDecision(createDeposit(2, 1, "E", 1), "day_closed, duplicate");
    assertDecision(createDeposit(1, 1, "D", 100).withoutDate(), "day_expired");
    assertDecision(createDeposit(3, 1, "E", 1).withoutDate(), "ok");
  }

  @Test
  void retryWithAStaleAssumedDayFindsAnAttemptOfTheCurrentDay() {
    assertDecision(createOrder(1, 1, "A", 1, 101), "insufficient_funds");
    assertDecision(createEndOfDay(1), "ok");
    assertDecision(createDeposit(1, 1, "LATE", 7).withoutDate(), "day_closed");

    // Day 1 lacks the first ID, has the second with other values, and the third as day_closed.
    for (String id : new String[] {"NEW", "D", "LATE"}) {
      assertDecision(createDeposit(2, 1, id, 7).withoutDate(), "ok");
      assertDecision(createDeposit(-1, 1, id, 7), "ok, duplicate");
    }
    assertDecision(createDecisionQuery(-1, 1, "NEW"), "ok, duplicate");
    assertDecision(createDecisionQuery(-1, 1, "LATE"), "ok, duplicate");
    assertDecision(createDeposit(-1, 1, "NEW", 8), "day_closed");
    assertDecision(createDeposit(1, 1, "LATE", 7), "day_closed, duplicate");
    assertDecision(createOrder(2, 1, "A", 1, 101), "ok");
    assertDecision(createOrder(-1, 1, "A", 1, 101), "insufficient_funds, duplicate");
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
