package dev.orderpipe.migration;

import static dev.orderpipe.migration.LoggedPipeline.EPOCH_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each day of the release had a deposit, and an order with the ID {@code daily}. */
class RetryRulesTest {
  private static final long ACCOUNT = 1;
  private static final int OPEN_DAY = 6;

  private LoggedPipeline pipeline;

  @BeforeEach
  void migrateSixDays() throws IOException {
    pipeline = new LoggedPipeline();
    for (int day = 1; day <= OPEN_DAY; day++) {
      pipeline.submitRequests(List.of(createDeposit(day, 1000), createOrder("daily", day)));
      if (day < OPEN_DAY) {
        pipeline.closeDay();
      }
    }
    pipeline.submitRequest(createOrder("once", 10));
    pipeline.migrate();
  }

  /** The date is relative to that of the migration, and empty for an undated request. */
  @ParameterizedTest
  @CsvSource({
    "6,   , false, 1000, duplicate",
    "6,  0, false, 1000, duplicate",
    "6, -3, true,  1000, duplicate",
    "6,  1, true,  1000, day_expired",
    "6,  1, false, 1000, ok",
    "6,   , false,    5, id_conflict",
    "6,  0, false,    5, id_conflict",
    "6,  1, true,     5, ok",
    "5,   , false, 1000, duplicate",
    "5, -1, true,  1000, duplicate",
    "5,  0, false, 1000, day_expired",
    "5,   , false,    5, id_conflict",
    "5,  0, false,    5, ok",
    "4,   , false, 1000, day_expired",
    "4,   , false,    5, id_conflict",
    "1,   , false, 1000, day_expired",
    "1,  1, true,  1000, day_expired",
    "1, -1, false, 1000, day_expired",
    "7, -1, false, 1000, day_expired",
    "7,  0, true,  1000, ok"
  })
  void answersADepositWithTheIdOfAnOldDay(
      int dayNumber, @Nullable Integer dateOffset, boolean isResend, long amount, String expected)
      throws IOException {
    pipeline.setDate(EPOCH_DAY + 1);
    pipeline.reloadFromSnapshots();
    RequestEncoder deposit = createDeposit(dayNumber, amount).setPossibleResend(isResend);

    LoggedPipeline.Reply reply =
        pipeline.submitRequest(
            deposit.setEpochDay(dateOffset == null ? 0 : EPOCH_DAY + dateOffset));

    assertThat(reply.originalSequence() == 0 ? reply.reason().toString() : "duplicate")
        .isEqualTo(expected);
    assertThat(pipeline.queryAccount(ACCOUNT).getFirst())
        .isEqualTo(6000 + (expected.equals("ok") ? amount : 0));
  }

  @ParameterizedTest
  @CsvSource({
    "once,    , ok",
    "once,   0, ok",
    "once,  -2, ok",
    "once,   1, late_fill",
    "daily,   , order_day_required",
    "daily,  0, ok",
    "daily, -1, late_fill"
  })
  void releasesAnOldOrderOnlyIfTheFillCanNameNoOther(
      String orderId, @Nullable Integer dateOffset, String expected) throws IOException {
    RequestEncoder fill =
        new RequestEncoder().encodeFill(ACCOUNT, TextField.of("fill"), TextField.of(orderId), 1, 1);

    LoggedPipeline.Reply reply =
        pipeline.submitRequest(
            fill.setOrderEpochDay(dateOffset == null ? 0 : EPOCH_DAY + dateOffset));

    assertThat(reply.reason()).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource({"6, ok", "5, late_fill"})
  void aFillNamesAnOldOrderByItsDayNumber(int dayNumber, String expected) throws IOException {
    RequestEncoder fill =
        new RequestEncoder().encodeFill(ACCOUNT, TextField.of("fill"), TextField.of("daily"), 1, 1);

    assertThat(
            pipeline
                .submitRequest(fill.setEpochDay(EPOCH_DAY).setOrderEpochDay(dayNumber))
                .reason())
        .hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource({"6, 0, ok", "6, 1, ok", "65535, 1, ok", "5, 0, unknown_order", "1, 1, unknown_order"})
  void cancelsByAnOldOrderIdOnlyTheOrderOfItsDay(int dayNumber, int dateOffset, String expected)
      throws IOException {
    pipeline.setDate(EPOCH_DAY + dateOffset);
    RequestEncoder cancel =
        new RequestEncoder()
            .encodeCancel(
                ACCOUNT, TextField.of("cancel"), TextField.of("daily"), null, Side.NULL_VAL);

    LoggedPipeline.Reply reply =
        pipeline.submitRequest(
            cancel.setEpochDay(EPOCH_DAY + dateOffset).setOrderEpochDay(dayNumber));

    assertThat(reply.reason()).hasToString(expected);
  }

  @Test
  void rejectsTheIdOfAnOldOpenOrderUntilThatExpires() throws IOException {
    pipeline.setDate(EPOCH_DAY + 1);
    assertThat(pipeline.submitRequest(createOrder("once", 1).setEpochDay(EPOCH_DAY + 1)).reason())
        .isEqualTo(Reason.ID_IN_USE);

    pipeline.closeDay();

    assertThat(pipeline.submitRequest(createOrder("daily", 6).setEpochDay(EPOCH_DAY + 1)).reason())
        .isEqualTo(Reason.OK);
  }

  @Test
  void recognizesOldRequestsAfterManyCloses() throws IOException {
    for (int count = 0; count < 8; count++) {
      pipeline.closeDay();
      pipeline.reloadFromSnapshots();
    }

    assertThat(
            pipeline.submitRequests(
                List.of(createDeposit(OPEN_DAY, 1000), createOrder("once", 10))))
        .allMatch(reply -> reply.reason() == Reason.DAY_EXPIRED);
  }

  private static RequestEncoder createDeposit(int dayNumber, long amount) {
    return new RequestEncoder()
        .encodeTransfer(RecordType.DEPOSIT, ACCOUNT, TextField.of("deposit-" + dayNumber), amount);
  }

  private static RequestEncoder createOrder(String id, long quantity) {
    return new RequestEncoder()
        .encodeOrder(
            ACCOUNT, TextField.of(id), TextField.of("IBM"), Side.BUY, quantity, /* price= */ 1);
  }
}
