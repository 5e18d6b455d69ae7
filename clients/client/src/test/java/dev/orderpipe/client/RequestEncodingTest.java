package dev.orderpipe.client;

import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the library encodes, with the longest texts, is what the order stage takes as valid. */
class RequestEncodingTest {
  private static final long ACCOUNT = AccountIds.parse("ACME:1");
  private static final BigDecimal FRACTION = new BigDecimal("0.000001");
  private static final String ID = "x".repeat(Limits.MAX_ID_LENGTH);
  private static final String SYMBOL = "S".repeat(Limits.MAX_SYMBOL_LENGTH);
  private static final String OPERATOR = "o".repeat(Limits.MAX_OPERATOR_BYTES);
  private static final String CAUSE = "c".repeat(Limits.MAX_CAUSE_BYTES);
  private static final String SHORT_CAUSE = "c".repeat(Limits.MAX_SHORT_CAUSE_BYTES);

  static Stream<Request> createRequests() {
    String longText = "\u20ac".repeat(300);
    return Stream.of(
        new Request()
            .setOrder(ACCOUNT, ID, SYMBOL, Side.SELL_SHORT, FRACTION, FRACTION)
            .setTimeInForce(TimeInForce.GTC)
            .setClient(ID)
            .setTrader("t".repeat(Limits.MAX_TRADER_LENGTH))
            .setCapacity(OrderCapacity.AGENCY)
            .setTransactTimeMicros(1),
        new Request()
            .setMarketOrder(ACCOUNT, ID, SYMBOL, Side.BUY, ONE)
            .setTimeInForce(TimeInForce.IOC),
        new Request().setReplace(ACCOUNT, ID, ID, ONE, ONE).setOrderDay(2027_01_10),
        new Request()
            .setFill(ACCOUNT, ID, ID, SYMBOL, Side.BUY, FRACTION, FRACTION)
            .setClient(ID)
            .setOrderDay(2027_01_10),
        new Request().setBust(ACCOUNT, ID, ID, SYMBOL, Side.BUY, ONE, ONE),
        new Request().setVenueCancel(ACCOUNT, ID, ID),
        new Request().setVenueReplace(ACCOUNT, ID, ID),
        new Request().setVenueReject(ACCOUNT, ID, ID, RejectSubject.REPLACE),
        new Request().setOpenAccount(ACCOUNT, ID, AccountType.CASH),
        new Request().setAccountStatus(ACCOUNT, ID, AccountStatus.CLOSED),
        new Request().setBalance(ACCOUNT, ID, 0),
        new Request().setPosition(ACCOUNT, ID, SYMBOL, null, ZERO),
        new Request().setReferencePrice(SYMBOL, 1),
        new Request()
            .setGatewayRejection(
                new GatewayRejection(
                    false,
                    0,
                    longText,
                    longText,
                    Side.NULL_VAL,
                    0,
                    0,
                    0,
                    longText,
                    OrderCapacity.UNSPECIFIED,
                    longText,
                    longText)),
        new Request()
            .setInstrument(SYMBOL, InstrumentStatus.HALTED, 100, true, 0, OPERATOR, SHORT_CAUSE),
        new Request().setOrderLimit(ACCOUNT, Request.UNCHANGED, 0, 500, 3, OPERATOR, CAUSE),
        new Request()
            .setExposureLimit(AccountIds.parseGroup("ACME"), Request.UNLIMITED, OPERATOR, CAUSE),
        new Request().setThrottle(ID, 1, OPERATOR, SHORT_CAUSE),
        new Request().setVenueConfirmation(true, OPERATOR, CAUSE),
        new Request().setMaxPriceAge(Duration.ofSeconds(1), OPERATOR, CAUSE),
        new Request().setKillSwitch(KillScope.ACCOUNT, ACCOUNT, true, true, OPERATOR, CAUSE),
        new Request().setClientKillSwitch(ID, true, true, OPERATOR, SHORT_CAUSE));
  }

  @ParameterizedTest
  @MethodSource("createRequests")
  void recordIsValidOnlyWithItsWholeLength(Request request) {
    int bodyLength = BatchLayout.getRecordLength(request.getRecord(), 0) - Request.BODY_OFFSET;

    assertThat(validateRecord(request, bodyLength)).isEqualTo(Reason.OK);
    assertThat(validateRecord(request, bodyLength - 1)).isEqualTo(Reason.MALFORMED);
    assertThat(validateRecord(request, 1)).isEqualTo(Reason.MALFORMED);
  }

  @Test
  void namesTheFieldThatBreaksTheRulesOfTheType() {
    Request request = new Request();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> request.setReplace(1, "R", "A", ONE, ZERO))
        .withMessageContaining("price must be given");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> request.setContent(RecordType.DEPOSIT, 1, "D", null, "IBM", null, 0, 1))
        .withMessageContaining("deposit has no symbol");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> request.setBalance(1, "B", -1))
        .withMessageContaining("amount must be positive");
  }

  private static Reason validateRecord(Request request, int bodyLength) {
    BatchWriter writer = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
    writer.beginBatch(1, 0);
    writer.beginRun(Sessions.FIRST_OPERATOR, 0, 0);
    writer.appendRecord(
        request.type.getCode(), request.getRecord(), Request.BODY_OFFSET, bodyLength);
    BatchReader reader = new BatchReader().wrap(writer.getBuffer(), 0, writer.getLength());
    reader.next();
    return new RecordValidator().validate(reader);
  }
}
