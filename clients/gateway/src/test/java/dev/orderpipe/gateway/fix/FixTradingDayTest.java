package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixTradingDayTest {
  private static final int UNDATED = Request.CURRENT_TRADING_DAY;

  private FixFixture fixture;
  private FakePipeline pipeline;
  private TestConnection connection;

  @BeforeEach
  void logOn(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    pipeline = fixture.pipeline;
    connection = fixture.logOn();
  }

  @Test
  void aStaleCalendarDoesNotYieldYesterdaysAcceptance() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(2, Reason.OK, 2, true);
    pipeline.answerCall(UNDATED, Reason.AMBIGUOUS_DAY, 2, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @Test
  void aStaleCalendarDoesNotDateAResend() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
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
    pipeline.answerCall(UNDATED, Reason.AMBIGUOUS_DAY, 1, false);
    assertThat(connection.expectMessage("150=A")).contains("ambiguous_day");
  }

  @ParameterizedTest
  @CsvSource({"12:00:00, 11:59:55", "12:01:00, 12:00:55"})
  void aResendOfTodaysOrderDoesNotYieldYesterdaysAcceptance(
      String sendingTime, String transactTime) {
    resendAfterTheClose(sendingTime, transactTime);
    pipeline.answerCall(UNDATED, Reason.AMBIGUOUS_DAY, 1, false);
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
    connection.expectMessage("150=0", "97=Y", "37=1-1-A");
  }

  @Test
  void aResendByAClockThatIsAheadGetsYesterdaysDecision() {
    resendAfterTheClose("12:01:00", "12:00:45");
    pipeline.answerCall(UNDATED, Reason.AMBIGUOUS_DAY, 1, false);
    pipeline.answerCall(1, Reason.OK, 1, true);
    connection.expectMessage("150=0", "97=Y", "37=1-1-A");
  }

  @Test
  void aResendWithYesterdaysTimeFindsTodaysDecision() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER.replace("-12:00", "-10:00"));
    pipeline.answerCall(1, Reason.DAY_CLOSED, 1, false);
    pipeline.answerCall(2, Reason.OK, 2, true);
    pipeline.answerCall(2, Reason.OK, 2, true);
    connection.expectMessage("150=0", "97=Y", "37=2-1-A");
  }

  @Test
  void aClockErrorDoesNotHideTodaysDecision() {
    connection.sendMessage('D', 2, ORDER.replace("-12:00", "-11:15"));
    pipeline.answerCall(UNDATED, Reason.OK, 2, true);
    pipeline.answerCall(2, Reason.OK, 2, true);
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
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(UNDATED, Reason.OK, 2, false);
    connection.expectMessage("150=0");
  }

  @Test
  void aCloseDuringTheAttemptIsNotARejection() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(2, Reason.DAY_CLOSED, 2, false);
    connection.expectMessage("150=A", "58=unknown: day_changed");
  }

  @Test
  void reportsInTheOrderOfArrivalAlthoughASearchIsSlow() {
    connection.sendMessage('D', 2, ORDER);
    connection.sendMessage('D', 3, ORDER.replace("11=A", "11=B") + "123456");
    pipeline.answerCall(2, Reason.OK, 2, true);
    pipeline.answerCall(2, Reason.OK, 2, false);
    connection.expectNoMessage();
    pipeline.answerCall(UNDATED, Reason.OK, 2, true);
    connection.expectMessage("11=A");
    connection.expectMessage("11=B");
  }

  /** The day closed at 11:59:50, and the gateway's time is 12:00:00. */
  private void resendAfterTheClose(String sendingTime, String transactTime) {
    fixture.setDayAge(Duration.ofSeconds(10));
    connection.sendFields(
        TestConnection.addHeader('D', 2, "97=Y|" + ORDER.replace("12:00:00", transactTime))
            .replaceFirst("12:00:00", sendingTime));
  }
}
