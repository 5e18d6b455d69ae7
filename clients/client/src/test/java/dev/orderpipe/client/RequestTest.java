package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.Side;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTest {
  private static final String LONGEST_ID = "x".repeat(Limits.MAX_ID_LENGTH);
  private static final String LONGEST_SYMBOL = "AAPL  270115C00150000 a/";
  private static final String LONGEST_OPERATOR = "o".repeat(Limits.MAX_OPERATOR_BYTES);
  private static final String LONGEST_CAUSE = "é".repeat(Limits.MAX_CAUSE_BYTES / 2);

  private final Request request = new Request();

  static Stream<Request> createLongestRequests() {
    return Stream.of(
        new Request().setOrder(1, LONGEST_ID, LONGEST_SYMBOL, Side.SELL, Long.MAX_VALUE, 1),
        new Request().setCancel(1, LONGEST_ID, LONGEST_ID),
        new Request().setDeposit(1, LONGEST_ID, 1),
        new Request()
            .setCancel(1, LONGEST_ID, LONGEST_ID, LONGEST_SYMBOL, Side.SELL)
            .setClient(LONGEST_ID),
        new Request().setCancel(1, LONGEST_ID, LONGEST_ID, null, Side.BUY),
        new Request().setCancel(1, LONGEST_ID, LONGEST_ID, null, null),
        new Request().setFill(1, LONGEST_ID, LONGEST_ID, 1, 1, 20270110).setClient(LONGEST_ID),
        new Request().setWithdrawal(1, LONGEST_ID, 1),
        new Request().setSettlement(1, LONGEST_ID, 1),
        new Request().setMassCancel(1, LONGEST_ID).setClient(LONGEST_ID),
        new Request().setOrderStatusQuery(1, LONGEST_ID),
        new Request().setControlQuery(0),
        new Request()
            .setClientKillSwitch(
                LONGEST_ID, true, LONGEST_OPERATOR, "c".repeat(Limits.MAX_SHORT_CAUSE_BYTES)),
        new Request().setAccountQuery(1),
        new Request().setDecisionQuery(1, LONGEST_ID),
        new Request().setEndOfDay(1, LONGEST_OPERATOR, LONGEST_CAUSE),
        new Request().setKillSwitch(KillScope.GATEWAY, 3, true, LONGEST_OPERATOR, LONGEST_CAUSE),
        new Request().setOrderLimit(1, 10, 0, LONGEST_OPERATOR, LONGEST_CAUSE));
  }

  @ParameterizedTest
  @MethodSource("createLongestRequests")
  void encodesARecordThatTheClusterAccepts(Request content) {
    Buffer record = SimulatedGatewayFixture.copyRecord(content);
    BatchWriter batch = new BatchWriter(Limits.MIN_DATAGRAM_BYTES);
    batch.beginBatch(1, 0);
    batch.beginRun(Sessions.FIRST_OPERATOR, 0, 0);
    batch.appendRecord(
        BatchLayout.getRecordType(record, 0),
        record,
        BatchLayout.RECORD_HEADER_BYTES,
        record.capacity() - BatchLayout.RECORD_HEADER_BYTES);
    BatchReader reader = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());

    assertThat(reader.next()).isTrue();
    assertThat(new RecordValidator().validate(reader)).isEqualTo(Reason.OK);
  }

  @Test
  void asciiTextIsEncodedAndCheckedLikeAString() {
    byte[] bytes = "-ORDER-0001\u00e9".getBytes(StandardCharsets.ISO_8859_1);
    assertThat(
            SimulatedGatewayFixture.copyRecord(
                    new Request().setDeposit(1, new AsciiText().wrap(bytes, 1, 10), 1))
                .byteArray())
        .isEqualTo(
            SimulatedGatewayFixture.copyRecord(new Request().setDeposit(1, "ORDER-0001", 1))
                .byteArray());
    assertThatThrownBy(() -> new Request().setDeposit(1, new AsciiText().wrap(bytes, 1, 11), 1))
        .hasMessageContaining("ORDER-0001\u00e9");
    assertThatThrownBy(() -> new Request().setDeposit(1, "\u0141", 1))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void encodesEveryLengthAndFindsAWideCharacterAtEveryIndex() {
    for (int length = Limits.MAX_ID_LENGTH; length > 0; length--) {
      String id = "Az~ 9-Xy!".repeat(8).substring(0, length);
      assertThat(new RequestReader().wrap(request.setDeposit(1, id, 1).getRecord(), 0).getId())
          .isEqualTo(id);
      for (int index = 0; index < length; index++) {
        StringBuilder wideId = new StringBuilder(id);
        wideId.setCharAt(index, 'Ł');
        assertInvalid("id", () -> request.setDeposit(1, wideId, 1));
      }
    }
  }

  @Test
  void errorsNameTheInvalidParameter() {
    assertInvalid("id", () -> request.setDeposit(1, "", 1));
    assertInvalid("id", () -> request.setDeposit(1, LONGEST_ID + "x", 1));
    assertInvalid("orderId", () -> request.setCancel(1, "C", "é"));
    assertInvalid("amount", () -> request.setDeposit(1, "D", 0));
    for (String symbol : List.of("", "A\0", "Ł", LONGEST_SYMBOL + "X")) {
      assertInvalid("symbol", () -> request.setOrder(1, "A", symbol, Side.BUY, 1, 1));
    }
    assertInvalid("side", () -> request.setOrder(1, "A", "ABC", Side.NULL_VAL, 1, 1));
    assertInvalid("quantity", () -> request.setOrder(1, "A", "ABC", Side.BUY, -1, 1));
    assertInvalid("price", () -> request.setOrder(1, "A", "ABC", Side.BUY, 1, 0));
    assertInvalid("cause", () -> request.setEndOfDay(1, "alice", LONGEST_CAUSE + "x"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, -7, -20270110, 20270132, 20270229, Integer.MIN_VALUE})
  void rejectsADayThatIsNoDate(int day) {
    assertInvalid("tradingDay", () -> request.setDeposit(1, "D", 1).setTradingDay(day));
    assertInvalid("tradingDay", () -> request.setAccountQuery(1).setTradingDay(day));
    assertInvalid("orderDay", () -> request.setFill(1, "F", "A", 1, 1, day));
  }

  @Test
  void newContentClearsTheDaysAndTheResendFlag() {
    request.setFill(1, "F", "A", 1, 1, 20270109).setPossibleResend(true).setTradingDay(20270110);
    RequestReader first = new RequestReader().wrap(SimulatedGatewayFixture.copyRecord(request), 0);
    RequestReader second =
        new RequestReader()
            .wrap(SimulatedGatewayFixture.copyRecord(request.setFill(1, "F", "A", 1, 1)), 0);

    assertThat(List.of(first.getTradingDay(), first.getOrderDay(), first.isPossibleResend()))
        .containsExactly(20270110, 20270109, true);
    assertThat(List.of(second.getTradingDay(), second.getOrderDay(), second.isPossibleResend()))
        .containsExactly(0, 0, false);
  }

  @Test
  void resizeHasTheLimitsOfTheConfiguration() {
    request.setResize(1_000_000_000, 1000, 1_000_000_000, "alice", "");
    assertInvalid("accountCount", () -> request.setResize(1_000_000_001, 0, 0, "alice", ""));
    assertInvalid("gatewayCount", () -> request.setResize(0, 1001, 0, "alice", ""));
    assertInvalid("maxOpenOrders", () -> request.setResize(0, 0, 1_000_000_001, "alice", ""));
  }

  @Test
  void onlyCommandsWithoutAnAccountTakeAPartition() {
    assertThatIllegalStateException().isThrownBy(() -> request.setAccountQuery(1).setPartition(0));
    request.setEndOfDay(1, "alice", "test");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> request.selectPartition(PartitionMap.createUnsplit(4)));
    assertThat(request.setPartition(3).selectPartition(PartitionMap.createUnsplit(4))).isEqualTo(3);
  }

  private static void assertInvalid(String parameter, Runnable call) {
    assertThatIllegalArgumentException()
        .isThrownBy(call::run)
        .withMessageStartingWith(parameter + " must be");
  }
}
