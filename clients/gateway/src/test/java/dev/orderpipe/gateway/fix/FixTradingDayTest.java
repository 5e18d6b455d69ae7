package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FixTradingDayTest {
  private static final int UNDATED = Request.CURRENT_TRADING_DAY;
  private static final int ASSUMED = -2;
  private static final String CANCEL = "1=1|11=C|41=A|55=IBM|54=1|38=10|60=" + FixFixture.NOW;

  @TempDir private Path directory;
  private FixFixture fixture;
  private FakePipeline pipeline;
  private TestConnection connection;

  @BeforeEach
  void logOn() throws IOException {
    fixture = new FixFixture(directory);
    pipeline = fixture.pipeline;
    connection = fixture.logOn();
  }

  @Test
  void aStaleCalendarDoesNotYieldYesterdaysAcceptance() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(ASSUMED, Reason.OK, 2, true);
    pipeline.answerCall(UNDATED, Reason.AMBIGUOUS_DAY, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aStaleCalendarDoesNotDateAResend() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    pipeline.answerCall(ASSUMED, Reason.INSUFFICIENT_FUNDS, 2, true);
    pipeline.answerCall(UNDATED, Reason.AMBIGUOUS_DAY, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aClockThatIsBehindDoesNotYieldYesterdaysAcceptance() {
    fixture.setDayAge(Duration.ofSeconds(10));
    connection.sendFields(TestConnection.addHeader('D', 2, ORDER).replace("-12:00", "-11:59"));
    pipeline.answerCall(1, Reason.OK, 1, true);
    pipeline.answerCall(2, Reason.NOT_FOUND, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aClockThatIsAheadDoesNotRepeatYesterdaysOrder() {
    fixture.setDayAge(Duration.ofSeconds(10));
    connection.sendFields(TestConnection.addHeader('D', 2, ORDER).replaceFirst("-12:00", "-12:01"));
    pipeline.answerQuery(1, Reason.OK, 1, true);
    pipeline.answerCall(1, Reason.OK, 1, true);
    pipeline.answerQuery(2, Reason.NOT_FOUND, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @ParameterizedTest
  @CsvSource({"12:00:00, 11:59:55", "12:01:00, 12:00:55"})
  void aResendOfTodaysOrderDoesNotYieldYesterdaysAcceptance(
      String sendingTime, String transactTime) {
    resendAfterTheClose(sendingTime, transactTime);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, "20270108-" + sendingTime);
    pipeline.answerCall(ASSUMED, Reason.AMBIGUOUS_DAY, 1, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aResendByAClockThatIsBehindDoesNotYieldYesterdaysAcceptance() {
    resendAfterTheClose("11:59:00", "11:58:55");
    pipeline.answerCall(1, Reason.OK, 1, true);
    pipeline.answerCall(2, Reason.NOT_FOUND, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  /** The client's clock is 1 s behind, and the order was created 0.5 s after the close. */
  @ParameterizedTest
  @ValueSource(strings = {"97=Y|", ""})
  void aSlightClockLagDoesNotYieldYesterdaysAcceptance(String resendFlag) {
    fixture.setDayAge(Duration.ofSeconds(10));
    connection.sendFields(
        TestConnection.addHeader('D', 2, resendFlag + ORDER.replace("12:00:00.0", "11:59:49.5"))
            .replaceFirst("12:00:00", "11:59:59"));
    pipeline.answerCall(1, Reason.OK, 1, true);
    pipeline.answerCall(2, Reason.NOT_FOUND, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aResendThatIsOlderThanTheClockLagGetsYesterdaysDecision() {
    resendAfterTheClose("11:59:59", "11:59:48");
    pipeline.answerCall(1, Reason.OK, 1, true);
    pipeline.answerStatusQuery(OrderStatus.OPEN, Reason.OK);
    connection.expectMessage("150=0", "97=Y", "37=1-1-A");
  }

  @Test
  void aResendByAClockThatIsAheadGetsYesterdaysDecision() {
    resendAfterTheClose("12:01:00", "12:00:45");
    pipeline.answerQuery(1, Reason.OK, 1, true);
    pipeline.answerCall(1, Reason.OK, 1, true);
    pipeline.answerStatusQuery(OrderStatus.OPEN, Reason.OK);
    connection.expectMessage("150=0", "97=Y", "37=1-1-A");
  }

  @Test
  void aResendWithYesterdaysTimeFindsTodaysDecision() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("-12:00", "-10:00"));
    pipeline.answerCall(1, Reason.DAY_CLOSED, 1, false);
    pipeline.answerCall(2, Reason.OK, 2, true);
    pipeline.answerCall(2, Reason.OK, 2, true);
    pipeline.answerStatusQuery(OrderStatus.OPEN, Reason.OK);
    connection.expectMessage("150=0", "97=Y", "37=2-1-A");
  }

  @Test
  void aClockErrorDoesNotHideTodaysDecision() {
    connection.sendMessage('D', 2, ORDER.replace("-12:00", "-11:15"));
    pipeline.answerCall(UNDATED, Reason.OK, 2, true);
    pipeline.answerCall(2, Reason.OK, 2, true);
    pipeline.answerStatusQuery(OrderStatus.OPEN, Reason.OK);
    connection.expectMessage("150=0", "97=Y");
  }

  @Test
  void aClockErrorDoesNotRejectAnOrderThatWasAcceptedYesterday() {
    connection.sendMessage('D', 2, ORDER.replace("-12:00", "-10:00"));
    pipeline.answerCall(UNDATED, Reason.OK, 1, true);
    pipeline.answerCall(1, Reason.OK, 1, true);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day", "cluster's clock");
  }

  @Test
  void tradingContinuesWhileTheClustersClocksDisagree() {
    pipeline.calendar =
        new TradingCalendar(2, FixFixture.START.plus(Duration.ofDays(1)), Instant.EPOCH);
    markStartUncertain();
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
    connection.expectMessage("150=0");
  }

  @Test
  void aLostOrderIsExecutedThroughANewGatewayWhileTheClustersClocksDisagree() {
    setUnconfirmedCalendar(null);
    markStartUncertain();
    pipeline.minDayAge = Duration.ofSeconds(5);
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("-12:00", "-11:59"));
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);
    pipeline.answerQuery(1, Reason.NOT_FOUND, 1, false);
    pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
    connection.expectMessage("150=0");
  }

  @ParameterizedTest
  @CsvSource({"40, 150=0", "0, 150=A"})
  void anOldClusterTimeRejectsNoOrder(int minutesSinceReceipt, String expectedType) {
    SingleIdCluster cluster = new SingleIdCluster();
    cluster.currentDay = 2;
    TradingCalendar current = pipeline.calendar;
    Instant oldTime = FixFixture.START.minus(Duration.ofMinutes(40));
    pipeline.calendar =
        new TradingCalendar(
            2,
            current.currentDayStart(),
            current.previousDayStart(),
            current.currentDate(),
            oldTime);
    pipeline.calendarAge = Duration.ofMinutes(minutesSinceReceipt);
    pipeline.calendarSequence = 1;
    connection.sendMessage('D', 2, ORDER);
    cluster.answerCalls(pipeline);

    pipeline.calendar = current;
    connection.checkTimers();
    connection.expectMessage(expectedType);
  }

  @Test
  void aCloseDuringTheAttemptIsNotARejection() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(ASSUMED, Reason.DAY_CLOSED, 2, false);
    connection.expectMessage("150=A", "58=unknown: day_changed");
  }

  @Test
  void reportsInTheOrderOfArrivalAlthoughASearchIsSlow() {
    connection.sendMessage('D', 2, ORDER);
    connection.sendMessage('D', 3, ORDER.replace("11=A", "11=B") + "123456");
    pipeline.answerCall(ASSUMED, Reason.OK, 2, true);
    pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
    connection.expectNoMessage();
    pipeline.answerCall(UNDATED, Reason.OK, 2, true);
    pipeline.answerStatusQuery(OrderStatus.OPEN, Reason.OK);
    connection.expectMessage("11=A");
    connection.expectMessage("11=B");
  }

  @Test
  void aResendWithANewTimeAndNoFlagIsNotExecutedAgain() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(ASSUMED, Reason.AMBIGUOUS_DAY, 1, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day", "another ClOrdID");
  }

  /** The library dates an undated request at its transmission, which may follow the close. */
  @Test
  void aResendIsBoundToTheDayOfItsCalendar() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    pipeline.answerCall(ASSUMED, Reason.DAY_CLOSED, 2, true);
    connection.expectMessage("150=A", "58=unknown: day_changed");
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void aRepetitionOfAnExpiredDayIsPending() {
    setCurrentDay(5);
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(-5, Reason.DAY_EXPIRED, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("day_expired", "another ClOrdID");
  }

  @Test
  void anIdCanBeReusedBeforeTheFirstRefreshOfTheCalendar() throws IOException {
    declareReusedIds();
    fixture.setDayAge(Duration.ZERO);
    pipeline.calendarAge = Duration.ofMillis(50);
    connection.sendMessage('D', 2, ORDER);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);

    pipeline.answerCall(2, Reason.OK, 2, false);
    connection.expectMessage("150=0");
  }

  @Test
  void aSlowMeasurementFromBeforeTheCloseIsRepeated() {
    fixture.setDayAge(Duration.ofSeconds(10));
    connection.sendMessage('D', 2, ORDER);
    fixture.advanceTime(Duration.ofSeconds(2), connection);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);

    pipeline.minDayAge = Duration.ofSeconds(1);
    fixture.setDayAge(pipeline.minDayAge);
    connection.sendMessage('D', 4, ORDER.replace("11=A", "11=B"));
    connection.expectMessage("35=1");
  }

  @Test
  void aLogoutDoesNotHideTheHeartbeatThatDatesAReusedId() throws IOException {
    declareReusedIds();
    fixture.setDayAge(Duration.ofSeconds(10));
    connection.sendMessage('D', 2, ORDER);
    connection.sendMessage('5', 3, "");
    connection.sendMessage('D', 4, ORDER.replace("11=A", "11=B"));
    connection.sendHeartbeat(connection.expectMessage("35=1"), 5, FixFixture.NOW);

    assertThat(pipeline.calls).hasSize(1);
    pipeline.answerCall(2, Reason.OK, 2, false);
    connection.expectMessage("11=A", "150=0");
    connection.checkTimers();
    connection.expectLogout("logged out");
  }

  @Test
  void noRequestOfADisconnectedSessionFollowsTheNextSessionsMassCancel() {
    resendAfterTheClose("12:01:00", "12:00:45");
    connection.sendMessage('F', 3, CANCEL + "|37=2-1-A");
    FakePipeline.Call search = pipeline.calls.remove();
    connection.protocol.onDisconnect("reset");
    connection = fixture.logOn();
    connection.sendMessage('q', 2, "1=1|11=M|530=7|60=" + FixFixture.NOW);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);
    FakePipeline.Call massCancel = pipeline.calls.remove();

    pipeline.calls.add(search);
    pipeline.answerQuery(1, Reason.NOT_FOUND, 1, false);

    assertThat(massCancel.isQuery()).isFalse();
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void aClientThatReusesIdsDatesOnlyRequestsWithoutAFlag() throws IOException {
    declareReusedIds();
    connection.sendMessage('D', 2, ORDER);
    connection.sendMessage('D', 3, "97=Y|" + ORDER);
    assertThat(pipeline.calls).map(FakePipeline.Call::tradingDay).containsExactly(2, ASSUMED);
  }

  @Test
  void aResendByAClockThatIsAheadRepeatsYesterdaysConflict() {
    resendAfterTheClose("12:01:00", "12:00:45");
    pipeline.answerQuery(1, Reason.OK, 1, true);
    pipeline.answerCall(1, Reason.ID_CONFLICT, 1, false);
    pipeline.answerQuery(2, Reason.NOT_FOUND, 2, false);
    pipeline.answerStatusQuery(OrderStatus.CLOSED, Reason.OK);
    connection.expectMessage("150=8", "103=6");
  }

  @Test
  void aCancelDoesNotOvertakeAResendThatSearchesYesterdayFirst() {
    resendAfterTheClose("12:01:00", "12:00:45");
    connection.sendFields(TestConnection.addHeader('F', 3, CANCEL).replace("-12:00", "-12:01"));
    assertThat(pipeline.calls).hasSize(1);
    pipeline.answerQuery(1, Reason.NOT_FOUND, 1, false);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 4, "20270108-12:01:00");
    assertThat(pipeline.calls.element().recordText()).doesNotContain("C").contains("IBM");
    pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
    pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
    connection.expectMessage("11=A", "150=0");
    connection.expectMessage("11=C", "150=4");
  }

  @Test
  void anotherPartitionsOutageRefusesNoRequestBehindASearch() {
    pipeline.partitionCount = 2;
    pipeline.unavailablePartition = 0;
    fixture.restartGateway();
    connection = fixture.logOn();
    resendAfterTheClose("12:01:00", "12:00:45");
    connection.sendMessage('F', 3, CANCEL + "|37=2-1-A");
    connection.expectNoMessage();
    pipeline.answerQuery(1, Reason.NOT_FOUND, 1, false);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 4, FixFixture.NOW);
    pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
    pipeline.answerCall(2, Reason.OK, 2, false);
    connection.expectMessage("11=A", "150=0");
    connection.expectMessage("11=C", "150=4");
  }

  @Test
  void aRefusedSearchReleasesTheRequestsBehindIt() {
    resendAfterTheClose("12:01:00", "12:00:45");
    connection.sendMessage('F', 3, CANCEL);
    pipeline.refusal = Reason.UNAVAILABLE;
    pipeline.answerQuery(1, Reason.OK, 1, true);
    connection.expectMessage("11=A", "150=A");
    connection.expectMessage("11=C", "150=6");
  }

  @Test
  void todaysUseOfItsIdDoesNotRejectYesterdaysOrder() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    pipeline.answerCall(ASSUMED, Reason.ID_CONFLICT, 2, false);
    pipeline.answerQuery(3, Reason.MALFORMED, 3, false);
    pipeline.answerQuery(1, Reason.OK, 1, true);
    pipeline.answerCall(1, Reason.OK, 1, true);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aConflictWithADayThatHasJustClosedIsNotARejection() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(ASSUMED, Reason.ID_CONFLICT, 2, false);
    pipeline.answerQuery(3, Reason.NOT_FOUND, 3, false);
    connection.expectMessage("150=A", "58=unknown: day_changed");
  }

  @Test
  void aCloseDuringTheSearchDoesNotExpireARequestOfAKeptDay() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(ASSUMED, Reason.ID_CONFLICT, 2, false);
    pipeline.answerQuery(3, Reason.MALFORMED, 3, false);
    pipeline.answerQuery(1, Reason.DAY_EXPIRED, 1, false);
    connection.expectMessage("150=A", "58=unknown: day_changed");
  }

  @Test
  void aClockErrorSearchesYesterdayAlthoughTodayHasTheId() {
    connection.sendMessage('D', 2, ORDER.replace("-12:00", "-10:00"));
    pipeline.answerQuery(UNDATED, Reason.OK, 2, true);
    pipeline.answerCall(2, Reason.ID_CONFLICT, 2, false);
    pipeline.answerQuery(1, Reason.OK, 1, true);
    pipeline.answerCall(1, Reason.OK, 1, true);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aClockErrorRejectsAnOrderThatNoKeptDayHas() {
    connection.sendMessage('D', 2, ORDER.replace("-12:00", "-10:00"));
    pipeline.answerQuery(UNDATED, Reason.NOT_FOUND, 2, false);
    pipeline.answerQuery(2, Reason.NOT_FOUND, 2, false);
    assertThat(connection.expectMessage("150=8", "39=8")).contains("cluster's clock");
  }

  @Test
  void aClockErrorDoesNotRejectAnOrderOfAnExpiredDay() {
    setCurrentDay(5);
    connection.sendMessage('D', 2, ORDER.replace("20270108", "20270105"));
    pipeline.answerQuery(UNDATED, Reason.NOT_FOUND, 5, false);
    assertThat(connection.expectMessage("150=A")).contains("day_expired", "cluster's clock");
  }

  @ParameterizedTest
  @CsvSource({"'', 35=9, 39=3, 58=day_closed", "97=Y|, 35=8, 150=6, 58=unknown: day_expired"})
  void onlyANewCancelOfAnExpiredDaysOrderIsRejected(
      String resendFlag, String expectedType, String expectedStatus, String expectedText) {
    setCurrentDay(5);
    connection.sendMessage('F', 2, resendFlag + CANCEL + "|37=2-1-A");
    pipeline.answerCall(2, Reason.DAY_EXPIRED, 2, false);
    pipeline.answerQuery(5, Reason.NOT_FOUND, 5, false);
    connection.expectMessage(expectedType, expectedStatus, expectedText);
  }

  @Test
  void aCalendarThatMissedTwoClosesAsksForAResend() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(ASSUMED, Reason.DAY_EXPIRED, 2, false);
    connection.expectMessage("150=A", "58=unknown: day_changed");
  }

  @Test
  void aCorrectedClockDoesNotRejectAnOrderOfAnExpiredDay() {
    setCurrentDay(5);
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("0108-12:00", "0107-12:10"));
    pipeline.answerCall(-4, Reason.DAY_CLOSED, 4, false);
    pipeline.answerQuery(5, Reason.NOT_FOUND, 5, false);
    assertThat(connection.expectMessage("150=A")).contains("unknown: day_expired");
  }

  @Test
  void anUnmarkedCancelFromAnExpiredDayIsNotRejected() {
    Instant now = FixFixture.START;
    pipeline.calendar =
        new TradingCalendar(
            5, now.minusSeconds(60), now.minusSeconds(120), pipeline.calendar.currentDate(), now);
    connection.sendMessage('F', 2, CANCEL.replace("-12:00", "-11:50") + "|37=2-1-A");
    pipeline.answerCall(2, Reason.DAY_EXPIRED, 2, false);
    pipeline.answerQuery(5, Reason.NOT_FOUND, 5, false);
    connection.expectMessage("150=6", "58=unknown: day_expired");
  }

  @Test
  void anOrderWaitsForTheStartOfItsDayToBeConfirmed() {
    setUnconfirmedCalendar(FixFixture.START);
    pipeline.minDayAge = Duration.ZERO;
    connection.sendMessage('D', 2, ORDER);
    connection.expectNoMessage();
    assertThat(pipeline.calls).isEmpty();
    fixture.setDayAge(Duration.ofHours(1));
    connection.checkTimers();
    pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
    connection.expectMessage("150=0");
  }

  /** A new leader confirms the time at which it saw the day, which can follow TransactTime. */
  @Test
  void anOrderIsNotExecutedWhileAConfirmationIsOverdue() {
    setUnconfirmedCalendar(FixFixture.START);
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerQuery(2, Reason.NOT_FOUND, 2, false);
    connection.expectMessage("150=A", "58=unknown: day_changed");
  }

  @Test
  void noOrderIsExecutedWithoutAStartUntilThatIsUncertain() {
    setUnconfirmedCalendar(null);
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerQuery(2, Reason.NOT_FOUND, 2, false);
    connection.expectMessage("150=A", "58=unknown: day_changed");
  }

  @Test
  void aCorrectedStartDoesNotExecuteARejectedOrder() {
    SingleIdCluster cluster = new SingleIdCluster();
    cluster.currentDay = 2;
    fixture.setDayAge(Duration.ofSeconds(-50));
    connection.sendFields(TestConnection.addHeader('D', 2, ORDER).replace("12:00:00", "12:00:45"));
    cluster.answerCalls(pipeline);
    connection.expectMessage("150=8", "58=day_closed");

    fixture.setDayAge(Duration.ofSeconds(10));
    markStartUncertain();
    connection.sendFields(
        TestConnection.addHeader('D', 3, "97=Y|" + ORDER.replace("12:00:00", "12:00:45"))
            .replaceFirst("12:00:00", "12:01:00"));
    cluster.answerCalls(pipeline);
    assertThat(cluster.executionCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 150=8", "true, 150=A"})
  void aClosedDaysRejectionWaitsForACurrentCalendar(boolean isCorrected, String expectedType) {
    pipeline.calendarSequence = 6;
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("-12:00", "-10:00"));
    pipeline.answerCall(1, Reason.DAY_CLOSED, 1, false);
    pipeline.answerQuery(2, Reason.NOT_FOUND, 2, false);
    connection.expectNoMessage();

    pipeline.calendarSequence = 7;
    if (isCorrected) {
      markStartUncertain();
    }
    connection.checkTimers();
    connection.expectMessage(expectedType);
  }

  /** The day closed 10 s ago, and the gateway saw that or has just started. */
  @ParameterizedTest
  @ValueSource(ints = {10, 0})
  void aForwardStepOfTheClustersClockDoesNotRepeatADelayedOrder(int minDayAgeSeconds)
      throws IOException {
    declareReusedIds();
    pipeline.minDayAge = Duration.ofSeconds(minDayAgeSeconds);
    SingleIdCluster cluster = createClusterWithExecutedOrder(1, 2);
    Instant now = FixFixture.START;
    pipeline.calendar =
        new TradingCalendar(
            2,
            now.minusSeconds(10),
            Instant.EPOCH,
            pipeline.calendar.currentDate(),
            now.plusSeconds(30));
    connection.sendFields(TestConnection.addHeader('D', 2, ORDER).replace("12:00:00", "12:00:45"));
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, "20270108-12:01:00");
    cluster.answerCalls(pipeline);

    assertThat(cluster.executionCount).isOne();
  }

  @Test
  void anOpenSessionCanRepeatYesterdaysOrderAfterTheTestRequestOfTheClose() throws IOException {
    declareReusedIds();
    SingleIdCluster cluster = createClusterWithExecutedOrder(4, 5);
    setRecentCloses(Duration.ofDays(1), Duration.ofSeconds(10));
    connection.checkTimers();
    connection.sendHeartbeat(connection.expectMessage("35=1"), 2, FixFixture.NOW);
    connection.sendMessage('D', 3, ORDER);
    cluster.answerCalls(pipeline);

    connection.expectMessage("150=0", "37=5-1-A");
  }

  @Test
  void aNewGatewayMeasuresTheClockToDateAReusedId() throws IOException {
    declareReusedIds();
    fixture.setDayAge(Duration.ofMinutes(10));
    pipeline.minDayAge = Duration.ofSeconds(1);
    connection.sendMessage('D', 2, ORDER);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);

    pipeline.answerCall(2, Reason.OK, 2, false);
    connection.expectMessage("150=0");
  }

  @Test
  void aNewGatewayDatesAnOlderOrderThatThePreviousDayCannotHaveAccepted() throws IOException {
    declareReusedIds();
    pipeline.minDayAge = Duration.ofSeconds(1);
    connection.sendMessage('D', 2, ORDER.replace("-12:00", "-11:50"));

    pipeline.answerCall(2, Reason.OK, 2, false);
    connection.expectMessage("150=0");
  }

  @ParameterizedTest
  @CsvSource({"10, 1000000, 150=8", "10, 5000000, 150=A", "1440, 5000000, 150=8"})
  void aLostOrderIsRejectedUnlessAForgottenDayCanHaveAcceptedIt(
      int previousDayAgeMinutes, long sequence, String expectedType) {
    setRecentCloses(Duration.ofMinutes(previousDayAgeMinutes), Duration.ofMinutes(5));
    pipeline.calendarSequence = sequence;
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("12:00:00", "11:54:00"));
    new SingleIdCluster().answerCalls(pipeline);

    connection.expectMessage(expectedType);
  }

  /** The client's clock was 100 s ahead at 11:58:10, which exceeds the length of day 4. */
  @Test
  @ExpectedToFail(
      value = "the resend equals that of a lost order of the current day",
      withExceptions = AssertionError.class)
  void aClockStepLongerThanThePreviousDayDoesNotRepeatAnOrderOfAForgottenDay() {
    SingleIdCluster cluster = createClusterWithExecutedOrder(3, 5);
    setRecentCloses(Duration.ofSeconds(90), Duration.ofSeconds(60));
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("12:00:00", "11:59:50"));
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);
    cluster.answerCalls(pipeline);

    assertThat(cluster.executionCount).isOne();
  }

  /** The client's clock was 15 s ahead only while it stamped the order, which took 15 s. */
  @Test
  void twoOppositeStepsOfTheClientsClockDoNotRepeatADelayedOrder() throws IOException {
    declareReusedIds();
    SingleIdCluster cluster = createClusterWithExecutedOrder(4, 5);
    setRecentCloses(Duration.ofDays(1), Duration.ofSeconds(10));
    connection.sendMessage('D', 2, ORDER);
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);
    cluster.answerCalls(pipeline);

    assertThat(cluster.executionCount).isOne();
  }

  @Test
  void aClockThatWasJustSetBackDoesNotRejectAnOrderOfAForgottenDay() {
    SingleIdCluster cluster = createClusterWithExecutedOrder(3, 5);
    Instant now = FixFixture.START;
    pipeline.calendar =
        new TradingCalendar(
            5, now.minusSeconds(300), now.minusSeconds(600), pipeline.calendar.currentDate(), now);
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("12:00:00", "11:51:00"));
    connection.sendHeartbeat(connection.expectMessage("35=1"), 3, FixFixture.NOW);
    cluster.answerCalls(pipeline);

    assertThat(connection.expectMessage("11=A")).doesNotContain("|150=8|");
  }

  @Test
  void aLateStartDoesNotRejectAnOrderInFlight() {
    SingleIdCluster cluster = new SingleIdCluster();
    cluster.currentDay = 2;
    setUnconfirmedCalendar(null);
    markStartUncertain();
    connection.sendMessage('D', 2, ORDER);
    FakePipeline.Call original = pipeline.calls.remove();
    fixture.restartGateway();
    fixture.setDayAge(Duration.ofSeconds(-1));
    markStartUncertain();
    connection = fixture.logOn();
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    cluster.answerCalls(pipeline);
    cluster.answerCall(original);

    boolean isRejected = connection.expectMessage("11=A").contains("|150=8|");
    assertThat(isRejected && cluster.executionCount > 0).as("rejected and executed").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"12:00, false", "12:00, true", "10:00, false", "10:00, true"})
  void aResentMassCancelWithoutAnAccountOnlyRepeatsItsDecision(
      String transactTime, boolean isDecided) throws IOException {
    Path file = directory.resolve("clients/desk-a.json");
    Files.writeString(file, Files.readString(file).replace("\"1-2\"", "\"2\""));
    fixture.clients.reloadClients();
    connection.checkTimers();
    connection.sendMessage('q', 2, "97=Y|11=M|530=7|60=20270108-" + transactTime + ":00");
    while (!pipeline.calls.isEmpty()) {
      FakePipeline.Call call = pipeline.calls.element();
      assertThat(isDecided || call.isQuery() || call.tradingDay() == 1)
          .as("executes nothing")
          .isTrue();
      Reason absence = call.isQuery() ? Reason.NOT_FOUND : Reason.DAY_CLOSED;
      pipeline.answerCall(
          call.tradingDay(),
          isDecided ? Reason.OK : absence,
          Math.abs(call.tradingDay()),
          isDecided);
    }
    connection.expectMessage(isDecided ? "531=7" : "35=j");
  }

  /** The Heartbeat that would rule out the previous day is behind the burst. */
  @Test
  void aBurstAfterTheCloseTakesFewRoundTripsAndKeepsItsOrder() {
    int orderCount = 100;
    fixture.setDayAge(Duration.ofSeconds(10));
    for (int index = 0; index < orderCount; index++) {
      connection.sendMessage('D', index + 2, ORDER.replace("11=A", "11=A" + index));
    }
    connection.expectMessage("35=1");
    fixture.advanceTime(Duration.ofSeconds(5), connection);
    for (int roundTrip = 0; roundTrip < 3; roundTrip++) {
      for (int count = pipeline.calls.size(); count > 0; count--) {
        if (pipeline.calls.element().isQuery()) {
          pipeline.answerQuery(1, Reason.NOT_FOUND, 1, false);
        } else {
          pipeline.answerCall(ASSUMED, Reason.OK, 2, false);
        }
      }
    }
    for (int index = 0; index < orderCount; index++) {
      connection.expectMessage("11=A" + index, "150=0");
    }
  }

  private void declareReusedIds() throws IOException {
    Path file = directory.resolve("clients/desk-a.json");
    Files.writeString(file, Files.readString(file).replace("{", "{\"reuses_ids\":true,"));
    fixture.clients.reloadClients();
    connection.checkTimers();
  }

  /** Sets the times since the starts of day 4 and of the current day 5. */
  private void setRecentCloses(Duration previousDayAge, Duration currentDayAge) {
    Instant now = FixFixture.START;
    pipeline.minDayAge = currentDayAge;
    pipeline.calendar =
        new TradingCalendar(
            5,
            now.minus(currentDayAge),
            now.minus(previousDayAge),
            pipeline.calendar.currentDate(),
            now);
  }

  private void setUnconfirmedCalendar(Instant clusterTime) {
    Instant lowerBound = pipeline.calendar.previousDayStart();
    pipeline.calendar = new TradingCalendar(2, lowerBound, lowerBound, null, clusterTime);
  }

  private static SingleIdCluster createClusterWithExecutedOrder(int orderDay, int currentDay) {
    SingleIdCluster cluster = new SingleIdCluster();
    cluster.currentDay = orderDay;
    cluster.answerCall(new FakePipeline.Call(orderDay, 1, RecordType.ORDER, "", _ -> {}));
    cluster.currentDay = currentDay;
    return cluster;
  }

  private void markStartUncertain() {
    TradingCalendar old = pipeline.calendar;
    pipeline.calendar =
        new TradingCalendar(
            old.currentDay(),
            old.currentDayStart(),
            old.previousDayStart(),
            old.currentDate(),
            old.clusterTime(),
            /* isStartUncertain= */ true);
  }

  private void setCurrentDay(int day) {
    TradingCalendar old = pipeline.calendar;
    pipeline.calendar =
        new TradingCalendar(
            day,
            old.currentDayStart(),
            old.previousDayStart(),
            old.currentDate(),
            old.clusterTime());
  }

  /** The day closed at 11:59:50, and the gateway's time is 12:00:00. */
  private void resendAfterTheClose(String sendingTime, String transactTime) {
    fixture.setDayAge(Duration.ofSeconds(10));
    connection.sendFields(
        TestConnection.addHeader('D', 2, "97=Y|" + ORDER.replace("12:00:00", transactTime))
            .replaceFirst("12:00:00", sendingTime));
  }
}
