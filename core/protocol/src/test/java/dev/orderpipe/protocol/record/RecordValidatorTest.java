package dev.orderpipe.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordValidatorTest {
  private static final int GATEWAY = Limits.MAX_GATEWAY_ID;
  private static final int OPERATOR = Sessions.FIRST_OPERATOR;

  /** The types that clients may send. */
  enum SentType {
    ORDER,
    CANCEL,
    DEPOSIT,
    ACCOUNT_QUERY,
    DECISION_QUERY,
    END_OF_DAY,
    KILL_SWITCH,
    ORDER_LIMIT
  }

  /** Describes the record that was last encoded into {@code body}. */
  private record Header(int type, int bodyLength) {}

  private final Buffer body = new Buffer(BatchLayout.MAX_BODY_BYTES);

  @ParameterizedTest
  @CsvSource({
    "ORDER, OK",
    "CANCEL, OK",
    "DEPOSIT, OK",
    "ACCOUNT_QUERY, OK",
    "DECISION_QUERY, OK",
    "END_OF_DAY, NOT_PERMITTED",
    "KILL_SWITCH, NOT_PERMITTED",
    "ORDER_LIMIT, NOT_PERMITTED"
  })
  void permitsOnlyRequestsFromGateway(SentType type, Reason expected) {
    assertThat(validateRecord(GATEWAY, encodeValidRecord(type))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {ConfigureEncoder.TEMPLATE_ID, RewindEncoder.TEMPLATE_ID})
  void permitsControlRecordOnlyFromSequencer(int type) {
    Header header = new Header(type, 0);

    assertThat(validateRecord(Sessions.SEQUENCER, header)).isEqualTo(Reason.OK);
    assertThat(validateRecord(OPERATOR, header)).isEqualTo(Reason.NOT_PERMITTED);
    assertThat(validateRecord(GATEWAY, header)).isEqualTo(Reason.NOT_PERMITTED);
  }

  @ParameterizedTest
  @CsvSource({"0, MALFORMED", "18, MALFORMED", "44, NOT_PERMITTED", "255, MALFORMED"})
  void rejectsUnknownType(int type, Reason expected) {
    assertThat(validateRecord(OPERATOR, new Header(type, 0))).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void acceptsOnlyExactBodyLength(SentType type) {
    Header header = encodeValidRecord(type);

    for (int length = 0; length <= BatchLayout.MAX_BODY_BYTES; length++) {
      assertThat(validateRecord(OPERATOR, new Header(header.type(), length)))
          .as("body length %d", length)
          .isEqualTo(length == header.bodyLength() ? Reason.OK : Reason.MALFORMED);
    }
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          side,     symbol, quantity, price, id, expected
          SELL,     A,      1,        1,     a,  OK
          NULL_VAL, A,      1,        1,     a,  MALFORMED
          BUY,      '',     1,        1,     a,  MALFORMED
          BUY,      A,      0,        1,     a,  MALFORMED
          BUY,      A,      1,        0,     a,  MALFORMED
          BUY,      A,      -9223372036853775808, 1, a, MALFORMED
          BUY,      A,      1, -9223372036854775708, a, MALFORMED
          BUY,      A,      -9223372036854775807, 1, a, OK
          BUY,      A,      1,        1,     '', MALFORMED
          """)
  void checksOrderFields(
      Side side, String symbol, long quantity, long price, String id, Reason expected) {
    assertThat(validateRecord(GATEWAY, encodeOrder(side, symbol, quantity, price, id)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"64, 64, OK", "65, 1, MALFORMED", "1, 65, MALFORMED", "1, 0, MALFORMED"})
  void checksBothCancelIds(int idLength, int orderIdLength, Reason expected) {
    assertThat(
            validateRecord(GATEWAY, encodeCancel("a".repeat(idLength), "b".repeat(orderIdLength))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, Long.MIN_VALUE})
  void rejectsNonPositiveDeposit(long amount) {
    assertThat(validateRecord(GATEWAY, encodeDeposit(amount))).isEqualTo(Reason.MALFORMED);
  }

  @ParameterizedTest
  @CsvSource({
    "FIRM, 1, MALFORMED",
    "GATEWAY, 0, MALFORMED",
    "GATEWAY, 1000, OK",
    "GATEWAY, 1001, MALFORMED",
    "ACCOUNT, 0, MALFORMED",
    "ACCOUNT, 1001, OK",
    "NULL_VAL, 0, MALFORMED"
  })
  void checksKillSwitchTarget(KillScope scope, long target, Reason expected) {
    assertThat(validateRecord(OPERATOR, encodeKillSwitch(scope, target))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"-2, 0", "0, -2"})
  void rejectsNegativeOrderLimit(long maxQuantity, long maxValue) {
    assertThat(validateRecord(OPERATOR, encodeOrderLimit(maxQuantity, maxValue)))
        .isEqualTo(Reason.MALFORMED);
  }

  @Test
  void recordTypesHaveDistinctCodes() {
    assertThat(Stream.of(RecordType.values()).map(RecordType::getCode)).doesNotHaveDuplicates();
  }

  /** The payload ends with the record, so a read beyond the record throws. */
  private Reason validateRecord(int sessionId, Header header) {
    BatchWriter writer =
        new BatchWriter(
            BatchLayout.HEADER_BYTES
                + BatchLayout.RUN_HEADER_BYTES
                + BatchLayout.RECORD_HEADER_BYTES
                + header.bodyLength());
    writer.beginBatch(1, 0);
    writer.beginRun(sessionId, 0, 0);
    writer.appendRecord(header.type(), body, 0, header.bodyLength());
    BatchReader reader = new BatchReader().wrap(writer.getBuffer(), 0, writer.getLength());
    reader.next();
    return new RecordValidator().validate(reader);
  }

  private Header encodeValidRecord(SentType type) {
    return switch (type) {
      case ORDER -> encodeOrder(Side.BUY, "A", 1, 1, "id");
      case CANCEL -> encodeCancel("id", "order-id");
      case DEPOSIT -> encodeDeposit(1);
      case ACCOUNT_QUERY ->
          new Header(AccountQueryEncoder.TEMPLATE_ID, AccountQueryEncoder.BLOCK_LENGTH);
      case DECISION_QUERY -> encodeDecisionQuery();
      case END_OF_DAY -> encodeEndOfDay();
      case KILL_SWITCH -> encodeKillSwitch(KillScope.FIRM, 0);
      case ORDER_LIMIT -> encodeOrderLimit(0, 0);
    };
  }

  private Header encodeOrder(Side side, String symbol, long quantity, long price, String id) {
    return copyRequest(
        new RequestEncoder()
            .encodeOrder(1, TextField.of(id), TextField.of(symbol), side, quantity, price));
  }

  private Header encodeCancel(String id, String orderId) {
    return copyRequest(
        new RequestEncoder()
            .encodeCancel(1, TextField.of(id), TextField.of(orderId), null, Side.NULL_VAL));
  }

  private Header encodeDeposit(long amount) {
    return copyRequest(
        new RequestEncoder().encodeTransfer(RecordType.DEPOSIT, 1, TextField.of("id"), amount));
  }

  private Header encodeDecisionQuery() {
    return copyRequest(
        new RequestEncoder().encodeIdentity(RecordType.DECISION_QUERY, 1, TextField.of("id")));
  }

  private Header copyRequest(RequestEncoder request) {
    int bodyLength = request.getRecordLength() - BatchLayout.RECORD_HEADER_BYTES;
    body.putBytes(0, request.getRecord(), BatchLayout.RECORD_HEADER_BYTES, bodyLength);
    return new Header(BatchLayout.getRecordType(request.getRecord(), 0), bodyLength);
  }

  private Header encodeEndOfDay() {
    EndOfDayEncoder encoder = new EndOfDayEncoder().wrap(body, 0);
    encoder.operator("alice").cause("");
    return new Header(EndOfDayEncoder.TEMPLATE_ID, encoder.encodedLength());
  }

  private Header encodeKillSwitch(KillScope scope, long target) {
    KillSwitchEncoder encoder = new KillSwitchEncoder().wrap(body, 0);
    encoder.scope(scope).target(target).operator("Zoë").cause("test");
    return new Header(KillSwitchEncoder.TEMPLATE_ID, encoder.encodedLength());
  }

  private Header encodeOrderLimit(long maxQuantity, long maxValue) {
    OrderLimitEncoder encoder = new OrderLimitEncoder().wrap(body, 0);
    encoder.maxQuantity(maxQuantity).maxValue(maxValue).operator("alice").cause("test");
    return new Header(OrderLimitEncoder.TEMPLATE_ID, encoder.encodedLength());
  }
}
