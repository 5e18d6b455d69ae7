package dev.orderpipe.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.LostDecision;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A request that an operator replays must equal the lost one, or its client's retry is a conflict.
 */
class LostDecisionRowTest {
  private static final BigDecimal QUANTITY = new BigDecimal("0.125");
  private static final BigDecimal PRICE = new BigDecimal("12.000001");

  static Stream<Request> listRequests() {
    return Stream.of(
        new Request()
            .setOrder(AccountIds.parse("GRP:A-1"), "A", "BRK.B", Side.SELL_SHORT, QUANTITY, PRICE)
            .setTimeInForce(TimeInForce.GTC)
            .setTradingDay(20270110),
        new Request()
            .setMarketOrder(1, "A", "IBM", Side.BUY, QUANTITY)
            .setTimeInForce(TimeInForce.IOC),
        new Request().setReplace(1, "A", "B", QUANTITY, PRICE).setOrderDay(20270109),
        new Request().setCancel(1, "A", "B").setOrderDay(TradingDays.UNDATED_ORDER),
        new Request().setMassCancel(1, "A"),
        new Request().setFill(1, "A", "B", "IBM", Side.SELL, QUANTITY, PRICE),
        new Request().setBust(1, "A", "B", "IBM", Side.SELL, QUANTITY, PRICE),
        new Request().setVenueCancel(1, "A", "B"),
        new Request().setVenueReplace(1, "A", "B"),
        new Request().setVenueReject(1, "A", "B", RejectSubject.REPLACE),
        new Request().setOpenAccount(1, "A", AccountType.CASH),
        new Request().setAccountStatus(1, "A", AccountStatus.CLOSING_ONLY),
        new Request().setBalance(1, "A", 0),
        new Request().setPosition(1, "A", "IBM", Side.SELL_SHORT, QUANTITY),
        new Request().setPosition(1, "A", "IBM", null, BigDecimal.ZERO),
        new Request().setDeposit(1, "A", 1),
        new Request().setWithdrawal(1, "A", 12_345),
        new Request().setSettlement(1, "A", 10_000));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void parsesToTheSameRecord(Request request) throws IOException {
    LostDecision lost = new LostDecision(9, Reason.OK, request);
    String csv =
        String.join(",", LostDecision.FIELD_NAMES)
            + ",gateway,time_us\n"
            + String.join(",", lost.listFields())
            + ",1,0\n";
    CsvTable table =
        new CsvTable(
                new ByteArrayInputStream(csv.getBytes(StandardCharsets.UTF_8)),
                Column.OF_REQUESTS,
                RowParser.REQUIRED_COLUMNS,
                List.of("outcome", "reason", "sequence"))
            .readBody();
    RequestRow row = new RequestRow();

    assertThat(
            new RowParser(table, /* gatewayCount= */ 1, /* hasExactIds= */ true).parseNextRow(row))
        .isTrue();

    assertThat(new LostDecision(9, Reason.OK, row.toRequest(new Request())))
        .usingRecursiveComparison()
        .isEqualTo(lost);
  }
}
