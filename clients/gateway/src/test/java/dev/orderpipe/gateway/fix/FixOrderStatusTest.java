package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.FixFixture.TODAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every report is well-formed, and its OrdStatus is that of the order that it names. */
class FixOrderStatusTest {
  private static final String CANCEL_WITHOUT_ACCOUNT = "11=C|41=A|55=IBM|54=1|60=" + NOW;

  private FakePipeline pipeline;
  private TestConnection connection;

  @BeforeEach
  void logOn(@TempDir Path directory) throws IOException {
    FixFixture fixture = new FixFixture(directory);
    pipeline = fixture.pipeline;
    connection = fixture.logOn();
  }

  @ParameterizedTest
  @CsvSource({
    "OPEN, 10, 0, 150=0, 39=0",
    "PARTIALLY_FILLED, 6, 4, 150=I, 39=1",
    "FILLED, 0, 10, 150=I, 39=2",
    "CANCELLED, 0, 4, 150=I, 39=4",
    "CLOSED, 0, 0, 150=I, 39=3"
  })
  void aResentOrderGetsItsDecisionWithTheCurrentState(
      OrderStatus status, long openQuantity, long filledQuantity, String type, String ordStatus) {
    resendAcceptedOrder();
    pipeline.answerStatusQuery(
        new OrderState(
            status, 7, TODAY, Reason.OK, "IBM", Side.BUY, 25_000, openQuantity, filledQuantity, 0));
    connection.expectMessage(
        type,
        ordStatus,
        "151=" + openQuantity,
        "14=" + filledQuantity,
        "38=10",
        "97=Y",
        "17=0-7-00000000000000ab");
  }

  @Test
  void aResentOrderIsPendingWhileItsStateIsUnknown() {
    resendAcceptedOrder();
    pipeline.answerQuery(TODAY, Reason.TIMEOUT, false);
    connection.expectMessage("150=A", "58=unknown: timeout");
  }

  @Test
  void anOrderIdNamesTheAccount() {
    connection.sendMessage('F', 2, CANCEL_WITHOUT_ACCOUNT + "|37=20270108-1-A");
    assertThat(pipeline.calls.element().account()).isEqualTo(1);
    pipeline.acceptCall();
    connection.expectMessage("150=4", "37=20270108-1-A");

    connection.sendMessage('H', 3, "37=20270108-1-A|11=A|55=IBM|54=1");
    pipeline.answerStatusQuery(OrderStatus.CANCELLED, Reason.OK);
    connection.expectMessage("150=I", "39=4");

    connection.sendMessage('F', 4, CANCEL_WITHOUT_ACCOUNT + "|37=20270108-3-A");
    connection.expectMessage("35=j", "380=6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1=x|", "37=NONE|", "37=A|"})
  void noStatusIsStatedForAnOrderOfAnUnknownAccount(String fields) {
    connection.sendMessage('F', 2, fields + CANCEL_WITHOUT_ACCOUNT);
    connection.expectMessage("35=j", "379=C");
    connection.sendMessage('D', 3, "97=Y|" + ORDER.replace("1=1|", fields));
    connection.expectMessage("35=j", "379=A");
  }

  @Test
  void aStatusReportRepeatsTheOrdStatusReqId() {
    connection.sendMessage('H', 2, "1=1|11=A|55=IBM|54=1|790=S-1");
    pipeline.answerStatusQuery(OrderStatus.CANCELLED, Reason.OK);
    connection.expectMessage("150=I", "790=S-1");
  }

  @ParameterizedTest
  @CsvSource({"FILLED, 39=2, 102=0", "CANCELLED, 39=4, 102=0", "REJECTED, 39=8, 102=1"})
  void aCancelOfAClosedOrderIsTooLate(OrderStatus status, String ordStatus, String reason) {
    connection.sendMessage('F', 2, "1=1|" + CANCEL_WITHOUT_ACCOUNT);
    pipeline.answerCall(TODAY, Reason.UNKNOWN_ORDER, false);
    pipeline.answerStatusQuery(status, Reason.OK);
    connection.expectMessage("35=9", ordStatus, reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"50,51", "5.0E-4", "+x", ".", "-", "1.2.3"})
  void aRejectionOmitsAMalformedNumber(String number) {
    connection.sendMessage('D', 2, ORDER.replace("44=2.5", "44=" + number));
    pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    assertThat(connection.expectMessage("150=8", "38=10")).doesNotContain("|44=");
    connection.sendMessage('D', 3, ORDER.replace("38=10", "38=" + number));
    pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    assertThat(connection.expectMessage("150=8", "44=2.5")).doesNotContain("|38=");
  }

  private void resendAcceptedOrder() {
    connection.sendMessage('D', 2, "97=Y|" + ORDER);
    pipeline.answerCall(TODAY, Reason.OK, true);
  }
}
