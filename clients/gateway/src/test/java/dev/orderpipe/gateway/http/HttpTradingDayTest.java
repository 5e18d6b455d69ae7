package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.HttpFixture.DEPOSIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTradingDayTest {
  private HttpFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new HttpFixture(directory);
  }

  @Test
  void anUndecidedRequestNamesTheDayOfItsRetry() throws IOException {
    fixture.addResult(Reason.TIMEOUT, -4);
    assertThat(postDeposit(DEPOSIT)).contains(" 504 ", "\"trading_day\":-4");
    fixture.answers.add(new Answer.Undecided(Reason.UNAVAILABLE));
    assertThat(postDeposit(addDay(-4))).contains(" 503 ", "\"trading_day\":-4");
    fixture.answers.add(new Answer.Undecided(Reason.UNAVAILABLE));
    assertThat(postDeposit(DEPOSIT)).contains(" 503 ", "\"trading_day\":-5");
    assertThat(fixture.submittedDays).containsExactly(0, -4, 0);
  }

  @Test
  void anUndatedRequestThatMissesTheCloseOnlyAssumesTheNextDay() throws IOException {
    fixture.addResult(Reason.DAY_CLOSED, 3);
    fixture.addResult(Reason.DAY_CLOSED, 4);
    assertThat(postDeposit(DEPOSIT)).contains("accepted");
    assertThat(fixture.submittedDays).containsExactly(0, -4, -5);
  }

  @ParameterizedTest
  @EnumSource(names = {"DAY_CLOSED", "ID_CONFLICT"})
  void aClosedDayRejectsOnlyARequestThatNamesIt(Reason reason) throws IOException {
    fixture.addResult(reason, 4);
    assertThat(postDeposit(addDay(-4)))
        .contains(" 409 ", "set trading_day to -5")
        .doesNotContain("rejected");
    fixture.addResult(reason, 4);
    assertThat(postDeposit(addDay(4))).contains(" 200 ", "rejected");
    assertThat(fixture.submittedDays).containsExactly(-4, 4);
  }

  @Test
  void anOrderThatMissedAnAssumedDayHasNoRejectedStatus() throws IOException {
    Result status = Result.create(Reason.OK, 0, 4, 8, /* duplicate= */ false);
    LibraryInternals.setOrderState(
        status, new OrderState(OrderStatus.REJECTED, 7, Reason.DAY_CLOSED, null, null, 0, 0, 0, 0));
    fixture.answers.add(Answer.fromResult(status));
    String head =
        fixture.head.replace("POST /v1/deposits", "GET /v1/accounts/1/orders/A?trading_day=-4");

    assertThat(fixture.exchangeText(head + "\r\n")).contains(" 409 ").doesNotContain("rejected");
  }

  @Test
  void aRepetitionOfAnEarlierDayIsNotReportedAsRejected() throws IOException {
    fixture.addResult(Reason.AMBIGUOUS_DAY, 4);
    assertThat(postDeposit(DEPOSIT)).contains(" 409 ").doesNotContain("rejected");
    fixture.addResult(Reason.DAY_EXPIRED, 2);
    assertThat(postDeposit(DEPOSIT)).contains(" 410 ", "\"trading_day\":2", "executed nothing");
  }

  @Test
  void aMissingPermissionIsNoDecision() throws IOException {
    assertThat(postDeposit(DEPOSIT.replace(":1,", ":2,"))).contains(" 403 ", "no decision");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Integer.MIN_VALUE})
  void rejectsAnInvalidDay(int day) throws IOException {
    assertThat(postDeposit(addDay(day))).contains(" 400 ", "trading_day must be");
  }

  private static String addDay(int day) {
    return DEPOSIT.replace("}", ",\"trading_day\":" + day + "}");
  }

  private String postDeposit(String body) throws IOException {
    return fixture.exchangeText(fixture.formatPost(body));
  }
}
