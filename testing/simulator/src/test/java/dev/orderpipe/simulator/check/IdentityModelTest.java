package dev.orderpipe.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The model must fail for each wrong reply. The simulations show that it accepts correct ones. */
class IdentityModelTest {
  private static final int CURRENT_DAY = 12;

  private final DateModel dates = new DateModel();
  private final IdentityModel model = new IdentityModel(dates, new TradingChecker());
  private long sequence;

  /** The ID U is undated, and D10, D11 and D12 have those dates. Sequence numbers count from 1. */
  IdentityModelTest() {
    checkOrder("U", 0, 1, false, Reason.OK, 0);
    for (int day = 10; day <= CURRENT_DAY; day++) {
      dates.changeDays(day, day);
      checkOrder("D" + day, day, 1, false, Reason.OK, 0);
    }
    model.setUndatedIdLimit(2);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          id,  day, quantity, isResend, reason,             originalSequence, expectedMessage
          U,   0,   1,        false,    OK,                 0,                its ID has
          U,   0,   1,        false,    DAY_EXPIRED,        0,                its ID has
          U,   0,   2,        false,    OK,                 1,                its ID has
          D10, 10,  1,        false,    OK,                 0,                its key has
          D11, 11,  1,        false,    DAY_EXPIRED,        0,                its date must be kept
          D12, 12,  1,        false,    ID_CONFLICT,        0,                its key has
          D12, 12,  1,        false,    OVERFLOW,           4,                its key has
          D11, 0,   1,        false,    OK,                 0,                its ID has
          D11, 0,   1,        false,    ID_CONFLICT,        0,                equal values
          D11, 12,  1,        false,    OK,                 3,                its key is new
          D11, 12,  1,        true,     OK,                 0,                possible_duplicate
          D11, 12,  2,        true,     POSSIBLE_DUPLICATE, 0,                must be executed
          N,   11,  1,        false,    OK,                 0,                day_closed
          N,   13,  1,        false,    OK,                 0,                has not started
          N,   0,   1,        false,    DAY_REQUIRED,       0,                1 of 2 IDs
          """)
  void findsAWrongReply(
      String id,
      int day,
      long quantity,
      boolean isResend,
      Reason reason,
      long originalSequence,
      String expectedMessage) {
    assertThatThrownBy(() -> checkOrder(id, day, quantity, isResend, reason, originalSequence))
        .isInstanceOf(CheckFailure.class)
        .hasMessageContaining(expectedMessage);
  }

  private void checkOrder(
      String id, int day, long quantity, boolean isResend, Reason reason, long originalSequence) {
    model.checkRequest(
        new LoggedRequest(
            ++sequence,
            RecordType.ORDER,
            1,
            id,
            day,
            "",
            0,
            "IBM",
            Side.BUY,
            quantity,
            1,
            0,
            "",
            isResend,
            /* isExpired= */ false),
        new IdentityModel.Reply(reason, originalSequence));
  }
}
