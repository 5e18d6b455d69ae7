package dev.orderpipe.gateway.fix;

import static dev.orderpipe.client.Request.UNDATED;
import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.FixFixture.TODAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Page;
import dev.orderpipe.client.Position;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Names, fractions, order types, replaces and the audit's fields over FIX. */
class FixBrokerTest {
  private static final String REPLACE = "1=1|11=R|41=A|55=IBM|54=1|38=400|40=2|44=191|60=" + NOW;
  private static final String CANCEL = "1=1|11=C|41=A|55=IBM|54=1|60=" + NOW;
  private static final long NOW_MICROS = FixFixture.START.toEpochMilli() * 1000;

  private FakePipeline pipeline;
  private TestConnection connection;

  @BeforeEach
  void logOn(@TempDir Path directory) throws IOException {
    FixFixture fixture = new FixFixture(directory);
    Path file = directory.resolve("clients/desk-a.json");
    Files.writeString(file, Files.readString(file).replace("\"1-2\"", "\"1,5DB-10042-1\""));
    pipeline = fixture.pipeline;
    connection = fixture.logOn();
  }

  @Test
  void theOrderIdOfANamedAccountNamesItsOrder() {
    long account = AccountIds.parse("5DB-10042-1");
    connection.sendMessage(
        'D', 2, "1=5db-10042-1|11=A/1-2|55=BRK/B|54=5|38=0.5|40=1|59=3|60=" + NOW);
    assertSubmitted(
        new Request()
            .setMarketOrder(account, "A/1-2", "BRK/B", Side.SELL_SHORT, new BigDecimal("0.5"))
            .setTimeInForce(TimeInForce.IOC));
    pipeline.acceptCall();
    connection.expectMessage(
        "150=0", "37=20270108/5DB-10042-1/A/1-2", "151=0.5", "40=1", "59=3", "54=5");

    connection.sendMessage(
        'F', 3, "37=20270108/5DB-10042-1/A/1-2|11=C|41=R|55=BRK/B|54=5|60=" + NOW);
    assertSubmitted(
        new Request()
            .setCancel(account, "C", "A/1-2", "BRK/B", Side.SELL_SHORT)
            .setOrderDay(TODAY));
    pipeline.acceptCall();
    connection.expectMessage("150=4", "41=R", "37=20270108/5DB-10042-1/A/1-2");
  }

  @ParameterizedTest
  @CsvSource({
    "'50=desk|', '|528=R', desk, RISKLESS_PRINCIPAL",
    "'50=desk|', '|453=2|448=firm|452=1|448=ann|452=11|47=A', ann, AGENCY",
    "'50=ä23456789012345678901234567890123|', '|528=x', ?2345678901234567890123456789012,"
        + " UNSPECIFIED"
  })
  void recordsTheTraderAndTheCapacity(
      String header, String fields, String expectedTrader, OrderCapacity expectedCapacity) {
    connection.sendMessage('D', 2, header + ORDER + fields);
    assertSubmitted(
        new Request()
            .setOrder(1, "A", "IBM", Side.BUY, 10, 25_000)
            .setTrader(expectedTrader)
            .setCapacity(expectedCapacity));
  }

  @Test
  void anExecIdDiffersAfterADataLossThatReusesItsSequenceNumber() {
    connection.sendMessage('D', 2, ORDER);
    pipeline.acceptCall();
    connection.expectMessage("17=0-7-00000000000000ab");
    pipeline.historyId = -1;
    connection.sendMessage('D', 3, ORDER);
    pipeline.acceptCall();
    connection.expectMessage("17=0-7-ffffffffffffffff");
  }

  @Test
  void aPendingReplaceStatesTheEarlierTerms() {
    connection.sendMessage('G', 2, REPLACE);
    assertSubmitted(
        new Request()
            .setContent(RecordType.REPLACE, 1, "R", "A", "IBM", Side.BUY, 400, Money.parse("191")));
    pipeline.acceptChange(Reason.PENDING, createOrder(OrderStatus.PENDING_REPLACE, "190", 300));
    connection.expectMessage(
        "150=E",
        "39=E",
        "11=R",
        "41=A",
        "37=20270108-1-A",
        "38=500",
        "44=190.0000",
        "151=300",
        "14=200",
        "6=190",
        "58=pending");
  }

  @Test
  void aReplaceStatesTheNewTerms() {
    connection.sendMessage('G', 2, REPLACE);
    pipeline.acceptChange(Reason.OK, createOrder(OrderStatus.PARTIALLY_FILLED, "191", 200));
    connection.expectMessage("150=5", "39=1", "38=400", "44=191.0000", "151=200", "14=200");
  }

  @Test
  void aPendingCancelStatesWhatIsStillOpen() {
    connection.sendMessage('F', 2, CANCEL);
    pipeline.acceptChange(Reason.PENDING, createOrder(OrderStatus.PENDING_CANCEL, "190", 300));
    connection.expectMessage("150=6", "39=6", "17=0-7-00000000000000ab", "151=300", "14=200");
  }

  @ParameterizedTest
  @CsvSource({
    "ORDER_PENDING, PENDING_CANCEL, 39=6, 102=3",
    "INSUFFICIENT_FUNDS, PARTIALLY_FILLED, 39=1, 102=99",
    "UNKNOWN_ORDER, FILLED, 39=2, 102=0",
    "ID_IN_USE, PARTIALLY_FILLED, 39=1, 102=6"
  })
  void aRejectedReplaceStatesTheUnchangedOrder(
      Reason reason, OrderStatus status, String expectedStatus, String expectedCode) {
    connection.sendMessage('G', 2, REPLACE);
    pipeline.answerCall(TODAY, reason, false);
    assertThat(pipeline.calls.element().tradingDay()).isEqualTo(UNDATED);
    pipeline.answerStatusQuery(createOrder(status, "190", 300));
    connection.expectMessage("35=9", "434=2", expectedStatus, expectedCode, "58=" + reason);
  }

  @ParameterizedTest
  @CsvSource({
    "G, PENDING, PENDING_REPLACE, 190, 300, 150=E, 39=E",
    "G, PENDING, PARTIALLY_FILLED, 191, 200, 150=I, 39=1",
    "G, OK, PARTIALLY_FILLED, 191, 200, 150=5, 39=1",
    "G, OK, PARTIALLY_FILLED, 192, 200, 150=I, 39=1",
    "F, PENDING, PENDING_CANCEL, 190, 300, 150=6, 39=6",
    "F, PENDING, CANCELLED, 190, 0, 150=I, 39=4",
    "F, PENDING, PARTIALLY_FILLED, 190, 300, 150=I, 39=1"
  })
  void aResendRepeatsItsReportOnlyWhileThatIsTrue(
      char type,
      Reason reason,
      OrderStatus status,
      String price,
      long openQuantity,
      String expectedType,
      String expectedStatus) {
    connection.sendMessage(type, 2, "97=Y|" + (type == 'G' ? REPLACE : CANCEL));
    pipeline.answerCall(TODAY, reason, true);
    pipeline.answerStatusQuery(createOrder(status, price, openQuantity));
    connection.expectMessage(expectedType, expectedStatus, "97=Y", "151=" + openQuantity);
  }

  @Test
  void aResentReplaceThatNamesNoOrderDoesNotCallItClosed() {
    connection.sendMessage('G', 2, "97=Y|" + REPLACE);
    pipeline.answerCall(TODAY, Reason.PENDING, true);
    pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    assertThat(connection.expectMessage("150=I", "39=A", "37=NONE"))
        .contains("no longer names the order");
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN_SYMBOL, 1",
    "HALTED_SYMBOL, 2",
    "INSUFFICIENT_POSITION, 3",
    "DUPLICATE_ORDER, 6",
    "NOT_SHORTABLE, 99"
  })
  void aControlHasItsRejectCode(Reason reason, int expectedCode) {
    connection.sendMessage('D', 2, ORDER);
    pipeline.answerCall(TODAY, reason, false);
    connection.expectMessage("150=8", "39=8", "103=" + expectedCode, "58=" + reason);
    assertThat(pipeline.rejections).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "40=2, 40=3, 1, unsupported OrdType(40) 3",
    "40=2, 40=1, 1, a market order must have no Price(44)",
    "40=2, 40=2|59=4, 1, unsupported TimeInForce(59) 4",
    "40=2, 21=1, 1, OrdType(40) is missing",
    "1=1|, 1=3|, 3, may not use account 3",
    "1=1|, 1=a b|, 0, Account(1): 'a b' is not",
    "40=2, 40=2, 1, refused: overloaded"
  })
  void theAuditGetsEachOrderThatWasNotSubmitted(
      String field, String replacement, long expectedAccount, String expectedCause) {
    pipeline.refusal = field.equals(replacement) ? Reason.OVERLOADED : null;
    connection.sendMessage('D', 2, "50=ann|" + ORDER.replace(field, replacement) + "|528=A");
    while (!pipeline.calls.isEmpty()) {
      pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
    }

    String cause = pipeline.rejections.getFirst().cause();
    assertThat(cause).contains(expectedCause);
    assertThat(pipeline.rejections)
        .containsExactly(
            new GatewayRejection(
                false,
                expectedAccount,
                "A",
                "IBM",
                Side.BUY,
                10,
                25_000,
                NOW_MICROS,
                "ann",
                OrderCapacity.AGENCY,
                "desk-a",
                cause));
  }

  /** Returns an order of which 200 have filled at 190. */
  private static OrderState createOrder(OrderStatus status, String price, long openQuantity) {
    return new OrderState(
        status,
        3,
        TODAY,
        Reason.OK,
        "IBM",
        Side.BUY,
        Money.parse(price),
        openQuantity,
        200,
        Money.parse("38000"));
  }

  private void assertSubmitted(Request expected) {
    assertThat(
            FieldList.encodeRecord(
                () ->
                    expected
                        .setClient("desk-a")
                        .setTradingDay(TODAY)
                        .setTransactTimeMicros(NOW_MICROS)))
        .contains(pipeline.calls.element().recordText());
  }

  @ParameterizedTest
  @CsvSource({
    "IBM   270115C00190500, 1, 167=OPT|77=O|201=1|202=190.5|200=202701|205=15|541=20270115, ",
    "IBM270115P00190000, 2, 167=OPT|77=C|201=0, ",
    "IBM, 5, 77=O, ",
    "IBM, 1, 167=OPT, unsupported SecurityType(167) OPT",
    "IBM, 1, 202=190, unsupported StrikePrice(202) 190",
    "IBM270115P00190000, 1, 202=191, unsupported StrikePrice(202) 191",
    "IBM270115P00190000, 1, 541=20270116, unsupported MaturityDate(541) 20270116",
    "IBM, 2, 77=O, unsupported PositionEffect(77) O",
    "IBM, 5, 77=C, unsupported PositionEffect(77) C"
  })
  void acceptsTheFieldsOfAnOptionOnlyIfItsSymbolAndSideImplyThem(
      String symbol, int side, String fields, String expectedError) {
    connection.sendMessage(
        'D', 2, ORDER.replace("55=IBM|54=1", "55=" + symbol + "|54=" + side) + "|" + fields);
    if (expectedError == null) {
      assertThat(pipeline.calls.element().type()).isEqualTo(RecordType.ORDER);
    } else {
      pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
      pipeline.answerQuery(TODAY, Reason.NOT_FOUND, false);
      assertThat(connection.expectMessage("150=8", "103=11")).contains(expectedError);
    }
  }

  @Test
  void reportsThePositionsOfAllPagesAndResendsThem() {
    String request = "710=P|724=0|453=1|448=x|447=D|452=24|1=1|581=1|715=20270108|60=" + NOW;
    connection.sendFields(TestConnection.addHeader('?', 2, request).replace("35=?", "35=AN"));
    answerPositions(9, new Position("IBM", false, new BigDecimal("2.5"), BigDecimal.ZERO, 0));
    answerPositions(0, new Position("IBM", true, BigDecimal.TEN, BigDecimal.ZERO, 7));

    connection.expectMessage("35=AO", "710=P", "727=1", "728=0", "729=0");
    connection.expectMessage("35=AP", "710=P", "55=IBM", "704=2.5", "705=10");
    connection.sendMessage('2', 3, "7=3|16=3");
    connection.expectMessage("35=AP", "43=Y");
  }

  private void answerPositions(long nextCursor, Position position) {
    Result result = Result.create(Reason.OK, 0, 0, 8, false);
    LibraryInternals.setPositions(result, new Page<>(List.of(position), nextCursor));
    pipeline.calls.remove().listener().onResult(result);
  }
}
