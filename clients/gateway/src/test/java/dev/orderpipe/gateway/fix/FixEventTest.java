package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.FixFixture.TODAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientOption;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.TestFeed;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Unsolicited reports, and their merge with the answers. The fake pipeline decides at sequence 7.
 */
class FixEventTest {
  private static final String CANCEL = "1=1|11=C|41=A|55=IBM|54=1|60=" + NOW;
  private static final String HISTORY = "-00000000000000ab";

  private FixFixture fixture;
  private FakePipeline pipeline;
  private TestFeed feed;
  private TestConnection connection;

  @BeforeEach
  void logOn(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    pipeline = fixture.pipeline;
    feed = fixture.feed;
    connection = fixture.logOn();
    feed.passSequence(6);
    fixture.runApplication();
  }

  @Test
  void reportsFillsAndBustsWithTheirTotals() throws IOException {
    placeOrder();
    accept(createTrade(RecordType.FILL, "F1", "4", "2"));
    connection.expectMessage(
        "11=A",
        "37=20270108-1-A",
        "17=0-8" + HISTORY,
        "150=F",
        "39=1",
        "32=4",
        "31=2.0000",
        "14=4",
        "151=6",
        "6=2",
        "527=F1");
    accept(createTrade(RecordType.FILL, "F2", "0.5", "2.45"));
    connection.expectMessage("32=0.5", "14=4.5", "151=5.5", "6=2.05");
    accept(createTrade(RecordType.BUST, "B1", "4", "2"));
    connection.expectMessage("150=H", "19=0-8" + HISTORY, "14=0.5", "151=9.5", "6=2.45");
    accept(createTrade(RecordType.FILL, "F3", "9.5", "2.45"));
    connection.expectMessage("150=F", "39=2", "14=10", "151=0");
    feed.applyRequest(createTrade(RecordType.FILL, "F4", "1", "2.45"), Reason.LATE_FILL, 2);
    fixture.runApplication();
    connection.expectMessage("150=F", "39=2", "14=11", "58=late_fill");
    connection.expectNoMessage();
  }

  @Test
  void reportsADecisionOnceIfItsEventOvertakesItsAnswer() throws IOException {
    connection.sendMessage('D', 2, "50=ada|" + ORDER);
    applyOwn(createOrder("A"), Reason.OK);
    accept(createTrade(RecordType.FILL, "F", "1", "2"));
    pipeline.acceptCall();
    fixture.runApplication();
    assertThat(connection.expectMessage("150=0", "11=A", "17=0-7" + HISTORY, "57=ada"))
        .doesNotContain("97=Y");
    connection.expectMessage("150=F", "57=ada");
    connection.expectNoMessage();
  }

  @Test
  void anEventEndsThePendingReportOfARequestWhoseAnswerIsLost() throws IOException {
    connection.sendMessage('D', 2, "50=ada|" + ORDER);
    applyOwn(createOrder("A"), Reason.OK);
    pipeline.answerCall(TODAY, Reason.TIMEOUT, /* isDuplicate= */ false);
    connection.expectMessage("150=A");
    fixture.advanceTime(Duration.ofMillis(100));
    connection.expectMessage("150=0", "11=A", "17=0-7" + HISTORY, "57=ada");
    connection.expectNoMessage();
  }

  /** The event is that of an equal order, which the client has sent over HTTP. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedDecisionHasItsFlagAfterTheOriginalsEvent(boolean isEventFirst) throws IOException {
    connection.sendMessage('D', 2, "50=ada|" + ORDER);
    if (isEventFirst) {
      applyOwn(createOrder("A"), Reason.OK);
    }
    pipeline.answerCall(TODAY, Reason.OK, /* isDuplicate= */ true);
    pipeline.answerStatusQuery(OrderStatus.OPEN, Reason.OK);
    if (!isEventFirst) {
      applyOwn(createOrder("A"), Reason.OK);
    }
    feed.passSequence(8);
    fixture.runApplication();

    assertThat(connection.expectMessage("150=0", "17=0-7" + HISTORY)).doesNotContain("97=Y");
    connection.expectMessage("150=0", "17=0-7" + HISTORY, "97=Y", "57=ada");
    connection.expectNoMessage();
  }

  @Test
  void doesNotAcceptACancelByTheEventOfAnotherWithItsKey() throws IOException {
    placeOrder();
    connection.sendMessage('F', 3, CANCEL.replace("41=A", "41=B"));
    applyOwn(createCancel("desk-a"), Reason.OK);
    pipeline.answerAt(9, Reason.ID_CONFLICT, /* wasOrderUnchanged= */ false);
    fixture.advanceTime(Duration.ofMillis(100));
    connection.expectMessage("150=4", "11=C", "41=A");
  }

  @Test
  void doesNotAcceptAnOrderByTheEventOfAnotherWithItsKey() throws IOException {
    connection.sendMessage('D', 2, ORDER.replace("54=1", "54=2"));
    applyOwn(createOrder("A"), Reason.OK);
    connection.expectMessage("150=0", "11=A", "54=1");
  }

  @Test
  void aCancelsAnswerWaitsForTheEarlierFill() throws IOException {
    placeOrder();
    connection.sendMessage('F', 3, CANCEL);
    pipeline.answerAt(9, Reason.OK, /* wasOrderUnchanged= */ false);
    connection.expectNoMessage();

    accept(createTrade(RecordType.FILL, "F", "4", "2"));
    applyOwn(createCancel("desk-a"), Reason.OK);
    connection.expectMessage("150=F");
    connection.expectMessage("150=4", "11=C", "41=A", "14=4", "151=0", "17=0-9" + HISTORY);
    connection.expectNoMessage();
  }

  @Test
  void theCancelOfAnUnchangedOrderWaitsForNoEvent() throws IOException {
    placeOrder();
    connection.sendMessage('F', 3, CANCEL);
    pipeline.answerAt(8, Reason.OK, /* wasOrderUnchanged= */ true);
    connection.expectMessage("150=4", "11=C", "38=10", "44=2.5000");
    applyOwn(createCancel("desk-a"), Reason.OK);
    connection.expectNoMessage();
  }

  @Test
  void theCancelOfAnotherClientOrOfADisconnectionNamesItsCause() throws IOException {
    placeOrder();
    accept(createCancel("desk-b"));
    connection.expectMessage("150=4", "11=A", "58=cancel_by_other");
    accept(createOrder("B"));
    accept(new Request().setCancel(1, "disconnect-9-1", "B").setTradingDay(TODAY));
    connection.expectMessage("150=0");
    connection.expectMessage("150=4", "11=B", "58=cancel_on_disconnect");
  }

  @Test
  void aFillWithAnotherSymbolIsReportedAndLeavesItsOrderUnchanged() throws IOException {
    placeOrder();
    Request fill =
        new Request().setFill(1, "F", "A", "MSFT", Side.SELL, BigDecimal.TWO, BigDecimal.ONE);
    feed.applyRequest(fill.setOrderDay(TODAY), Reason.LATE_FILL, 2);
    fixture.runApplication();
    String text = "unmatched_trade: fill F has side=sell symbol=MSFT quantity=2 price=1.0000";
    assertThat(connection.expectMessage("150=D", "39=0", "11=A", "14=0", "151=10", "58=" + text))
        .doesNotContain("|32=");
    accept(createTrade(RecordType.FILL, "G", "4", "2"));
    connection.expectMessage("150=F", "39=1", "14=4");
  }

  @Test
  void anOrderThatIsResentAfterACancellingDisconnectionIsExpired() throws IOException {
    String logon = addCancellingClient();
    TestConnection fast = fixture.openConnection();
    fast.sendFields(logon);
    fast.protocol.onDisconnect("reset");
    fast = fixture.openConnection();
    fast.sendFields(logon.replace("|141=Y", "").replace("34=1", "34=3"));
    pipeline.calls.clear();

    String resend = "43=Y|122=" + NOW + "|" + ORDER;
    fast.sendFields(TestConnection.addHeader('D', 2, resend).replace("desk-a", "fast"));
    fast.sendFields(TestConnection.addHeader('4', 3, "43=Y|123=Y|36=4").replace("desk-a", "fast"));
    fast.sendFields(TestConnection.addHeader('D', 4, ORDER).replace("desk-a", "fast"));

    assertThat(pipeline.calls)
        .filteredOn(call -> call.type() == RecordType.ORDER)
        .extracting(FakePipeline.Call::isExpired)
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerWaitsForTheFeedAfterAPause(boolean isAnsweredBeforePause) throws IOException {
    placeOrder();
    connection.sendMessage('F', 3, CANCEL);
    if (isAnsweredBeforePause) {
      pipeline.answerAt(9, Reason.OK, /* wasOrderUnchanged= */ false);
    }
    fixture.pauseProcess(OrderEvents.SILENCE_TIMEOUT.plusSeconds(2));
    if (!isAnsweredBeforePause) {
      pipeline.answerAt(9, Reason.OK, /* wasOrderUnchanged= */ false);
    }
    fixture.advanceTime(Duration.ofSeconds(1), connection);
    accept(createTrade(RecordType.FILL, "F", "4", "2"));
    applyOwn(createCancel("desk-a"), Reason.OK);

    connection.expectMessage("150=F");
    connection.expectMessage("150=4", "11=C", "14=4");
  }

  @Test
  void anAnswerWaitsNoLongerThanTheFeedsTimeout() throws IOException {
    placeOrder();
    connection.sendMessage('F', 3, CANCEL);
    pipeline.answerAt(8, Reason.OK, /* wasOrderUnchanged= */ false);
    fixture.advanceTime(OrderEvents.SILENCE_TIMEOUT, connection);
    connection.expectMessage("150=4", "11=C");
    applyOwn(createCancel("desk-a"), Reason.OK);
    connection.expectNoMessage();
  }

  @Test
  void aPendingRequestEndsWithTheVenuesAnswerOrWithItsOrder() throws IOException {
    placeOrder();
    feed.applyRequest(createReplace("R1"), Reason.PENDING, 2);
    accept(new Request().setVenueReplace(1, "V1", "R1").setOrderDay(TODAY));
    connection.expectMessage("150=E", "11=R1", "41=A", "38=10");
    connection.expectMessage(
        "150=5", "11=R1", "41=A", "38=20", "44=3.0000", "151=20", "37=20270108-1-A");

    feed.applyRequest(createCancel("desk-a"), Reason.PENDING, 2);
    accept(
        new Request().setVenueReject(1, "V2", "A", RejectSubject.UNSPECIFIED).setOrderDay(TODAY));
    connection.expectMessage("150=6", "11=C", "41=R1");
    connection.expectMessage("35=9", "11=C", "41=R1", "39=0", "434=1", "102=2");

    feed.applyRequest(createReplace("R2"), Reason.PENDING, 2);
    accept(createTrade(RecordType.FILL, "F", "20", "3"));
    connection.expectMessage("150=E", "11=R2");
    connection.expectMessage("150=F", "11=R1", "39=2");
    connection.expectMessage("35=9", "11=R2", "39=2", "434=2", "102=0");
    connection.expectNoMessage();
  }

  @Test
  void aPendingCancelEndsWhenASecondCancelClosesItsOrder() throws IOException {
    placeOrder();
    feed.applyRequest(createCancel("desk-a"), Reason.PENDING, 2);
    accept(new Request().setCancel(1, "C2", "A").setClient("desk-a").setTradingDay(TODAY));

    connection.expectMessage("150=6", "11=C");
    connection.expectMessage("150=4", "11=C2");
    connection.expectMessage("35=9", "11=C", "41=A", "39=4", "434=1", "102=0");
    connection.expectNoMessage();
  }

  @Test
  void aRequestForAnothersOrderGetsOnlyItsOwnReports() throws IOException {
    logOnDropCopy();
    placeOrder();
    accept(createOrder("B").setClient("desk-b"));
    Request replace = new Request().setReplace(1, "R", "B", new BigDecimal(20), new BigDecimal(3));
    feed.applyRequest(replace.setClient("desk-a").setTradingDay(TODAY), Reason.PENDING, 2);
    accept(createTrade(RecordType.FILL, "F1", "B", "4", "2"));
    accept(new Request().setVenueReplace(1, "V", "R").setOrderDay(TODAY));
    connection.expectMessage("150=E", "11=R", "41=B");
    connection.expectMessage("150=5", "11=R", "14=4");

    Request cancel = new Request().setCancel(1, "C", "B");
    feed.applyRequest(cancel.setClient("desk-a").setTradingDay(TODAY), Reason.PENDING, 2);
    accept(createTrade(RecordType.FILL, "F2", "B", "6", "2"));
    accept(createTrade(RecordType.FILL, "F3", "B", "10", "2"));
    connection.expectMessage("150=6", "11=C");
    connection.expectMessage("35=9", "11=C", "39=2", "102=0");
    connection.expectNoMessage();
  }

  @Test
  void aPendingCancelOfAnOrderThatIsNotFollowedEndsByItsStatus() throws IOException {
    connection.sendMessage('F', 2, CANCEL);
    pipeline.answerAt(7, Reason.PENDING, /* wasOrderUnchanged= */ true);
    feed.passSequence(8);
    fixture.runApplication();
    connection.expectMessage("150=6", "11=C", "58=pending");

    fixture.advanceTime(Duration.ofMillis(100));
    pipeline.answerStatusQuery(OrderStatus.PENDING_CANCEL, Reason.OK);
    fixture.advanceTime(Duration.ofSeconds(1));
    pipeline.answerCall(0, Reason.TIMEOUT, false);
    connection.expectNoMessage();
    fixture.advanceTime(Duration.ofSeconds(1));
    pipeline.answerStatusQuery(OrderStatus.CANCELLED, Reason.OK);
    connection.expectMessage("150=I", "39=4", "11=C", "41=A");
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void anAnswerOfALostHistoryHidesNoEventWithItsSequenceNumber() throws IOException {
    connection.sendMessage('D', 2, ORDER);
    pipeline.acceptCall();
    connection.expectMessage("17=0-7" + HISTORY);
    pipeline.historyId = 0xcd;
    accept(createOrder("B"));
    connection.expectMessage("11=B", "17=0-7-00000000000000cd");
  }

  @Test
  void reportsEachOrderOfABulkRequestAndNoOtherClientsOrder() throws IOException {
    placeOrder();
    accept(createOrder("G").setTimeInForce(TimeInForce.GTC));
    accept(createOrder("X").setClient("desk-b"));
    connection.expectMessage("150=0", "11=G", "59=1");
    Request endOfDay = new Request().setEndOfDay(1, "ada", "close");
    LibraryInternals.setEndOfDayDate(endOfDay, TODAY);
    accept(endOfDay);
    connection.expectMessage("150=C", "39=C", "11=A", "17=0-10" + HISTORY + "-7", "58=end_of_day");

    feed.applyRequest(new Request().setMassCancel(1, "M"), Reason.PENDING, 2);
    accept(new Request().setVenueCancel(1, "V", "G").setOrderDay(TODAY));
    connection.expectMessage("150=6", "11=G", "58=mass_cancel");
    connection.expectMessage("150=4", "11=G", "58=venue_cancel");
    connection.expectNoMessage();
  }

  /** The first request has no answer at the kill, so the session asks for both again. */
  @Test
  void aRestartRepeatsNoReportAndOmitsNone() throws IOException {
    connection.sendMessage('q', 2, "1=2|11=M|530=7|60=" + NOW);
    pipeline.calls.clear();
    connection.sendMessage('D', 3, ORDER);
    pipeline.acceptCall();
    connection.expectMessage("34=2", "150=0");
    fixture.advanceTime(Duration.ofMillis(200));

    fixture.restartGateway();
    applyOwn(createOrder("A"), Reason.OK);
    accept(createTrade(RecordType.FILL, "F", "4", "2"));
    connection = fixture.reconnect(4);
    connection.expectMessage("35=A");
    connection.expectMessage("35=2", "7=2");
    fixture.runApplication();
    connection.expectMessage("150=F", "14=4");

    connection.sendMessage('4', 2, "43=Y|123=Y|36=3");
    connection.sendMessage('D', 3, "43=Y|122=" + NOW + "|" + ORDER);
    pipeline.answerCall(TODAY, Reason.OK, /* isDuplicate= */ true);
    pipeline.answerStatusQuery(OrderStatus.PARTIALLY_FILLED, Reason.OK);
    fixture.runApplication();
    connection.expectNoMessage();
  }

  @Test
  void aMassStatusListsOpenAndClosedOrdersAfterEveryEarlierDecision() throws IOException {
    placeOrder();
    connection.sendFields(TestConnection.addHeader('?', 3, "584=Q|585=7").replace("35=?", "35=AF"));
    pipeline.answerAt(10, Reason.NOT_FOUND, false);
    fixture.runApplication();
    connection.expectNoMessage();

    accept(createTrade(RecordType.FILL, "F", "10", "2"));
    feed.applyRequest(createOrder("B"), Reason.INSUFFICIENT_FUNDS, 2);
    feed.passSequence(10);
    fixture.advanceTime(Duration.ofMillis(100));
    connection.expectMessage("150=F");
    connection.expectMessage("150=8", "11=B", "103=3", "58=insufficient_funds");
    connection.expectMessage("150=I", "584=Q", "11=A", "39=2", "14=10", "55=IBM", "17=0");
    connection.expectMessage("150=I", "584=Q", "11=B", "39=8");
    connection.expectMessage("150=I", "584=Q", "37=NONE", "911=2", "912=Y");
    connection.expectNoMessage();
  }

  @Test
  void aStatusHasTheTotalsThatTheClusterNoLongerStores() throws IOException {
    placeOrder();
    accept(createTrade(RecordType.FILL, "F", "10", "2"));
    connection.expectMessage("150=F");
    connection.sendMessage('H', 3, "1=1|11=A|55=IBM|54=1");
    pipeline.answerStatusQuery(
        new OrderState(
            OrderStatus.CLOSED, 7, TODAY, Reason.OK, null, null, 0, 0, Result.NOT_STORED, 0));
    assertThat(connection.expectMessage("150=I", "14=10", "6=2")).doesNotContain("not stored");
  }

  @Test
  void aDropCopyGetsTheOrdersOfItsAccountsInFix42AndSubmitsNothing() throws IOException {
    TestConnection copy = logOnDropCopy();
    placeOrder();
    accept(createTrade(RecordType.FILL, "F", "4", "2"));
    accept(createTrade(RecordType.BUST, "B", "4", "2"));
    accept(new Request().setOrder(2, "X", "IBM", Side.BUY, 1, 1).setClient("desk-a"));

    copy.expectMessage("150=0", "11=A", "109=desk-a");
    copy.expectMessage("20=0", "150=1", "39=1", "32=4");
    copy.expectMessage("20=1", "150=0", "39=0", "19=0-8" + HISTORY);
    copy.sendText(
        TestConnection.frameFields(
            "FIX.4.2", TestConnection.addHeader('D', 2, ORDER).replace("desk-a", "copy")));
    assertThat(copy.expectMessage("35=j")).contains("only queries");
    assertThat(pipeline.calls).isEmpty();
    copy.expectNoMessage();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDisconnectionCancelsTheEarlierDayOrdersOfThisGateway(boolean isKill) throws IOException {
    TestConnection fast = fixture.openConnection();
    fast.sendFields(addCancellingClient());
    feed.passSequence(6);
    applyOwn(createOrder("DAY").setClient("fast"), Reason.OK);
    applyOwn(createOrder("GTC").setClient("fast").setTimeInForce(TimeInForce.GTC), Reason.OK);
    accept(createOrder("ELSEWHERE").setClient("fast"));
    applyOwn(createOrder("OTHER"), Reason.OK);

    if (isKill) {
      fixture.restartGateway();
    } else {
      fast.protocol.onDisconnect("reset");
    }
    pipeline.answerAt(11, Reason.NOT_FOUND, false);
    feed.passSequence(11);
    applyOwn(createOrder("LATER").setClient("fast"), Reason.OK);
    fixture.advanceTime(Duration.ofMillis(100));

    assertThat(pipeline.calls).hasSize(1);
    assertThat(pipeline.calls.element().type()).isEqualTo(RecordType.CANCEL);
    assertThat(pipeline.calls.element().recordText()).contains("DAY");
  }

  @Test
  void aKillRightAfterAFirstLogonLosesNothing() throws IOException {
    feed.acceptRequest(createOrder("A"));
    String password =
        fixture.clients.addClient("late", new Permissions(AccountSet.parse("1"), Set.of()));
    String logon =
        fixture.formatLogon().replace("desk-a", "late").replace(fixture.password, password);
    fixture.openConnection().sendFields(logon);

    fixture.restartGateway();
    connection = fixture.openConnection();
    connection.sendFields(logon.replace("|141=Y", "").replace("34=1", "34=2"));
    connection.expectMessage("35=A");
    fixture.runApplication();
    connection.expectNoMessage();
  }

  @Test
  void aClientIsToldOfEventsThatWereOverwrittenBeforeItsLogon() throws IOException {
    placeOrder();
    fixture.advanceTime(Duration.ofMillis(100));
    fixture.restartGateway();
    for (int index = 0; index < 12_000; index++) {
      feed.applyRequest(createOrder("N" + index).setClient("desk-a"), Reason.KILL_SWITCH, 2);
    }
    connection = fixture.reconnect(3);
    connection.expectMessage("35=A");
    fixture.runApplication();
    assertThat(connection.expectMessage("35=B")).contains("OrderMassStatusRequest");
  }

  /** Returns the Logon of the client "fast". */
  private String addCancellingClient() throws IOException {
    String password =
        fixture.clients.addClient(
            "fast",
            new Permissions(
                AccountSet.parse("1"), Set.of(), Set.of(ClientOption.CANCEL_ON_DISCONNECT)));
    return fixture.formatLogon().replace("desk-a", "fast").replace(fixture.password, password);
  }

  private TestConnection logOnDropCopy() throws IOException {
    String password =
        fixture.clients.addClient(
            "copy",
            new Permissions(AccountSet.parse("1"), Set.of(), Set.of(ClientOption.DROP_COPY)));
    TestConnection copy = fixture.openConnection();
    String logon =
        fixture
            .formatLogon()
            .replace("desk-a", "copy")
            .replace("554=" + fixture.password, "95=" + password.length() + "|96=" + password);
    copy.sendText(TestConnection.frameFields("FIX.4.2", logon));
    copy.expectMessage("35=A");
    return copy;
  }

  private void placeOrder() throws IOException {
    connection.sendMessage('D', 2, ORDER);
    pipeline.acceptCall();
    connection.expectMessage("150=0");
    applyOwn(createOrder("A"), Reason.OK);
    connection.expectNoMessage();
  }

  private void accept(Request request) throws IOException {
    feed.acceptRequest(request);
    fixture.runApplication();
  }

  private void applyOwn(Request request, Reason reason) throws IOException {
    feed.applyRequest(request, reason, TestFeed.GATEWAY_ID);
    fixture.runApplication();
  }

  private static Request createOrder(String id) {
    return new Request()
        .setOrder(1, id, "IBM", Side.BUY, 10, 25_000)
        .setClient("desk-a")
        .setTradingDay(TODAY);
  }

  private static Request createCancel(String client) {
    return new Request().setCancel(1, "C", "A").setClient(client).setTradingDay(TODAY);
  }

  private static Request createReplace(String id) {
    return new Request()
        .setReplace(1, id, "A", new BigDecimal(20), new BigDecimal(3))
        .setClient("desk-a")
        .setTradingDay(TODAY);
  }

  private static Request createTrade(RecordType type, String id, String quantity, String price) {
    return createTrade(type, id, "A", quantity, price);
  }

  private static Request createTrade(
      RecordType type, String id, String orderId, String quantity, String price) {
    return new Request()
        .setContent(
            type, 1, id, orderId, "IBM", Side.BUY, Quantities.parse(quantity), Prices.parse(price))
        .setOrderDay(TODAY);
  }
}
