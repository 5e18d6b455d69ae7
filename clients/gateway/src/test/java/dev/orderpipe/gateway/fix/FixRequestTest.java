package dev.orderpipe.gateway.fix;

import static dev.orderpipe.client.Request.UNDATED;
import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.FixFixture.TODAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixRequestTest {
  private static final String CANCEL = "1=1|11=C|41=A|55=IBM|54=1|38=10|60=" + NOW;
  private static final String MASS_CANCEL = "1=1|11=M|530=7|60=" + NOW;
  private static final int MAX_UNANSWERED_REQUESTS = 16_384;

  private FakePipeline pipeline;
  private FixFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    pipeline = fixture.pipeline;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "167=CS",
        "15=EUR",
        "231=1.00",
        "59=0",
        "21=1|58=note",
        "453=2|448=a|452=3|448=b|452=11",
        "115=desk-b",
        "7001=x"
      })
  void acceptsNeutralAndInformationalFields(String fields) {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 2, ORDER + "|" + fields);
    pipeline.acceptCall();
    connection.expectMessage(
        "150=0", "39=0", "37=20270108-1-A", "17=0-7-00000000000000ab", "151=10", "44=2.5");
  }

  @ParameterizedTest
  @CsvSource({
    "167=FUT, SecurityType(167) FUT; supported: CS",
    "231=100, ContractMultiplier(231) 100; supported: 1",
    "231=1.5, ContractMultiplier(231) 1.5; supported: 1",
    "15=USD, Currency(15) USD; supported: EUR",
    "99=3, StopPx(99)",
    "18=G, ExecInst(18)",
    "7002=x, tag 7002"
  })
  void rejectsAnyOtherFieldByName(String field, String expectedText) {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 2, ORDER + "|" + field);
    pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    connection.expectMessage("150=8", "39=8", "103=11", "58=unsupported " + expectedText);
    connection.sendMessage('F', 3, CANCEL + "|" + field);
    pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    pipeline.answerQuery(UNDATED, Reason.TIMEOUT, false);
    connection.expectMessage("35=9", "39=A", "58=unsupported " + expectedText);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2-1-", "2-2-A", "x-1-A", "A", "2/1/A", "20271301-1-A"})
  void rejectsACancelWhoseOrderIdIsNotOfItsAccount(String orderId) {
    pipeline.refusal = Reason.UNAVAILABLE;
    TestConnection connection = fixture.logOn();
    connection.sendMessage('F', 2, CANCEL + "|37=" + orderId);
    assertThat(connection.expectMessage("35=9")).contains("OrderID(37)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"530=1", "530=7|54=1", "530=7|55=IBM"})
  void rejectsAMassCancelOfSomeOrders(String scope) {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('q', 2, MASS_CANCEL.replace("530=7", scope));
    if (scope.startsWith("530=7")) {
      pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    }
    connection.expectMessage("35=r", "531=0", "532=0");
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void submitsNothingForAnotherClientsAccount() {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('F', 2, CANCEL.replace("1=1|", "1=3|"));
    connection.expectMessage("35=j", "380=6", "379=C");
    connection.sendMessage('q', 3, MASS_CANCEL.replace("1=1|", "1=3|"));
    connection.expectMessage("35=j", "380=6", "379=M");
    connection.sendMessage('H', 4, "1=3|11=A|55=IBM|54=1");
    connection.expectMessage("35=j", "380=6");
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void namesTheUnknownFillTotalsBesideAReason() {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(TODAY, Reason.ID_CONFLICT, false);
    pipeline.answerStatusQuery(OrderStatus.CLOSED, Reason.OK);
    connection.expectMessage("150=8", "58=id_conflict; not stored: CumQty(14) AvgPx(6)");

    connection.sendMessage('H', 3, "1=1|11=A|55=IBM|54=1");
    pipeline.answerStatusQuery(OrderStatus.REJECTED, Reason.OVERFLOW);
    connection.expectMessage("150=I", "58=overflow; not stored: CumQty(14) AvgPx(6)");
  }

  @ParameterizedTest
  @CsvSource({"CLOSED, closed, CumQty(14)", "PARTIALLY_FILLED, partially_filled, LeavesQty(151)"})
  void aStatusRequestStatesNoQuantityThatIsNotStored(
      OrderStatus status, String expectedName, String field) {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('H', 2, "1=1|11=A|55=IBM|54=1");
    pipeline.answerStatusQuery(status, Reason.OK);
    assertThat(connection.expectMessage("35=j", "379=A"))
        .contains("58=status: " + expectedName + "; not stored: " + field);
  }

  @ParameterizedTest
  @CsvSource({"97=Y|, OK, true", "97=Y|, NOT_FOUND, false", "'', OK, true"})
  void aFieldThatAnotherGatewayMayIgnoreDoesNotRejectAResend(
      String resendFlag, Reason queryResult, boolean isIdInUse) {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 2, resendFlag + ORDER + "|7002=x");
    pipeline.answerQuery(TODAY, queryResult, isIdInUse);
    assertThat(connection.expectMessage("35=j", "380=0", "379=A"))
        .contains("tag 7002", "no decision");
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void anOutageMakesNoOrderStatusRejected() {
    pipeline.refusal = Reason.UNAVAILABLE;
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 2, ORDER + "|7002=x");
    connection.expectMessage("150=A", "58=refused: unavailable");
    connection.sendMessage('D', 3, ORDER.replace("38=10", "38=1.0000005"));
    connection.expectMessage("150=8", "39=A");
  }

  @Test
  void aMassCancelIsNotRejectedAfterItsClientGotASecondAccount() {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('q', 2, "97=Y|" + MASS_CANCEL.replace("1=1|", ""));
    assertThat(connection.expectMessage("35=j")).contains("Account(1) is missing", "no decision");
  }

  @Test
  void aLogoutWaitsForTheReportsOfEarlierRequests() {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 2, ORDER);
    connection.sendMessage('5', 3, "");
    connection.sendMessage('D', 4, ORDER.replace("11=A", "11=B"));
    pipeline.acceptCall();
    connection.checkTimers();
    connection.expectMessage("150=0", "11=A");
    connection.expectLogout("logged out");
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void aRepeatedCancelDoesNotConfirmItsSymbol() {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('F', 2, "97=Y|" + CANCEL);
    pipeline.answerCall(TODAY, Reason.OK, true);
    pipeline.answerStatusQuery(OrderStatus.CANCELLED, Reason.OK);
    connection.expectMessage("150=4", "55=[N/A]", "54=7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTransmittedCancelIsNotRefusedWithItsStatusQuery(boolean isQueryQueued) {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('F', 2, CANCEL);
    pipeline.refusal = isQueryQueued ? null : Reason.UNAVAILABLE;
    pipeline.answerCall(TODAY, Reason.OK, true);
    if (isQueryQueued) {
      pipeline.answerQuery(UNDATED, Reason.UNAVAILABLE, false);
    }
    connection.expectMessage("150=6", "58=unknown: unavailable");

    pipeline.refusal = Reason.UNAVAILABLE;
    connection.sendMessage('D', 3, ORDER);
    connection.expectMessage("150=A", "58=refused: unavailable");
  }

  @Test
  void reportsAnUndecidedRequestAsPendingOnlyInAnOutage() {
    TestConnection connection = fixture.logOn();
    int number = 2;
    // A later refusal would also end the requests that are pending.
    Set<Reason> outages = Set.of(Reason.UNAVAILABLE, Reason.TIMEOUT, Reason.SESSION_LOST);
    for (Reason reason :
        Stream.of(Reason.values()).sorted(Comparator.comparing(outages::contains)).toList()) {
      if (!reason.outcome().isDecision()) {
        pipeline.refusal = reason;
        String text = "58=" + reason.outcome() + ": " + reason;
        boolean isOutage = outages.contains(reason);
        connection.sendMessage('D', number++, ORDER);
        connection.expectMessage(isOutage ? "150=A" : "380=4", text);
        connection.sendMessage('F', number++, CANCEL);
        connection.expectMessage(isOutage ? "150=6" : "380=4", text);
        connection.sendMessage('q', number++, MASS_CANCEL);
        connection.expectMessage("35=j", "380=4", "379=M", text);
      }
    }
  }

  @Test
  void pausesReadingWhileTheOnlyPartitionIsFull() {
    TestConnection connection = fillPartition();
    assertThat(connection.protocol.isReading()).isFalse();
    fixture.advanceTime(Duration.ofSeconds(100), connection);
    pipeline.acceptCall();
    assertThat(connection.protocol.isReading()).isTrue();
  }

  @Test
  void aRefusalDoesNotWaitForARequestInFlight() {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 2, ORDER);
    pipeline.refusal = Reason.UNAVAILABLE;
    connection.sendMessage('D', 3, ORDER.replace("11=A", "11=B"));
    connection.expectMessage("11=B", "150=A", "58=refused: unavailable");
    pipeline.acceptCall();
    connection.expectMessage("11=A", "150=0");
    connection.expectNoMessage();
  }

  @Test
  void aFullPartitionRefusesDuringAnOutage() {
    TestConnection connection = fillPartition();
    pipeline.refusal = Reason.UNAVAILABLE;
    connection.sendMessage('D', MAX_UNANSWERED_REQUESTS + 2, ORDER);
    connection.expectMessage("150=A", "58=refused: unavailable");
  }

  @ParameterizedTest
  @CsvSource({"true, 35=5", "false, 380=6"})
  void aPauseDoesNotExtendAClientsPermissions(
      boolean isDeleted, String expectedField, @TempDir Path otherDirectory) throws IOException {
    FixFixture gateway = new FixFixture(otherDirectory);
    TestConnection connection = gateway.logOn();
    gateway.reloadClients();
    Path file = otherDirectory.resolve("clients/desk-a.json");
    Files.writeString(file, Files.readString(file).replace("\"1-2\"", "\"2\""));
    if (isDeleted) {
      Files.delete(file);
    }
    gateway.advanceTime(Duration.ofMillis(500));
    connection.sendMessage('D', 2, ORDER);
    gateway.reloadClients();
    connection.sendText("");

    assertThat(gateway.pipeline.calls).isEmpty();
    connection.expectMessage(expectedField);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogoutBehindAGapWaitsForTheResend(boolean fillsGap) {
    TestConnection connection = fixture.logOn();
    connection.sendMessage('D', 3, ORDER);
    connection.sendMessage('5', 4, "");
    connection.expectMessage("35=2", "7=2");
    connection.expectNoMessage();

    if (fillsGap) {
      connection.sendMessage('4', 2, "43=Y|123=Y|36=3");
      pipeline.acceptCall();
      connection.expectMessage("11=A", "150=0");
    }
    fixture.advanceTime(Duration.ofSeconds(fillsGap ? 1 : 10), connection);
    connection.expectLogout(fillsGap ? "logged out|" : "without resending MsgSeqNum(34) 2");
  }

  @Test
  void aFullPartitionDoesNotDelayAnother() {
    pipeline.partitionCount = 2;
    fixture.restartGateway();
    TestConnection connection = fillPartition();
    connection.sendMessage('D', MAX_UNANSWERED_REQUESTS + 2, ORDER);
    connection.expectMessage("35=j", "380=4", "58=refused: overloaded");
    connection.sendMessage('D', MAX_UNANSWERED_REQUESTS + 3, ORDER.replace("1=1|", "1=2|"));
    assertThat(pipeline.calls).hasSize(MAX_UNANSWERED_REQUESTS + 1);
  }

  private TestConnection fillPartition() {
    TestConnection connection = fixture.logOn();
    for (int index = 0; index < MAX_UNANSWERED_REQUESTS; index++) {
      connection.sendMessage('D', index + 2, ORDER);
    }
    return connection;
  }
}
