package dev.orderpipe.gateway.fix;

import static dev.orderpipe.client.Request.UNDATED;
import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.FixFixture.TODAY;
import static dev.orderpipe.gateway.fix.FixFixture.YESTERDAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The key of a FIX request, and the reports that involve two dates. */
class FixTradingDayTest {
  private static final String CANCEL = "1=1|11=C|41=A|55=IBM|54=1|60=" + NOW;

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

  @ParameterizedTest
  @CsvSource({
    "20270107-23:59:59.999, '', 20270107, false",
    "20270108-00:00:00, 97=N|, 20270108, false",
    "20270108-23:59:59.999999, 97=Y|, 20270108, true",
    "20270101-12:00:00, 43=Y|122=20270101-12:00:00|, 20270101, true"
  })
  void transactTimeSelectsTheDate(String time, String flags, int expectedDay, boolean isResend) {
    connection.sendMessage('D', 2, flags + ORDER.replace(NOW, time));

    assertSubmitted(
        new Request()
            .setOrder(1, "A", "IBM", Side.BUY, 10, 25_000)
            .setTradingDay(expectedDay)
            .setPossibleResend(isResend)
            .setTransactTimeMicros(parseMicros(time)));
  }

  @ParameterizedTest
  @CsvSource({"20270109-00:00:00, day_not_started", "19700101-00:00:00, day_expired"})
  void aTimeOutsideTheLoggedBoundariesSubmitsNothing(String time, String expectedReason) {
    connection.sendMessage('D', 2, ORDER.replace(NOW, time));

    connection.expectMessage("35=j", "380=4", "379=A", "58=unknown: " + expectedReason);
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void aGatewayWithoutACalendarRefuses() {
    pipeline.calendar = null;
    connection.sendMessage('D', 2, ORDER);
    connection.expectMessage("150=A", "58=refused: unavailable");
  }

  @ParameterizedTest
  @CsvSource({"20270107, 20270107", "0, 21490606", "3, 19700104"})
  void anOrderIdNamesTheDateOfTheCancelledOrder(String day, int expectedOrderDay) {
    connection.sendMessage('F', 2, CANCEL + "|37=" + day + "-1-A");

    assertSubmitted(
        new Request()
            .setCancel(1, "C", "A", "IBM", Side.BUY)
            .setOrderDay(expectedOrderDay)
            .setTransactTimeMicros(parseMicros(NOW))
            .setTradingDay(TODAY));
  }

  @Test
  void aPossibleDuplicateStatesNoStatusOfAnOriginalThatIsNoLongerKept() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    pipeline.answerCall(TODAY, Reason.POSSIBLE_DUPLICATE, true);
    pipeline.answerStatusQuery(OrderStatus.REJECTED, Reason.POSSIBLE_DUPLICATE);
    pipeline.answerQuery(TODAY, Reason.DAY_EXPIRED, false);
    connection.expectMessage("150=8", "39=A", "37=NONE", "58=possible_duplicate");
  }

  @Test
  void aPossibleDuplicateStatesItsFilledOriginal() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    pipeline.answerCall(TODAY, Reason.POSSIBLE_DUPLICATE, false);
    pipeline.answerStatusQuery(OrderStatus.REJECTED, Reason.POSSIBLE_DUPLICATE);
    assertThat(
            FieldList.encodeRecord(
                () ->
                    new Request()
                        .setOrderStatusQuery(1, "A")
                        .setTradingDay(TODAY)
                        .setPossibleResend(true)))
        .contains(pipeline.calls.element().recordText());
    pipeline.answerStatusQuery(
        new OrderState(OrderStatus.FILLED, 3, YESTERDAY, Reason.OK, null, null, 0, 0, 10, 250_000));
    connection.expectMessage(
        "150=8", "39=2", "37=20270107-1-A", "14=10", "103=6", "58=possible_duplicate");
  }

  @ParameterizedTest
  @CsvSource({"0, 37=NONE, 14=0", "20270109, 37=NONE, 14=0", "20270107, 37=20270107-1-A, 14=4"})
  void aRepeatedCancelStatesAClosedOrderOnlyIfThatIsItsOwn(
      int orderDay, String expectedOrderId, String expectedCumQty) {
    connection.sendMessage('F', 2, "97=Y|" + CANCEL);
    pipeline.answerCall(TODAY, Reason.OK, true);
    pipeline.answerStatusQuery(
        new OrderState(
            OrderStatus.CANCELLED, 3, orderDay, Reason.OK, null, null, 0, 0, 4, 100_000));
    connection.expectMessage("150=4", "39=4", expectedOrderId, expectedCumQty);
  }

  @Test
  void aRejectionForAnotherDatesOrderStatesThatOrder() {
    Reason reason = Reason.ID_IN_USE;
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    pipeline.answerCall(TODAY, reason, false);
    pipeline.answerStatusQuery(OrderStatus.REJECTED, reason);
    assertThat(pipeline.calls.element().tradingDay()).isEqualTo(UNDATED);
    pipeline.answerStatusQuery(createOpenOrder(3, YESTERDAY));

    connection.expectMessage("150=8", "39=0", "37=20270107-1-A", "103=6", "58=" + reason);
  }

  @Test
  void aRepeatedCancelIgnoresALaterOrderWithTheId() {
    connection.sendMessage('F', 2, "97=Y|" + CANCEL);
    pipeline.answerCall(TODAY, Reason.OK, true);
    pipeline.answerStatusQuery(createOpenOrder(8, TODAY));

    connection.expectMessage("150=4", "39=4", "37=NONE", "58=not stored: CumQty(14) AvgPx(6)");
  }

  @Test
  void aRepeatedCancelIgnoresARejectedOrderWithTheId() {
    connection.sendMessage('F', 2, "97=Y|" + CANCEL);
    pipeline.answerCall(TODAY, Reason.OK, true);
    pipeline.answerStatusQuery(OrderStatus.REJECTED, Reason.ID_IN_USE);

    connection.expectMessage("150=4", "39=4", "37=NONE");
  }

  @Test
  void anOrderIdWithADayNumberIsRepeatedAndNeverCalledUnknown() {
    connection.sendMessage('H', 2, "37=3-1-A|11=A|55=IBM|54=1");
    pipeline.answerStatusQuery(createOpenOrder(3, UNDATED));
    connection.expectMessage("150=I", "39=0", "37=3-1-A");

    connection.sendMessage('H', 3, "37=2-1-A|11=A|55=IBM|54=1");
    pipeline.answerQuery(19700103, Reason.NOT_FOUND, false);
    connection.expectMessage("35=j", "58=unknown: day_expired");

    connection.sendMessage('F', 4, CANCEL + "|37=2-1-A");
    pipeline.answerCall(TODAY, Reason.UNKNOWN_ORDER, false);
    pipeline.answerStatusQuery(createOpenOrder(9, TODAY));
    connection.expectMessage("35=9", "39=3", "37=2-1-A");
  }

  @Test
  void aCancelOfAnExpiredDatesOrderIsTooLate() {
    connection.sendMessage('F', 2, CANCEL + "|37=20270101-1-A");
    pipeline.answerCall(TODAY, Reason.UNKNOWN_ORDER, false);
    pipeline.answerQuery(20270101, Reason.DAY_EXPIRED, false);

    connection.expectMessage("35=9", "39=3", "102=0", "37=20270101-1-A");
  }

  @Test
  void aFlaggedResendIsReportedBeforeALaterRequest() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    connection.sendMessage('D', 3, ORDER.replace("11=A", "11=B"));
    pipeline.answerCall(TODAY, Reason.OK, true);
    pipeline.answerStatusQuery(createOpenOrder(7, TODAY));
    pipeline.acceptCall();

    connection.expectMessage("11=A", "150=0", "97=Y");
    connection.expectMessage("11=B", "150=0");
  }

  @ParameterizedTest
  @CsvSource({"true, 531=7", "false, 35=j"})
  void aResentMassCancelWithoutAnAccountExecutesNothing(boolean isKnown, String expectedField)
      throws IOException {
    editClientFile("\"1-2\"", "\"1\"");
    connection.sendMessage('q', 2, "97=Y|11=M|530=7|60=" + NOW);
    pipeline.answerQuery(TODAY, isKnown ? Reason.OK : Reason.NOT_FOUND, isKnown);
    if (isKnown) {
      assertSubmitted(
          new Request().setMassCancel(1, "M").setTradingDay(TODAY).setPossibleResend(true));
      pipeline.answerCall(TODAY, Reason.OK, true);
    }

    connection.expectMessage(expectedField);
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void aClientFileWithReusesIdsStillLoads() throws IOException {
    editClientFile("{", "{\"reuses_ids\": true,");
    connection.sendMessage('D', 2, ORDER);
    pipeline.acceptCall();
    connection.expectMessage("150=0");
  }

  private void editClientFile(String text, String replacement) throws IOException {
    Path file = directory.resolve("clients/desk-a.json");
    Files.writeString(file, Files.readString(file).replace(text, replacement));
    fixture.reloadClients();
  }

  private void assertSubmitted(Request expected) {
    assertThat(FieldList.encodeRecord(() -> expected.setClient("desk-a")))
        .contains(pipeline.calls.element().recordText());
  }

  private static long parseMicros(String time) {
    return ChronoUnit.MICROS.between(
        Instant.EPOCH, Instant.parse(time.replaceFirst("(....)(..)(..)-", "$1-$2-$3T") + "Z"));
  }

  private static OrderState createOpenOrder(long sequence, int orderDay) {
    return new OrderState(
        OrderStatus.OPEN, sequence, orderDay, Reason.OK, "IBM", Side.BUY, 25_000, 10, 0, 0);
  }
}
